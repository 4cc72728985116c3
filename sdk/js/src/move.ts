import type { ErrorCode, LanternError } from "./errors.js";
import { beatIntervalMs } from "./timing.js";

const refusals: readonly ErrorCode[] = ["forbidden", "limit", "invalid"];

/** Move is the last time that the participant was sent to another room. Every later join shows its pass. */
export class Move {
  /** The other room has refused her, so she joins the meeting that she came from. */
  turnBack = false;
  /** She is in one room or the other. */
  arrived = false;
  readonly #began = performance.now();

  constructor(readonly pass: Uint8Array) {}

  /** Whether a join that has met this refusal should turn back. */
  refusedBy({ code }: LanternError): boolean {
    const staysFull = code === "full" && performance.now() - this.#began > beatIntervalMs;
    return !this.arrived && !this.turnBack && (refusals.includes(code) || staysFull);
  }

  /** Turns back if a refusal calls for that, and returns whether it did. */
  turnsBackAt(refusal: LanternError): boolean {
    const refused = this.refusedBy(refusal);
    this.turnBack ||= refused;
    return refused;
  }
}
