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

  constructor(private readonly canvas: HTMLCanvasElement) {
    this.#resizes.observe(canvas, { attributeFilter: ["width", "height"] });
    canvas.addEventListener("webglcontextlost", this.#restart);
    this.#capture();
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
