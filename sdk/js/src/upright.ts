// Only Chromium has these on a page, and only Chromium needs them here.
declare const MediaStreamTrackProcessor:
  | (new (init: {
      track: MediaStreamTrack;
    }) => { readable: ReadableStream<VideoFrame & { rotation?: number }> })
  | undefined;
declare const MediaStreamTrackGenerator: new (init: {
  kind: "video";
}) => MediaStreamTrack & { writable: WritableStream<VideoFrame> };

/**
 * Upright turns the frames of a camera that marks them as rotated, as a phone's may. Chromium encodes
 * such frames only if it can pass the mark on, and Firefox or a recorder would show them sideways.
 */
export class Upright {
  /** What to send: the camera's own track until its first rotated frame. */
  track: MediaStreamTrack;
  readonly #frames;

  constructor(
    camera: MediaStreamTrack,
    private readonly changed: () => void,
  ) {
    this.track = camera;
    if (typeof MediaStreamTrackProcessor === "undefined") return;
    this.#frames = new MediaStreamTrackProcessor({ track: camera }).readable.getReader();
    // The streams fail only when a track ends, which the publication sees for itself.
    this.#follow().catch(() => {});
  }

  close(): void {
    this.#frames?.cancel().catch(() => {});
  }

  async #follow(): Promise<void> {
    const next = async () => (await this.#frames?.read())?.value;
    let frame = await next();
    for (; frame && !frame.rotation; frame = await next()) frame.close();
    if (!frame) return;
    const turned = new MediaStreamTrackGenerator({ kind: "video" });
    const [writer, canvas] = [turned.writable.getWriter(), new OffscreenCanvas(1, 1)];
    this.track = turned;
    this.changed();
    for (; frame; frame = await next()) await writer.write(frame.rotation ? redraw(frame, canvas) : frame);
    turned.stop();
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
