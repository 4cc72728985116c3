// A gap is what a person would notice: the longest wait for a new frame on the screen, or for new
// sound, around a fault. It includes the cluster's noticing the fault.
import { type Participant, total } from "./participant.js";
import type { Shown } from "./probe.js";

/** A frame that was captured no later than one already shown is a rewind, and does not end a gap. */
function judge(frames: Shown[], from: number, to: number) {
  let [last, newest, gap, rewinds] = [from, 0, 0, 0];
  for (const { at, captured } of frames.filter(({ at }) => at <= to)) {
    if (captured !== undefined && captured < newest) rewinds++;
    if (captured !== undefined && captured <= newest) continue;
    if (at > from) gap = Math.max(gap, at - last);
    [last, newest] = [at, captured ?? 0];
  }
  return { gap: Math.max(gap, to - last), rewinds };
}

/** The median, the 95th percentile and the longest. */
function spread(values: number[]): string {
  const sorted = values.toSorted((a, b) => a - b);
  return [0.5, 0.95, 1].map((share) => sorted[Math.ceil(share * sorted.length) - 1]).join(" / ");
}

/** Gaps collects one viewer's trials. */
export class Gaps {
  readonly #video: number[] = [];
  readonly #audio: number[] = [];
  #rewinds = 0;
  #sums = { keyframes: 0, lost: 0 };
  #before = this.#sums;

  constructor(readonly viewer: Participant) {}

  get longest(): number {
    return Math.max(...this.#video, ...this.#audio);
  }

  /** Leaves out the keyframes and losses so far. */
  async begin(): Promise<void> {
    this.#before = await this.#counts();
  }

  /** Ends a trial whose fault came at one Unix time, and was over at another. */
  async end(from: number, to: number): Promise<void> {
    const streams = Object.entries(await this.viewer.shown(from - 500));
    const of = (pattern: RegExp) =>
      streams.filter(([key]) => pattern.test(key)).flatMap(([, frames]) => frames);
    const video = judge(of(/camera$/), from, to);
    const sound = of(/^audio/).sort((a, b) => a.at - b.at);
    this.#video.push(video.gap);
    this.#audio.push(judge(sound, from, to).gap);
    this.#rewinds += video.rewinds;
    const after = await this.#counts();
    this.#sums = {
      keyframes: this.#sums.keyframes + after.keyframes - this.#before.keyframes,
      lost: this.#sums.lost + after.lost - this.#before.lost,
    };
  }

  /** Takes in another viewer's trials. */
  add(other: Gaps): this {
    this.#video.push(...other.#video);
    this.#audio.push(...other.#audio);
    this.#rewinds += other.#rewinds;
    this.#sums = {
      keyframes: this.#sums.keyframes + other.#sums.keyframes,
      lost: this.#sums.lost + other.#sums.lost,
    };
    return this;
  }

  /** The case, the browser, its trials, its video and audio gaps, keyframes, lost packets and rewinds. */
  row(name: string): string {
    const { keyframes, lost } = this.#sums;
    const gaps = [this.#video, this.#audio].map(spread);
    return `| ${[name, this.viewer.name, this.#video.length, ...gaps, keyframes, lost, this.#rewinds].join(" | ")} |`;
  }

  async #counts() {
    const [audio, video] = [await this.viewer.inbound("audio"), await this.viewer.inbound("video")];
    return {
      keyframes: total(video, (s) => s.keyFramesDecoded),
      lost: total([...audio, ...video], (s) => s.packetsLost),
    };
  }
}
