import { canReadFrames, makeTrack, whenEnded } from "./frames.js";

const sampleRate = 48_000;
const chunkMs = 10;
const writeEveryMs = 20;
// A page that has slept cannot make up for all of that.
const mostOwedMs = 2000;

/**
 * Silence stands in for an audio track once that has been stopped. Chromium's RTP clock counts samples, so it
 * would stand still, and a crashed worker's successor would take the next microphone's packets for replays.
 */
export class Silence {
  /** What to send: the source's own track, until that has ended. */
  track: MediaStreamTrack;
  readonly #unwatch: (() => void) | undefined;
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(
    private readonly source: MediaStreamTrack,
    private readonly changed: () => void,
  ) {
    this.track = source;
    if (canReadFrames()) this.#unwatch = whenEnded(source, () => this.#begin());
  }

  close(): void {
    this.#unwatch?.();
    clearInterval(this.#timer);
    if (this.track !== this.source) this.track.stop();
  }

  #begin(): void {
    const [track, writer] = makeTrack<AudioData>("audio");
    const data = new Float32Array((sampleRate * chunkMs) / 1000);
    const chunk = {
      format: "f32",
      sampleRate,
      numberOfChannels: 1,
      numberOfFrames: data.length,
      data,
    } as const;
    let writtenTo = performance.now();
    this.#timer = setInterval(() => {
      const now = performance.now();
      for (
        writtenTo = Math.max(writtenTo, now - mostOwedMs);
        writtenTo + chunkMs <= now;
        writtenTo += chunkMs
      ) {
        // A write fails only once the track has been closed.
        writer.write(new AudioData({ ...chunk, timestamp: Math.round(writtenTo * 1000) })).catch(() => {});
      }
    }, writeEveryMs);
    this.track = track;
    this.changed();
  }
}
