export interface Traffic {
  /** Bytes and STUN responses that came from the worker. Only a change matters. */
  readonly heard: number;
  readonly checksSent: number;
}

const lostAfterMs = 600;

/**
 * Reach judges whether the worker has stopped answering. Silence alone proves nothing, as the room
 * may be quiet: a STUN check must have gone unanswered, and a page cannot choose when one is sent.
 */
export class Reach {
  #last: Traffic | undefined;
  #askedAt: number | undefined;

  lost(traffic: Traffic, now: number): boolean {
    if (traffic.heard !== this.#last?.heard) {
      this.#last = traffic;
      this.#askedAt = undefined;
    } else if (traffic.checksSent > this.#last.checksSent) {
      this.#askedAt ??= now;
    }
    return this.#askedAt !== undefined && now - this.#askedAt >= lostAfterMs;
  }
}

export function readTraffic(stats: Iterable<RTCStats>): Traffic {
  let [heard, checksSent] = [0, 0];
  for (const pair of stats as Iterable<RTCIceCandidatePairStats>) {
    if (pair.type !== "candidate-pair") continue;
    heard += (pair.bytesReceived ?? 0) + (pair.responsesReceived ?? 0);
    checksSent += pair.requestsSent ?? 0;
  }
  return { heard, checksSent };
}
