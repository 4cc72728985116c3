import { recentKeyframeMs, silenceMs } from "../timing.js";
import type { WantedKeyframe } from "./valve.js";

/** A browser sends a shared document at about 2 Mbit/s. */
const screenBytesPerMs = 250;
/** A worker acknowledges a part of a frame that takes longer than this, and the browser then forgets that part. */
const wholeWithinMs = 50;
/** A screen's keyframe that is made this soon after a crash is one that a viewer waits for. It must not take longer than `slowKeyframeMs` to leave. */
const awaitedForMs = 1200;
const slowKeyframeMs = 600;

/** Recent knows from a sender's last frames whether a crash must be followed by a keyframe that the page forces. */
export class Recent {
  /** By SSRC: each layer's width, and when it last had a frame and a keyframe. */
  readonly #layers = new Map<number, { width: number; frameAt: number; keyframeAt: number }>();
  /** When the last of a screen's long frames is thought to have left. */
  #sendingUntil = Number.NEGATIVE_INFINITY;
  /** When a screen last outlived a crash with no frame cut, unless it has had a keyframe since. */
  #rescuedAt = Number.NEGATIVE_INFINITY;

  /** Takes a frame that is being sent, and reports whether it should give way to a sketch. */
  note(key: boolean, bytes: number, now: number, { synchronizationSource = 0, width = 0 } = {}): boolean {
    const takesMs = bytes / screenBytesPerMs;
    const layer = key ? { width, keyframeAt: now } : this.#layers.get(synchronizationSource);
    if (layer) this.#layers.set(synchronizationSource, { ...layer, frameAt: now });
    if (takesMs > wholeWithinMs) this.#sendingUntil = Math.max(this.#sendingUntil, now) + takesMs;
    const awaited = key && now - this.#rescuedAt < awaitedForMs;
    if (key) this.#rescuedAt = Number.NEGATIVE_INFINITY;
    return awaited && takesMs > slowKeyframeMs;
  }

  /** Follows a crash. No successor can complete a screen's frame that it has cut, and a camera ignores requests just after a keyframe. */
  rescued(screen: boolean, now: number): WantedKeyframe | undefined {
    if (!screen) {
      const layers = this.#justKeyed(now);
      return layers.includes(true) ? layers : undefined;
    }
    if (now - this.#sendingUntil < silenceMs) return "sketch";
    this.#rescuedAt = now;
    return undefined;
  }

  /** Says of each layer that is being sent, smallest first, whether it has just had a keyframe. */
  #justKeyed(now: number): boolean[] {
    return [...this.#layers.values()]
      .filter(({ frameAt }) => now - frameAt < recentKeyframeMs)
      .sort((a, b) => a.width - b.width)
      .map(({ keyframeAt }) => now - keyframeAt < recentKeyframeMs);
  }
}
