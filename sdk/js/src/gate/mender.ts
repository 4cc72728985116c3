const repeatMs = 200;

/**
 * Mender says when a video slot should ask for a keyframe, because the gate has barred a frame that
 * later ones depend on. That happens when a drain's last frame is completed by a retransmission. A
 * browser sends each request once, and if that is lost or ignored it waits 3 s to ask by itself.
 */
export class Mender {
  #askedAt: number | undefined;

  /** Takes the gate's verdict on each frame, and returns whether to ask now. */
  asks(passed: boolean, key: boolean, now: number): boolean {
    if (passed && key) this.#askedAt = undefined;
    const due = this.#askedAt === undefined ? !passed : now - this.#askedAt >= repeatMs;
    if (due) this.#askedAt = now;
    return due;
  }
}
