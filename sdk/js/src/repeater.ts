import { readFrames } from "./frames.js";
import { Witness } from "./witness.js";

// A page is not told when a keyframe is wanted, and an encoder makes one only of a new frame.
const repeatMs = 500;

function isCanvas(track: MediaStreamTrack): track is CanvasCaptureMediaStreamTrack {
  return "canvas" in track;
}

/** Tells whether a track may stop making frames while its picture stands still. The browser repeats those of a display by itself. */
export function mayStandStill(track: MediaStreamTrack, screen: boolean): boolean {
  return isCanvas(track) || (screen && !track.getSettings().displaySurface);
}

/** Repeater repeats the last frame of a source that makes none while its picture stands still, such as a canvas. */
export class Repeater {
  /** A disabled track gives black for what is drawn meanwhile. */
  #last: { frame: VideoFrame; at: number; black: boolean } | undefined;
  #witness: Witness | undefined;
  /** Set unless the source is a canvas that can be read. The drawings of one that is captured only on request are drafts. */
  readonly #requested: MediaStreamTrack | undefined;
  readonly #canvas: HTMLCanvasElement | undefined;
  #toggledAt = 0;
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(
    private readonly source: MediaStreamTrack,
    private readonly write: (frame: VideoFrame) => Promise<void>,
  ) {
    this.#canvas = isCanvas(source) && source.getSettings().frameRate !== 0 ? source.canvas : undefined;
    if (this.#canvas) return;
    const clone = Object.assign(source.clone(), { enabled: true });
    this.#requested = clone;
    readFrames(
      clone,
      (frame) => frame && (clone.readyState === "live" ? this.#hold(frame, false) : frame.close()),
    );
  }

  /** Takes the source's newest frame. */
  keep(frame: VideoFrame): void {
    if (this.#requested) return;
    const { enabled } = this.source;
    // Just after an unmute, a frame may still be from before it.
    if (enabled && performance.now() - this.#toggledAt > repeatMs) this.#dismissWitness();
    this.#hold(frame.clone(), !enabled || this.#witness !== undefined);
  }

  /** Call it when the source has been enabled or disabled. The wait lets the witness catch up. */
  toggled(): void {
    // A track that came disabled has the only copy of what a WebGL canvas showed by then.
    const earlier = this.#toggledAt ? undefined : this.source;
    this.#toggledAt = performance.now();
    if (!this.source.enabled && this.#canvas) this.#witness ??= new Witness(this.#canvas, earlier);
    this.#restart();
  }

  close(): void {
    clearInterval(this.#timer);
    this.#requested?.stop();
    this.#dismissWitness();
    this.#last?.frame.close();
    this.#last = undefined;
  }

  #hold(frame: VideoFrame, black: boolean): void {
    this.#last?.frame.close();
    this.#last = { frame, at: performance.now(), black };
    this.#restart();
  }

  #dismissWitness(): void {
    this.#witness?.close();
    this.#witness = undefined;
  }

  #restart(): void {
    clearInterval(this.#timer);
    this.#timer = setInterval(() => this.#repeat().catch(() => {}), repeatMs);
  }

  async #repeat(): Promise<void> {
    if (!this.#last || !this.source.enabled) return;
    const { frame, at, black } = this.#last;
    const image = black ? (this.#witness?.image ?? this.#canvas ?? frame) : frame;
    const timestamp = frame.timestamp + Math.round((performance.now() - at) * 1000);
    await this.write(new VideoFrame(image, { timestamp, alpha: "discard" }));
  }
}
