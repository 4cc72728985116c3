import { beatIntervalMs } from "./timing.js";
import type { Waiting } from "./types.js";

const lookEveryMs = 1000;
const unreachable: Waiting = { reason: "unreachable", message: "the server cannot be reached", forMs: 0 };

/** Vigil notices that a guest has been cut off. She has no call whose state could show that. */
export class Vigil {
  /** Set while she is cut off. */
  waiting: Waiting | undefined;
  #timer: ReturnType<typeof setInterval> | undefined;

  constructor(
    private readonly served: () => boolean,
    private readonly changed: () => void,
  ) {}

  start(): void {
    this.stop();
    let servedAt = performance.now();
    this.#timer = setInterval(() => {
      if (this.served()) servedAt = performance.now();
      this.waiting = performance.now() - servedAt >= beatIntervalMs ? unreachable : undefined;
      this.changed();
    }, lookEveryMs);
  }

  stop(): void {
    clearInterval(this.#timer);
    this.waiting = undefined;
  }
}
