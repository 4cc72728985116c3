import { expect, test, vi } from "vitest";
import { CheckReporter } from "./checks.js";

test("a leap of the round trip is reported only if it lasts", () => {
  vi.useFakeTimers();
  const session = { send: vi.fn(), reportAtBeat: vi.fn() };
  const reporter = new CheckReporter(session);
  const notes = [20, 900, 900, 900, 900, 900].map((roundTripMs) => {
    reporter.note({ roundTripMs, unanswered: false });
    vi.advanceTimersByTime(2000);
    return session.reportAtBeat.mock.calls.length;
  });
  expect(notes).toEqual([1, 1, 1, 1, 1, 2]);
});
