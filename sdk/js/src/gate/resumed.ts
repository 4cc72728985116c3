// After a crash the successor may send media that the failed worker had already forwarded, or that does not
// follow on from it. A frame's tag, which is its third contributing source, tells: see docs/protocol.md.

const resumedBit = 2 ** 31;
/** Further back than a successor fetches, in ticks of sound. */
const repeatSpan = 2 * 48_000;
/** More frames than a successor fetches. */
const recentFrames = 128;
const mostTalkers = 32;

/** Whether a successor sent the frame under its predecessor's numbers, as far as it knew them. */
export const isResumed = (tag: number) => tag >= resumedBit;

/** Pictures lets a video slot decode resumed frames only if they are numbered as those since its last keyframe were. */
export class Pictures {
  #track = 0;
  #tag = 0;
  readonly #recent: number[] = [];

  /** A `stranger` would be decoded from the wrong picture, so the slot needs a keyframe. */
  judge(track: number, tag: number, timestamp: number, key: boolean): "pass" | "repeat" | "stranger" {
    if (isResumed(tag)) {
      if (track !== this.#track || tag - resumedBit !== this.#tag) return "stranger";
      // Frames come out of order, so an older one may be the one that the decoder waits for.
      if (this.#recent.includes(timestamp)) return "repeat";
    } else if (key) [this.#track, this.#tag] = [track, tag];
    if (this.#recent.push(timestamp) > recentFrames) this.#recent.shift();
    return "pass";
  }
}

/** Playhead is the newest timestamp that was played, and the newest of any earlier epoch. */
class Playhead {
  #epoch: number | undefined;
  #newest: number | undefined;
  #earlier: number | undefined;

  /** Whether an earlier epoch than this one has played up to a timestamp, and no more than a span beyond it. */
  passed(epoch: number, timestamp: number, span: number): boolean {
    const played = epoch === this.#epoch ? this.#earlier : this.#newest;
    return played !== undefined && (played - timestamp) >>> 0 < span;
  }

  play(epoch: number, timestamp: number): void {
    if (epoch !== this.#epoch) [this.#epoch, this.#earlier, this.#newest] = [epoch, this.#newest, timestamp];
    else if (((timestamp - (this.#newest ?? timestamp)) | 0) > 0) this.#newest = timestamp;
    // The earlier one is forgotten long before timestamps could come round to it.
    if ((timestamp - (this.#earlier ?? timestamp)) >>> 0 > 2 ** 30) this.#earlier = undefined;
  }
}

/** Voices keeps resumed sound from being played twice, on whichever slot, and from taking a slot back in time. */
export class Voices {
  readonly #slots: Playhead[] = [];
  /** By track, in its publisher's timestamps. The one that has been silent for longest is first. */
  readonly #talkers = new Map<number, Playhead>();

  hears(slot: number, epoch: number, track: number, tag: number, timestamp: number): boolean {
    this.#slots[slot] ??= new Playhead();
    const [played, talker] = [this.#slots[slot], this.#talkers.get(track) ?? new Playhead()];
    // The tag has 30 bits of what was added to the publisher's timestamp.
    const spoken = (timestamp - tag) << 2;
    if (isResumed(tag) && played.passed(epoch, timestamp, repeatSpan)) return false;
    if (tag && talker.passed(epoch, spoken, 4 * repeatSpan)) return false;
    played.play(epoch, timestamp);
    if (!tag) return true;
    talker.play(epoch, spoken);
    this.#talkers.delete(track);
    if (this.#talkers.set(track, talker).size > mostTalkers) {
      const [oldest = 0] = this.#talkers.keys();
      this.#talkers.delete(oldest);
    }
    return true;
  }
}
