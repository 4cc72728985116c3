// A browser with no access to frames plays whatever comes, and a relay keeps old epochs from it. It still
// tells what each slot has played, which stands in for the frames that the gate would have seen.

/** Less than half a stall, so that media can count as steady. */
const pollMs = 50;

/** The last frame that a slot has played. */
export interface Played {
  readonly slot: number;
  readonly video: boolean;
  /** Its low 32 bits. */
  readonly epoch: number;
  readonly track: number;
  readonly timestamp: number;
}

type Source = Pick<RTCRtpContributingSource, "source" | "rtpTimestamp">;

/**
 * Reads a frame's CSRCs from a receiver's contributing sources. Those are in no order, and an epoch and a
 * track of the same number are one entry. So the worker adds a tag, which is the track with every bit inverted.
 */
export function readOrigin(
  timestamp: number,
  sources: readonly Source[],
): Pick<Played, "epoch" | "track"> | undefined {
  const all = sources.filter(({ rtpTimestamp }) => rtpTimestamp === timestamp).map(({ source }) => source);
  const track = all.find((each) => each < 2 ** 31 && all.includes(~each >>> 0));
  if (!track) return undefined;
  const epoch = all.find((each) => each !== track && each !== ~track >>> 0) ?? track;
  return { epoch, track };
}

/** PlayedWatcher reports the slots that have played something since it last looked. */
export class PlayedWatcher {
  readonly #slots = new Map<number, { receiver: RTCRtpReceiver; timestamp?: number }>();
  readonly #timer = setInterval(() => this.#look(), pollMs);

  constructor(private readonly report: (played: Played[]) => void) {}

  watch(receiver: RTCRtpReceiver, slot: number): void {
    this.#slots.set(slot, { receiver });
  }

  forget(): void {
    this.#slots.clear();
  }

  close(): void {
    clearInterval(this.#timer);
  }

  #look(): void {
    const played = [...this.#slots].flatMap(([index, slot]) => {
      const sources = slot.receiver.getContributingSources().sort((a, b) => b.timestamp - a.timestamp);
      const timestamp = sources[0]?.rtpTimestamp;
      if (timestamp === undefined || timestamp === slot.timestamp) return [];
      slot.timestamp = timestamp;
      const origin = readOrigin(timestamp, sources);
      return origin ? { ...origin, slot: index, video: slot.receiver.track.kind === "video", timestamp } : [];
    });
    if (played.length) this.report(played);
  }
}
