import type { Session } from "./session.js";
import { leapLastsMs, stallMs } from "./timing.js";

/** How ICE checks of the present route fare. A round trip of 0 is not known. */
export interface Checks {
  readonly roundTripMs: number;
  readonly unanswered: boolean;
}

// A round trip is reported again once it has changed by a fifth, and by this much.
const roundTripStepMs = 20;

/**
 * CheckReporter tells the worker how the browser's ICE checks fare, when that has changed. The worker cannot
 * measure the round trip of a client that receives nothing, or see that nothing reaches it. A new round trip
 * waits for the next ping, so that an idle client sends no more messages for it.
 */
export class CheckReporter {
  #told: Checks = { roundTripMs: 0, unanswered: false };
  #leaptAt: number | undefined;

  constructor(private readonly session: Pick<Session, "send" | "reportAtBeat">) {}

  /** A new owner or a new connection has been told nothing. */
  reset(): void {
    this.#told = { roundTripMs: 0, unanswered: false };
    this.session.reportAtBeat(undefined);
  }

  /** Reports at once, with the name of the path if that is to be reported too. */
  tell(checks: Checks, path?: string): void {
    this.#told = checks;
    this.session.reportAtBeat(undefined);
    this.session.send({ case: "report", value: { checks, path } });
  }

  note(checks: Checks): void {
    const [told, { roundTripMs }] = [this.#told.roundTripMs, checks];
    const changed =
      Math.abs(roundTripMs - told) > Math.max(told / 5, roundTripStepMs) || !told !== !roundTripMs;
    // In a jam everybody would report a leap, and each report has the whole room told of a poor connection.
    const leapt = told > 0 && roundTripMs > told + stallMs;
    this.#leaptAt = leapt ? (this.#leaptAt ?? performance.now()) : undefined;
    const fleeting = this.#leaptAt !== undefined && performance.now() - this.#leaptAt < leapLastsMs;
    if (checks.unanswered !== this.#told.unanswered) this.tell(checks);
    else if (changed && !fleeting) {
      this.#told = checks;
      this.session.reportAtBeat(checks);
    }
  }
}
