// Only Chromium has these on a page, and only Chromium needs them here.
declare const MediaStreamTrackProcessor:
  | (new (init: {
      track: MediaStreamTrack;
    }) => { readable: ReadableStream<VideoFrame & { rotation?: number }> })
  | undefined;
declare const MediaStreamTrackGenerator: new (init: {
  kind: "video";
}) => MediaStreamTrack & { writable: WritableStream<VideoFrame> };

// A page is not told when a keyframe is wanted, and an encoder makes one only of a new frame.
const repeatMs = 500;

/**
 * Upright turns the frames of a camera that marks them as rotated, as a phone's may. Chromium encodes
 * such frames only if it can pass the mark on, and Firefox or a recorder would show them sideways.
 * It also repeats the last frame of a canvas, which makes none while nobody draws on it.
 */
export class Upright {
  /** What to send: the source's own track, until a frame has had to be turned or repeated. */
  track: MediaStreamTrack;
  readonly #frames;
  #writer: WritableStreamDefaultWriter<VideoFrame> | undefined;
  #last: VideoFrame | undefined;
  #repeating: ReturnType<typeof setInterval> | undefined;

  constructor(
    private readonly source: MediaStreamTrack,
    private readonly changed: () => void,
  ) {
    this.track = source;
    if (typeof MediaStreamTrackProcessor === "undefined") return;
    this.#frames = new MediaStreamTrackProcessor({ track: source }).readable.getReader();
    // The streams fail only when a track ends, which the publication sees for itself.
    this.#follow().catch(() => {});
  }

  close(): void {
    this.#frames?.cancel().catch(() => {});
  }

  async #follow(): Promise<void> {
    const next = async () => (await this.#frames?.read())?.value;
    let canvas: OffscreenCanvas | undefined;
    try {
      for (let frame = await next(); frame; frame = await next()) {
        if (isCanvas(this.source)) this.#keep(frame.clone());
        if (frame.rotation) {
          canvas ??= new OffscreenCanvas(1, 1);
          await this.#write(redraw(frame, canvas));
        } else if (this.#writer) await this.#write(frame);
        else frame.close();
      }
    } finally {
      this.#keep(undefined);
      if (this.#writer) this.track.stop();
    }
  }

  /** Repeats a frame until the next one comes. */
  #keep(frame: VideoFrame | undefined): void {
    clearInterval(this.#repeating);
    this.#last?.close();
    this.#last = frame;
    if (!frame) return;
    const at = performance.now();
    // A disabled track gives black for what is drawn meanwhile, so the canvas itself is read once it is enabled.
    const black = !this.source.enabled;
    this.#repeating = setInterval(() => {
      if (!this.source.enabled) return;
      const timestamp = frame.timestamp + Math.round((performance.now() - at) * 1000);
      const repeat = async () => {
        const image = black ? (this.source as CanvasCaptureMediaStreamTrack).canvas : frame;
        await this.#write(new VideoFrame(image, { timestamp, alpha: "discard" }));
      };
      repeat().catch(() => {});
    }, repeatMs);
  }

  #write(frame: VideoFrame): Promise<void> {
    if (!this.#writer) {
      const made = new MediaStreamTrackGenerator({ kind: "video" });
      made.contentHint = this.source.contentHint;
      [this.track, this.#writer] = [made, made.writable.getWriter()];
      this.changed();
    }
    return this.#writer.write(frame);
  }
}

export function isCanvas(track: MediaStreamTrack): boolean {
  return "canvas" in track;
}

/** Drawing a frame applies its rotation. */
function redraw(frame: VideoFrame, canvas: OffscreenCanvas): VideoFrame {
  const { displayWidth: width, displayHeight: height, timestamp } = frame;
  if (canvas.width !== width || canvas.height !== height) Object.assign(canvas, { width, height });
  canvas.getContext("2d", { alpha: false })?.drawImage(frame, 0, 0);
  frame.close();
  return new VideoFrame(canvas, { timestamp });
}
