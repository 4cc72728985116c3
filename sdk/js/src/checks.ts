/** How ICE checks of the present route fare. A round trip of 0 is not known. */
export interface Checks {
  readonly roundTripMs: number;
  readonly unanswered: boolean;
}

// A round trip is reported again once it has changed by a fifth, and by this much.
const roundTripStepMs = 20;

/**
 * CheckReporter tells the worker how the browser's ICE checks fare, when that has changed. The worker cannot
 * measure the round trip of a client that receives nothing, or see that nothing reaches it.
 */
export class CheckReporter {
  #told: Checks = { roundTripMs: 0, unanswered: false };

  constructor(private readonly tell: (checks: Checks) => void) {}

  /** A new owner or a new connection has been told nothing. */
  reset(): void {
    this.#told = { roundTripMs: 0, unanswered: false };
  }

  note(checks: Checks): void {
    const [told, { roundTripMs }] = [this.#told.roundTripMs, checks];
    const changed =
      Math.abs(roundTripMs - told) > Math.max(told / 5, roundTripStepMs) || !told !== !roundTripMs;
    if (!changed && checks.unanswered === this.#told.unanswered) return;
    this.#told = checks;
    this.tell(checks);
  }
}
