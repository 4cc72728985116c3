import type { Route } from "./gen/signalpb/signal_pb.js";
import { idleIntervalMs, probeMarginMs, silenceMs } from "./timing.js";

/**
 * How long a silence may last before the worker is asked for a probe. Reach asks for an idle client's
 * first one after the idle interval, so the verdict rests on two.
 */
const timeoutMs = { steady: 450, idle: idleIntervalMs + silenceMs, changing: 2200 };
/** Traffic is steady once so many looks in a row have each found more. */
const steadyLooks = 3;
/** A route that comes later than this was held up with everything else. */
export const probeLimitMs = 1000;
const askAgainMs = 5000;

/** A relayed transport keeps its path and its ICE credentials under every owner. */
export function isRelayed({ addresses, relayAddresses }: Route): boolean {
  return relayAddresses.length > 0 && addresses.join() === relayAddresses.join();
}

/**
 * Fallback judges whether the media path alone is lost, as when a network begins to block UDP. A quiet room,
 * a dead worker and a dead network are just as silent, and a relay would mend none of them. So it has the
 * worker send something by both paths.
 */
export class Fallback {
  #bytes: number | undefined;
  #heardAt = 0;
  #looks = 0;
  #resetAt = Number.NEGATIVE_INFINITY;
  #askedAt: number | undefined;
  #answeredAt: number | undefined;
  /** When the silence will have lasted long enough to count with no probe. */
  #darkAt = 0;

  /** The path is changing, for a new owner, network or connection, and gets time for that. */
  reset(now: number): void {
    [this.#bytes, this.#looks, this.#resetAt] = [undefined, 0, now];
  }

  /** A relayed path stays through a crash, so it gets no time to change. Its relay may have crashed too. */
  doubt(): void {
    [this.#bytes, this.#looks] = [undefined, steadyLooks];
  }

  changing(now: number): boolean {
    return now - this.#resetAt < timeoutMs.changing;
  }

  framesStopped(now: number): void {
    [this.#bytes, this.#looks] = [undefined, now - this.#resetAt > 2 * silenceMs ? steadyLooks : 0];
    this.#darkAt = now - silenceMs + idleIntervalMs;
  }

  /** Takes how many bytes have come so far, every 200 ms or so while no frames do. */
  look(bytes: number, now: number): "ask for a probe" | "lost" | undefined {
    // The count falls when a restart replaces a pair, which is no sign of the worker.
    if (bytes > (this.#bytes ?? bytes)) this.#darkAt = now + timeoutMs.idle;
    if (bytes !== this.#bytes) {
      const first = this.#bytes === undefined;
      this.#looks = first || now - this.#heardAt < silenceMs ? this.#looks + 1 : 1;
      [this.#bytes, this.#heardAt] = [bytes, first ? now - silenceMs : now];
      this.#askedAt = this.#answeredAt = undefined;
    } else if (this.#answeredAt !== undefined) {
      if (now - this.#answeredAt >= probeMarginMs) return "lost";
    } else if (this.#overdue(now)) {
      if (this.#askedAt !== undefined && now - this.#askedAt < askAgainMs) return undefined;
      this.#askedAt = now;
      return "ask for a probe";
    }
    return undefined;
  }

  #overdue(now: number): boolean {
    const silentMs = now - this.#heardAt;
    if (this.#looks >= steadyLooks) return silentMs >= timeoutMs.steady;
    return silentMs >= timeoutMs.idle && !this.changing(now);
  }

  /** With no gateway to ask for a probe, the silence alone must do. The worker then sends both a report and a route every second. */
  dark(now: number): boolean {
    return now >= this.#darkAt && !this.changing(now);
  }

  probed(now: number): void {
    if (this.#askedAt === undefined) return;
    if (now - this.#askedAt < probeLimitMs) this.#answeredAt ??= now;
    else [this.#askedAt, this.#heardAt, this.#looks] = [undefined, now, 0];
  }
}

export function readBytesReceived(stats: ReadonlyMap<string, unknown>): number {
  const pairs = ([...stats.values()] as RTCIceCandidatePairStats[]).filter(
    ({ type }) => type === "candidate-pair",
  );
  return pairs.reduce((sum, { bytesReceived = 0 }) => sum + bytesReceived, 0);
}
