/** Told once whether a frame or a control message may go on to the application. */
export type Verdict = (passed: boolean) => void;

/** What an `Attached` says became of the last owner. */
export type Handoff = "crash" | "drain";

// A drain's old packets may be overtaken by its new control messages, which take another path.
const controlHoldMs = 60;
// New frames share the old ones' path until the ICE restart, which waits for this gate. They only
// have to wait out ordinary reordering, and a longer hold would starve the audio decoder.
const frameHoldMs = 20;

/** Gate keeps one mark for media and control: the highest epoch let through. Nothing older follows. */
export class Gate {
  mark = 0n;
  /** When `tick` must next be called. */
  deadline = Number.POSITIVE_INFINITY;
  #held: { epoch: bigint; verdict: Verdict }[] = [];

  /** Epoch 0 is the gateway's own, and only keeps its place in line. `abrupt` marks a crash handoff. */
  control(epoch: bigint, abrupt: boolean, now: number, verdict: Verdict): void {
    if (epoch === 0n && this.#held.length) this.#held.push({ epoch, verdict });
    else this.#offer(epoch, abrupt ? 0 : controlHoldMs, now, verdict);
  }

  /** A frame carries only the low 32 bits of its epoch. `abrupt` marks one that shows a crash. */
  frame(low: number, now: number, verdict: Verdict, abrupt = false): void {
    const epoch = this.mark + BigInt.asIntN(32, BigInt(low) - this.mark);
    if (epoch <= 0n) verdict(false);
    else this.#offer(epoch, abrupt ? 0 : frameHoldMs, now, verdict);
  }

  tick(now: number): void {
    if (now < this.deadline) return;
    const held = this.#held;
    this.#held = [];
    this.deadline = Number.POSITIVE_INFINITY;
    for (const { epoch, verdict } of held) this.#judge(epoch, verdict);
  }

  #offer(epoch: bigint, holdMs: number, now: number, verdict: Verdict): void {
    if (epoch <= this.mark) {
      this.#judge(epoch, verdict);
      return;
    }
    this.#held.push({ epoch, verdict });
    this.deadline = Math.min(this.deadline, now + holdMs);
    this.tick(now);
  }

  #judge(epoch: bigint, verdict: Verdict): void {
    if (epoch > this.mark) this.mark = epoch;
    verdict(epoch === 0n || epoch === this.mark);
  }
}
