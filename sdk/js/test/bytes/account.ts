// Where a viewer's bytes go, and what holds a sender back, by two readings of a page's statistics.
import { total } from "../participant.js";

type Stats = RTCStats & Record<string, number> & { kind?: string; codec?: string };

/** The headers of IPv4 and UDP. */
const datagramHeaders = 28;
/** Chromium counts a connectivity check or its answer, but not its size. This is the mean of both, with their headers. */
const checkSize = 110;

/** Interval is what has been added to a page's counters between two readings. */
export class Interval {
  readonly #before: Map<string, Stats>;
  readonly #after: Stats[];
  readonly #ms: number;

  constructor(before: RTCStats[], after: RTCStats[]) {
    this.#before = new Map(before.map((each) => [each.id, each as Stats]));
    this.#after = after as Stats[];
    this.#ms = (after[0]?.timestamp ?? 0) - (before[0]?.timestamp ?? 0);
  }

  /** All that arrived by UDP, in kbit/s, and its parts. The rest is RTCP, checks, SRTP's tags and the headers of IP and UDP. */
  received() {
    const rate = (bytes: number) => (8 * bytes) / this.#ms;
    const sum = (type: string, counter: string, kind?: string) =>
      total(this.#all(type, kind), (each) => this.#added(each, counter));
    const checks = sum("candidate-pair", "requestsReceived") + sum("candidate-pair", "responsesReceived");
    const packets = sum("transport", "packetsReceived");
    const all = rate(sum("transport", "bytesReceived") + datagramHeaders * packets + checkSize * checks);
    const [video, audio] = ["video", "audio"].map((kind) => rate(sum("inbound-rtp", "bytesReceived", kind)));
    const repairs = rate(
      sum("inbound-rtp", "retransmittedBytesReceived") + sum("inbound-rtp", "fecBytesReceived"),
    );
    const headers = rate(sum("inbound-rtp", "headerBytesReceived"));
    const rest = all - (video ?? 0) - (audio ?? 0) - headers;
    const keyframes = sum("inbound-rtp", "keyFramesDecoded");
    return { all, video, audio, repairs, headers, rest, "packets/s": (1000 * packets) / this.#ms, keyframes };
  }

  /** Describes each stream of video that played, as in "VP9 720p 30 fps". */
  played(): string[] {
    return this.#all("inbound-rtp", "video")
      .filter((each) => this.#added(each, "framesDecoded") > 0)
      .map((each) => {
        const rate = Math.round((1000 * this.#added(each, "framesDecoded")) / this.#ms);
        return `${each.codec?.slice("video/".length)} ${each.frameHeight}p ${rate} fps`;
      });
  }

  /** Why any of its encoders sent less than it was asked to, at either end of the interval. */
  limits(): string[] {
    const senders = [...this.#before.values(), ...this.#after].filter(({ type }) => type === "outbound-rtp");
    return senders
      .map((each) => String(each.qualityLimitationReason ?? "none"))
      .filter((why) => why !== "none");
  }

  #all(type: string, kind?: string): Stats[] {
    return this.#after.filter((each) => each.type === type && (!kind || each.kind === kind));
  }

  #added(stats: Stats, counter: string): number {
    return (stats[counter] ?? 0) - (this.#before.get(stats.id)?.[counter] ?? 0);
  }
}
