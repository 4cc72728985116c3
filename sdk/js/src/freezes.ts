// These are as in docs/protocol.md, under "Freezes".
const leastMs = 300;
const factor = 3;
const leastLastMs = 1000;
const memoryMs = 120_000;
const mostRemembered = 128;

export const lookIntervalMs = 100;

export interface FreezeReport {
  readonly number: number;
  readonly track: number;
  readonly lengthMs: number;
  readonly ageMs: number;
}

interface Watch {
  /** The RTP timestamp of the last frame. */
  frame?: number | undefined;
  /** When a look last found a new frame, and when one last found none. */
  movedAt?: number;
  stillAt: number;
  usualMs: number;
}

/** Freezes notices the cameras that stand still. It counts only what it has seen stand, so a busy page invents none. */
export class Freezes {
  #watched = new Map<number, Watch>();
  #recent: { number: number; track: number; lengthMs: number; endedAt: number }[] = [];
  #count = 0;
  #told = 0;

  constructor(
    /** Returns the RTP timestamp of a track's last decoded frame. */
    private readonly lastFrame: (track: number) => number | undefined,
    private readonly report: (freezes: FreezeReport[]) => void,
  ) {}

  /** Takes the unmuted cameras that are being received. One that was frozen when it went has been so until now. */
  watch(tracks: readonly number[], now: number): void {
    const before = this.#watched;
    this.#watched = new Map(tracks.map((track) => [track, before.get(track) ?? { stillAt: 0, usualMs: 0 }]));
    for (const [track, watch] of before)
      if (!this.#watched.has(track)) this.#judge(track, watch, leastLastMs, now);
    this.#tell(now);
  }

  look(now: number): void {
    for (const [track, watch] of this.#watched) {
      const frame = this.lastFrame(track) ?? watch.frame;
      // The first one may be from before a mute.
      watch.frame ??= frame;
      if (frame === watch.frame) {
        watch.stillAt = now;
        continue;
      }
      this.#judge(track, watch, leastMs, now);
      const waitMs = Math.min(now - (watch.movedAt ?? now), Math.max(leastMs, factor * watch.usualMs));
      [watch.frame, watch.movedAt, watch.usualMs] = [
        frame,
        now,
        watch.usualMs + (waitMs - watch.usualMs) / 4,
      ];
    }
    this.#tell(now);
  }

  /** Repeats the recent freezes, which the last connection or the last owner may have lost. */
  attached(now: number): void {
    this.#told = 0;
    this.#tell(now);
  }

  #judge(track: number, { movedAt, stillAt, usualMs }: Watch, atLeastMs: number, now: number): void {
    const endedAt = Math.min(now, stillAt + lookIntervalMs);
    const lengthMs = Math.round(endedAt - (movedAt ?? endedAt));
    if (lengthMs >= Math.max(atLeastMs, factor * usualMs))
      this.#recent.push({ number: ++this.#count, track, lengthMs, endedAt });
  }

  #tell(now: number): void {
    if (this.#told === this.#count) return;
    this.#recent = this.#recent.filter(({ endedAt }) => now - endedAt < memoryMs).slice(-mostRemembered);
    const news = this.#recent.filter(({ number }) => number > this.#told);
    this.#told = this.#count;
    if (news.length)
      this.report(news.map(({ endedAt, ...rest }) => ({ ...rest, ageMs: Math.round(now - endedAt) })));
  }
}
