import { timestampDate } from "@bufbuild/protobuf/wkt";
import { LanternError } from "./errors.js";
import { Freezes, lookIntervalMs } from "./freezes.js";
import type { Summary as WireSummary, Traffic as WireTraffic } from "./gen/signalpb/summary_pb.js";
import type { Session } from "./session.js";

/** One's own link, the link or device of the camera's sender, a move of the room, or a worker that stalled or was overloaded. */
export type FreezeCause = "link" | "sender" | "handoff" | "server" | "unknown";

export interface Traffic {
  readonly packets: number;
  /** The share of them that was lost, from 0 to 1, before any repair. */
  readonly loss: number;
}

/** How one's own session has gone, under all the workers that served it. What is not known is undefined. */
export interface Summary {
  readonly seconds: number;
  /** For how much of that time the figures are missing, as when they were lost with a crashed worker. */
  readonly unmeasuredSeconds: number;
  /** Such as "relay/tls". */
  readonly paths: readonly string[];
  readonly relayed: boolean;
  /** How often the media connection was replaced. */
  readonly reconnects: number;
  readonly uplink: Traffic | undefined;
  readonly downlink: Traffic | undefined;
  /** Of media and its reports, as the app is told for billing. */
  readonly bytes: { readonly uplink: number; readonly downlink: number } | undefined;
  readonly roundTripMs?: number | undefined;
  readonly longestRoundTripMs?: number | undefined;
  readonly fairSeconds: number;
  readonly poorSeconds: number;
  readonly awaySeconds: number;
  readonly drains: number;
  readonly crashes: number;
  readonly longestHandoffGapMs?: number | undefined;
  /** The times that a camera stood still here. One is listed about 3 s after its end. */
  readonly freezes: {
    /** The cause with the most time is first. */
    readonly byCause: readonly { cause: FreezeCause; count: number; totalMs: number }[];
    /** The five longest. `sender` is an identity, or empty for any other cause. */
    readonly longest: readonly { began: Date; lengthMs: number; cause: FreezeCause; sender: string }[];
  };
}

function summaryOf(wire: WireSummary): Summary {
  const {
    $typeName,
    $unknown,
    participant,
    identity,
    joined,
    vanished,
    uplink,
    downlink,
    freezes,
    usage,
    brief,
    ...plain
  } = wire;
  const traffic = (from?: WireTraffic) => from && { packets: from.packets, loss: from.loss };
  const byCause = (freezes?.byCause ?? []).map(({ cause, count, totalMs }) => ({
    cause: cause as FreezeCause,
    count,
    totalMs,
  }));
  const longest = (freezes?.longest ?? []).flatMap(({ began, lengthMs, cause, sender }) =>
    began ? { began: timestampDate(began), lengthMs, cause: cause as FreezeCause, sender } : [],
  );
  const bytes = usage && { uplink: Number(usage.uplinkBytes), downlink: Number(usage.downlinkBytes) };
  return {
    ...plain,
    bytes,
    uplink: traffic(uplink),
    downlink: traffic(downlink),
    freezes: { byCause, longest },
  };
}

const answerTimeoutMs = 10_000;

/** Summarizer is one session's part in its summary: it reports freezes to the room's owner, and asks that for the whole. */
export class Summarizer {
  readonly freezes: Freezes;
  readonly #timer = setInterval(() => this.freezes.look(performance.now()), lookIntervalMs);
  readonly #askers = new Set<{ resolve(summary: Summary): void; reject(error: LanternError): void }>();

  constructor(
    private readonly session: Session,
    /** Tells whether an owner serves the connection to the gateway. */
    private readonly served: () => boolean,
    lastFrame: (track: number) => number | undefined,
  ) {
    this.freezes = new Freezes(
      lastFrame,
      (freezes) => served() && session.send({ case: "report", value: { freezes } }),
    );
  }

  attached(): void {
    this.freezes.attached(performance.now());
    this.ask();
  }

  get(): Promise<Summary> {
    return new Promise((resolve, reject) => {
      const asker = { resolve, reject };
      const why = "no summary came: the room's worker is out of reach, or of an older version";
      setTimeout(
        () => this.#askers.delete(asker) && reject(new LanternError("unavailable", why)),
        answerTimeoutMs,
      );
      this.#askers.add(asker);
      this.ask();
    });
  }

  answer(summary: WireSummary): void {
    for (const { resolve } of this.#askers) resolve(summaryOf(summary));
    this.#askers.clear();
  }

  close(): void {
    clearInterval(this.#timer);
    for (const { reject } of this.#askers) reject(new LanternError("gone", "the stay is over"));
    this.#askers.clear();
  }

  /** Sends the question if anybody waits for the answer. It is called again when a silent gateway is heard. */
  ask(): void {
    if (this.#askers.size && this.served())
      this.session.send({ case: "report", value: { wantsSummary: true } });
  }
}
