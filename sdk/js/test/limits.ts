import { expect } from "vitest";

/**
 * Expects what holds only on a machine that keeps time, and lets the test go on if it does not. The queue of tests
 * lists such a miss as not judged if its controls show that a core stood still. It is never for a promise of safety.
 */
export function expectIfQuiet<T>(actual: T, what: string) {
  return expect.soft(actual, `on a quiet machine: ${what}`);
}

/** Holds a wait to a limit. One that never ends fails on any machine. */
export function expectWithin(limitMs: number, tookMs: number | undefined, what = "the wait") {
  expect(tookMs, what).toBeLessThan(Number.POSITIVE_INFINITY);
  expectIfQuiet(tookMs, what).toBeLessThan(limitMs);
}
