import { expect, test } from "vitest";
import { Reach } from "./reach.js";

test("only an unanswered check counts as losing the worker", () => {
  const reach = new Reach();
  const timeline = [
    [0, 10, 1, false],
    [9000, 10, 1, false], // A quiet room.
    [9100, 10, 2, false],
    [9600, 10, 2, false],
    [9700, 10, 3, true],
    [9800, 11, 3, false],
  ] as const;
  for (const [now, heard, checksSent, lost] of timeline) {
    expect(reach.lost({ heard, checksSent }, now), `at ${now}`).toBe(lost);
  }
});
