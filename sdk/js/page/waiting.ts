import type { Waiting } from "../src/index.js";
import { describe, find } from "./dom.js";

let countdown: ReturnType<typeof setInterval> | undefined;

/** Says why the room is not answering, for as long as that lasts. */
export function showWaiting(waiting: Waiting | undefined): void {
  const element = find("#waiting");
  clearInterval(countdown);
  element.hidden = !waiting;
  if (!waiting) return;
  const until = performance.now() + waiting.forMs;
  const draw = () => {
    const seconds = Math.ceil((until - performance.now()) / 1000);
    element.textContent = `${describe(waiting.message)}. ${seconds > 0 ? `${seconds} s to go.` : "Waiting…"}`;
  };
  draw();
  if (waiting.forMs) countdown = setInterval(draw, 1000);
}
