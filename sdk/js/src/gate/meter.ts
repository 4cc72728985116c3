import { longestGapMs } from "../timing.js";
import type { Gap } from "../types.js";

/** A video slot's number, or all the audio slots together: talkers may swap those at a handoff. */
export type Stream = number | "audio";

// A stream counts as flowing if its last frame was this close to the last frame of any.
const flowingMs = 500;

/** Meter measures how long each flowing stream waits for its first frame from a new owner. */
export class Meter {
  /** The newest epoch that began with a drain. That loses nothing, so late sound was paused by its talker. */
  drained = 0n;
  /** Nobody talks, by the last word. A slot goes on carrying silence, which a crashed worker's successor does not take up. */
  hushed = false;
  /** The streams whose publishers are away. */
  away: ReadonlySet<Stream> = new Set();
  #epoch = 0n;
  #epochAt = 0;
  readonly #last = new Map<Stream, number>();
  /** When the room last gave each stream a reason to stop. Its last frames may come after that. */
  readonly #stopped = new Map<Stream, number>();
  #open: { waiting: Set<Stream>; until: number; audioMs?: number; videoMs?: number } | undefined;

  constructor(private readonly report: (gap: Gap) => void) {}

  /** Takes the gate's mark. Call it before each frame, and whenever the mark may have risen. */
  epoch(epoch: bigint, now: number): void {
    if (epoch === this.#epoch) {
      if (this.#open && now > this.#open.until) this.#giveUp(now);
      return;
    }
    [this.#epoch, this.#epochAt] = [epoch, now];
    const latest = Math.max(...this.#last.values());
    const flowing = [...this.#last]
      .filter(
        ([stream, at]) =>
          !(stream === "audio" && this.hushed) &&
          at >= latest - flowingMs &&
          at - flowingMs > (this.#stopped.get(stream) ?? Number.NEGATIVE_INFINITY),
      )
      .map(([stream]) => stream);
    // One handoff on the heels of another is one interruption.
    const waiting = new Set([...(this.#open?.waiting ?? []), ...flowing]);
    this.#open = { ...this.#open, waiting, until: now + longestGapMs };
  }

  frame(stream: Stream, now: number): void {
    const open = this.#open;
    if (open?.waiting.delete(stream)) {
      const field = stream === "audio" ? "audioMs" : "videoMs";
      const paused = stream === "audio" && this.drained === this.#epoch && now - this.#epochAt > flowingMs;
      if (!paused)
        open[field] = Math.max(open[field] ?? 0, Math.round(now - (this.#last.get(stream) ?? now)));
      if (!open.waiting.size) this.#finish();
    }
    this.#last.set(stream, now);
  }

  /** The stream was muted, has ended or is no longer wanted, so it is not waited for. */
  stopped(stream: Stream, now: number): void {
    this.#stopped.set(stream, now);
    this.excuse(stream);
  }

  /** The stream's silence since the last handoff has turned out to be its own. */
  excuse(stream: Stream): void {
    if (this.#open?.waiting.delete(stream) && !this.#open.waiting.size) this.#finish();
  }

  /** A picture that is not back has been frozen until now. Sound is left out, as its talker may have finished, and so is a publisher who has gone. */
  #giveUp(now: number): void {
    const frozen = [...(this.#open?.waiting ?? [])].filter(
      (stream) => stream !== "audio" && !this.away.has(stream),
    );
    for (const stream of frozen) this.frame(stream, now);
    this.#finish();
  }

  #finish(): void {
    const { audioMs, videoMs } = this.#open ?? {};
    this.#open = undefined;
    if (audioMs !== undefined || videoMs !== undefined) this.report({ epoch: this.#epoch, audioMs, videoMs });
  }
}
