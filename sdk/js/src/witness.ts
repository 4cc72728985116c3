import { readFrames } from "./frames.js";

/**
 * Witness holds a canvas's newest drawing, which a WebGL canvas forgets once it has shown it. It has a
 * capture of its own: one with a frame rate skips drawings, and could be left holding one that is gone.
 */
export class Witness {
  #frame: VideoFrame | undefined;
  #stop = () => {};
  // A new size and a lost context clear a canvas, and make no frame.
  readonly #restart = () => {
    this.#stop();
    this.#capture();
  };
  readonly #resizes = new MutationObserver(this.#restart);

  /** `earlier` is a track of the canvas, whose last frame stands for what was drawn before the witness was made. */
  constructor(
    private readonly canvas: HTMLCanvasElement,
    earlier?: MediaStreamTrack,
  ) {
    this.#resizes.observe(canvas, { attributeFilter: ["width", "height"] });
    canvas.addEventListener("webglcontextlost", this.#restart);
    this.#capture();
    if (earlier) this.#recall(earlier);
  }

  /** What the canvas shows. */
  get image(): CanvasImageSource {
    try {
      // With no frame it may have no context yet, and asking would give it one.
      return this.#frame && !this.canvas.getContext("2d") ? this.#frame : this.canvas;
    } catch {
      return this.canvas; // An OffscreenCanvas draws on it.
    }
  }

  close(): void {
    this.#resizes.disconnect();
    this.canvas.removeEventListener("webglcontextlost", this.#restart);
    this.#stop();
  }

  #recall(earlier: MediaStreamTrack): void {
    const [capture, clone] = [this.#stop, Object.assign(earlier.clone(), { enabled: true })];
    const stopReading = readFrames(clone, (frame) => {
      const { width, height } = this.canvas;
      const current =
        clone.readyState === "live" &&
        !this.#frame &&
        frame?.displayWidth === width &&
        frame.displayHeight === height;
      if (current) this.#hold(frame);
      else frame?.close();
      stop();
    });
    const stop = () => {
      stopReading();
      clone.stop();
    };
    this.#stop = () => {
      stop();
      capture();
    };
  }

  #capture(): void {
    let track: MediaStreamTrack;
    try {
      [track] = this.canvas.captureStream().getTracks() as [MediaStreamTrack];
    } catch {
      return; // It holds another origin's picture, so nothing of it can be sent.
    }
    const stop = readFrames(track, (frame) =>
      track.readyState === "live" ? this.#hold(frame) : frame?.close(),
    );
    this.#stop = () => {
      stop();
      track.stop();
      this.#hold(undefined);
    };
  }

  #hold(frame: VideoFrame | undefined): void {
    this.#frame?.close();
    this.#frame = frame;
  }
}
