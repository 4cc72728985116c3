import { canReadFrames, makeTrack, readFrames } from "./frames.js";
import { Repeater } from "./repeater.js";

/**
 * Upright turns the frames of a camera that marks them as rotated, as a phone's may. Chromium encodes
 * such frames only if it can pass the mark on, and Firefox or a recorder would show them sideways.
 * It also sends what a still source's Repeater makes.
 */
export class Upright {
  /** What to send: the source's own track, until a frame has had to be turned or repeated. */
  track: MediaStreamTrack;
  readonly #stop: (() => void) | undefined;
  #repeater: Repeater | undefined;
  #writer: WritableStreamDefaultWriter<VideoFrame> | undefined;

  constructor(
    private readonly source: MediaStreamTrack,
    repeats: boolean,
    private readonly changed: () => void,
  ) {
    this.track = source;
    if (!canReadFrames()) return;
    if (repeats) this.#repeater = new Repeater(source, (frame) => this.#write(frame));
    this.toggled();
    let canvas: OffscreenCanvas | undefined;
    this.#stop = readFrames(source, async (frame) => {
      if (!frame) return this.#end();
      this.#repeater?.keep(frame);
      if (frame.rotation) {
        canvas ??= new OffscreenCanvas(1, 1);
        await this.#write(redraw(frame, canvas));
      } else if (this.#writer) await this.#write(frame);
      else frame.close();
    });
  }

  /** Call it when the source has been enabled or disabled. */
  toggled(): void {
    this.#repeater?.toggled();
  }

  close(): void {
    this.#stop?.();
  }

  #end(): void {
    this.#repeater?.close();
    this.#repeater = undefined;
    if (this.#writer) this.track.stop();
  }

  #write(frame: VideoFrame): Promise<void> {
    if (!this.#writer) {
      [this.track, this.#writer] = makeTrack<VideoFrame>("video");
      this.track.contentHint = this.source.contentHint;
      this.changed();
    }
    return this.#writer.write(frame);
  }
}

/** Drawing a frame applies its rotation. */
function redraw(frame: VideoFrame, canvas: OffscreenCanvas): VideoFrame {
  const { displayWidth: width, displayHeight: height, timestamp } = frame;
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  canvas.getContext("2d", { alpha: false })?.drawImage(frame, 0, 0);
  frame.close();
  return new VideoFrame(canvas, { timestamp });
}
