import { probeLimitMs } from "./fallback.js";

/** So many packets in a row are not lost by chance. */
const manyPackets = 10;
/** A silence counts once it has lasted this long, which leaves the time to replace a worker that has lost all of its clients. */
const timeoutMs = 1000;

/**
 * Uplink judges whether the way up is lost. A page sees no feedback, so the worker warns it when nothing
 * arrives. The worker cannot know whether anything was sent.
 */
export class Uplink {
  /** The first warning of the present silence: when it came, and how many packets had been sent by then. */
  #first: { at: number; sent: number } | undefined;
  #askedAt = Number.NEGATIVE_INFINITY;

  /** Takes a route's `unheardMs`. A probe's answer shows that the way up by the gateway works. */
  warned(
    unheardMs: number,
    probed: boolean,
    sent: number,
    now: number,
  ): "ask for a probe" | "lost" | undefined {
    const first = this.#first;
    if (!first || now - first.at > unheardMs) {
      [this.#first, this.#askedAt] = [{ at: now, sent }, Number.NEGATIVE_INFINITY];
      return undefined;
    }
    if (unheardMs < timeoutMs || sent - first.sent < manyPackets) return undefined;
    if (probed) return now - this.#askedAt < probeLimitMs ? "lost" : undefined;
    this.#askedAt = now;
    return "ask for a probe";
  }
}

export function readPacketsSent(stats: ReadonlyMap<string, unknown>): number {
  const streams = ([...stats.values()] as RTCOutboundRtpStreamStats[]).filter(
    ({ type }) => type === "outbound-rtp",
  );
  return streams.reduce((sum, { packetsSent = 0 }) => sum + packetsSent, 0);
}
