const pollMs = 10;
// Firefox gives a new element the frame before the newest too, until about 30 ms after the decoder is done.
const videoSettleMs = 80;

/** What the gate says that it is passing to a video slot. */
export interface Carrying {
  readonly track: number;
  /** The RTP timestamp of the track's first frame, if frames of another went before it. */
  readonly since?: number;
  /** How many `expect` orders for the slot the gate had taken. */
  readonly orders: number;
}

/**
 * Picture knows whose frames a video slot's stream is putting out. That lags behind the gate by the
 * jitter buffer, which holds the last person for as long as the link is uneven.
 */
export class Picture {
  stream: MediaStream | undefined;
  /** The only track that the stream can show from now on, or 0 while that is unsure. */
  track = 0;
  #receiver: RTCRtpReceiver | undefined;
  #expected = 0;
  #orders = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly order: (track: number) => void,
    private readonly changed: () => void,
    private readonly settleMs = videoSettleMs,
  ) {}

  connect(receiver: RTCRtpReceiver): void {
    this.clear();
    [this.#receiver, this.stream] = [receiver, new MediaStream([receiver.track])];
  }

  /** The RTP timestamp of the last frame to have left the decoder. */
  get lastFrame(): number | undefined {
    return this.#receiver?.getSynchronizationSources().sort((a, b) => b.timestamp - a.timestamp)[0]
      ?.rtpTimestamp;
  }

  /** Call it before the slot is asked for a track, or for none. */
  expect(track: number): void {
    if (track === this.#expected) return;
    if (track && track !== this.track) this.clear();
    this.#expected = track;
    this.#orders++;
    this.order(track);
  }

  carrying({ track, since, orders }: Carrying): void {
    if (orders !== this.#orders || track === this.track) return;
    const shown = this.track;
    this.clear();
    if (this.#expected && track !== this.#expected) {
      // Without a gate, a track that was wanted for a moment can turn up after all.
      if (shown) this.changed();
      return;
    }
    const arrived = () => {
      this.track = track;
      this.changed();
    };
    const poll = (from: number) => {
      // A source's timestamp is that of the last frame to have left the decoder.
      const sources = this.#receiver?.getSynchronizationSources() ?? [];
      const decoded = sources.some(({ rtpTimestamp }) => ((rtpTimestamp - from) | 0) >= 0);
      this.#timer = decoded ? setTimeout(arrived, this.settleMs) : setTimeout(() => poll(from), pollMs);
    };
    if (since === undefined) arrived();
    else poll(since);
  }

  clear(): void {
    clearTimeout(this.#timer);
    this.track = 0;
  }
}
