import { splitAddress } from "./sdp.js";
import { idleIntervalMs, lostAfterMs, probeMarginMs, silenceMs } from "./timing.js";

/** The network may lose this many in a row. */
const fewPackets = 3;

export interface Traffic {
  /** Bytes and STUN responses that came from the worker. Only a rise matters. */
  readonly heard: number;
  readonly checksSent: number;
  /** The worker acknowledges these at once. */
  readonly videoPacketsSent: number;
  /** The browser itself says that its checks fail. Firefox does not count them. */
  readonly down: boolean;
  /** The checks that have come from other workers. Firefox does not count them either. */
  readonly standbyChecks?: number;
}

/**
 * Reach judges whether the worker has stopped answering. Silence alone proves nothing, as the room
 * may be quiet: video or a STUN check must have gone unanswered, and a page cannot choose when a check is sent.
 * A probe is quicker evidence, since the worker has then said by way of the gateway that it runs, and has sent something.
 */
export class Reach {
  /** When anything was last found to have come from the worker. */
  heardAt = 0;
  /** A standby has checked the browser since the worker fell silent. Each does so after a takeover, which may have passed this browser by. */
  heardOnlyStandby = false;
  #standbyChecks = 0;
  #last: Traffic | undefined;
  #askedAt: number | undefined;
  /** When the packets of the probe that was asked for could first come, and by when they should have. */
  #probe: { earliest: number; due: number } | undefined;

  /** The browser shows a standby's checks, which are a page's only sign of a takeover that has passed it by. */
  get seesStandbys(): boolean {
    return this.#standbyChecks > 0;
  }

  /** Tells whether one of the worker's regular reports is missing. Somebody who only talks is sent nothing else. */
  needsProbe(now: number): boolean {
    // Statistics that show nothing of the worker would not show a probe either.
    const counted = (this.#last?.heard ?? 0) > 0;
    return counted && !this.#probe && now - this.heardAt >= idleIntervalMs;
  }

  /** Takes the traffic up to a request for a probe. */
  probing(traffic: Traffic, roundTripMs: number, now: number): void {
    this.lost(traffic, now);
    this.#probe = { earliest: now + roundTripMs, due: Number.POSITIVE_INFINITY };
  }

  /** Takes the worker's word that it has sent a probe, and returns how soon `lost` can judge that. */
  probed(now: number): number | undefined {
    if (!this.#probe || this.#probe.due <= now) return undefined;
    this.#probe.due = Math.max(now, this.#probe.earliest) + probeMarginMs;
    return this.#probe.due - now;
  }

  /** `lagSince` says how late pongs have been. A queue on the page's own network holds up those as well, and no other worker would cure it. */
  lost(traffic: Traffic, now: number, lagSince: (at: number) => number = () => 0): boolean {
    const [last, { standbyChecks = 0 }] = [this.#last, traffic];
    // The counts fall when a restart replaces a pair.
    if (traffic.heard !== last?.heard) this.#last = traffic;
    if (!last || traffic.heard > last.heard) {
      [this.heardAt, this.#askedAt, this.#probe] = [now, undefined, undefined];
      this.heardOnlyStandby = false;
    } else {
      this.heardOnlyStandby ||= standbyChecks > this.#standbyChecks && now - this.heardAt >= silenceMs;
      const filming = traffic.videoPacketsSent > last.videoPacketsSent + fewPackets;
      const asked = traffic.down || filming || traffic.checksSent > last.checksSent;
      this.#askedAt = asked ? (this.#askedAt ?? now) : undefined;
    }
    this.#standbyChecks = standbyChecks;
    if (this.#probe && now >= this.#probe.due) return true;
    if (this.#askedAt === undefined || now - this.#askedAt < silenceMs) return false;
    return now - this.#askedAt >= Math.max(lostAfterMs, lagSince(this.#askedAt) + silenceMs);
  }
}

/**
 * Counts only the way to the present owner. Chromium goes on checking earlier owners and its other
 * interfaces, and nobody answers those.
 */
export function readTraffic(
  stats: ReadonlyMap<string, unknown>,
  addresses: string[],
  down: boolean,
): Traffic {
  const all = [...stats.values()] as (RTCIceCandidatePairStats & RTCTransportStats)[];
  const pairs = all.filter(({ type, remoteCandidateId }) => {
    if (type !== "candidate-pair") return false;
    const remote = stats.get(remoteCandidateId) as { address?: string; port?: number } | undefined;
    // Some browsers keep addresses out of their statistics.
    return addresses
      .map(splitAddress)
      .some(({ host, port }) => host === (remote?.address ?? host) && +port === (remote?.port ?? +port));
  });
  const selected = pairs.filter(({ id }) => all.some((each) => each.selectedCandidatePairId === id));
  let [heard, checksSent] = [0, 0];
  for (const pair of selected.length ? selected : pairs) {
    heard += (pair.bytesReceived ?? 0) + (pair.responsesReceived ?? 0);
    checksSent += pair.requestsSent ?? 0;
  }
  const videoPacketsSent = ([...stats.values()] as RTCOutboundRtpStreamStats[])
    .filter(({ type, kind }) => type === "outbound-rtp" && kind === "video" && pairs.length)
    .reduce((sum, { packetsSent = 0 }) => sum + packetsSent, 0);
  const standbyChecks = all
    .filter((each) => each.type === "candidate-pair" && !pairs.includes(each))
    .reduce((sum, { requestsReceived = 0 }) => sum + requestsReceived, 0);
  return { heard, checksSent, videoPacketsSent, down, standbyChecks };
}

function selectedPair(stats: ReadonlyMap<string, unknown>): RTCIceCandidatePairStats | undefined {
  const all = [...stats.values()] as (RTCIceCandidatePairStats &
    RTCTransportStats & { selected?: boolean })[];
  return all.find(
    ({ id, selected }) => selected || (id && all.some((each) => each.selectedCandidatePairId === id)),
  );
}

/** The round trip in whole milliseconds, or 0 if the browser does not tell it. */
export function readRoundTrip(stats: ReadonlyMap<string, unknown>): number {
  const { currentRoundTripTime: seconds, responsesReceived } = selectedPair(stats) ?? {};
  return seconds === undefined || responsesReceived === 0 ? 0 : Math.max(Math.round(seconds * 1000), 1);
}

/** Names the way that media takes, such as "relay/tls", which the worker cannot see for itself. */
export function readPath(stats: ReadonlyMap<string, unknown>): string | undefined {
  const pair = selectedPair(stats);
  const local = stats.get(pair?.localCandidateId ?? "") as Record<string, string> | undefined;
  if (!local) return undefined;
  return local.relayProtocol ? `relay/${local.relayProtocol}` : `${local.candidateType}/${local.protocol}`;
}
