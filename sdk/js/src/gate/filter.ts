// Ten seconds of video. No jitter buffer is that long, and timestamps compare only over a few hours.
const longAgoTicks = 900_000;

/**
 * TrackFilter lets a video slot change only to the track that the page expects there. An element may
 * still be showing the slot, so a track that the page has stopped wanting must not turn up in it.
 */
export class TrackFilter {
  /** The track of the last frame that was let through, or 0. */
  carrying = 0;
  /** The RTP timestamp from which frames are of that track, unless no other can be left to play. */
  since: number | undefined;
  #missed = 0;

  /** `incomplete` is a frame that may pass, but follows some of its track that did not. */
  judge(track: number, timestamp: number, expected: number): "pass" | "drop" | "incomplete" {
    if (track !== this.carrying) {
      if (track !== expected) {
        this.#missed = track;
        return "drop";
      }
      [this.since, this.carrying] = [this.carrying ? timestamp : undefined, track];
    }
    if (((timestamp - (this.since ?? timestamp)) | 0) > longAgoTicks) this.since = undefined;
    if (track !== this.#missed) return "pass";
    this.#missed = 0;
    return "incomplete";
  }
}
