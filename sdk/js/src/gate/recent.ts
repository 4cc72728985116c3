import { recentKeyframeMs, silenceMs } from "../timing.js";

/** A browser sends a shared document at about 2 Mbit/s. */
const screenBytesPerMs = 250;
/** A worker acknowledges a part of a frame that takes longer than this, and the browser then forgets that part. */
const wholeWithinMs = 50;

/** Recent knows from a sender's last frames whether a crash must be followed by a keyframe that the page forces. */
export class Recent {
  /** By SSRC: each layer's width, and when it last had a frame and a keyframe. */
  readonly #layers = new Map<number, { width: number; frameAt: number; keyframeAt: number }>();
  /** When the last of a screen's long frames is thought to have left. */
  #sendingUntil = Number.NEGATIVE_INFINITY;

  note(key: boolean, bytes: number, now: number, { synchronizationSource = 0, width = 0 } = {}): void {
    const takesMs = bytes / screenBytesPerMs;
    const layer = key ? { width, keyframeAt: now } : this.#layers.get(synchronizationSource);
    if (layer) this.#layers.set(synchronizationSource, { ...layer, frameAt: now });
    if (takesMs > wholeWithinMs) this.#sendingUntil = Math.max(this.#sendingUntil, now) + takesMs;
  }

  /** No successor can complete a screen's frame that the crash has cut. A camera ignores requests just after a keyframe. */
  needsKeyframe(screen: boolean, now: number): boolean {
    return screen ? now - this.#sendingUntil < silenceMs : this.justKeyed(now).includes(true);
  }

  /** Says of each layer that is being sent, smallest first, whether it has just had a keyframe. */
  justKeyed(now: number): boolean[] {
    return [...this.#layers.values()]
      .filter(({ frameAt }) => now - frameAt < recentKeyframeMs)
      .sort((a, b) => a.width - b.width)
      .map(({ keyframeAt }) => now - keyframeAt < recentKeyframeMs);
  }
}
