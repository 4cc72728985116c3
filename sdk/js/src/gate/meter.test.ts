import { expect, test } from "vitest";
import type { Gap } from "../types.js";
import { Meter } from "./meter.js";

function setUp() {
  const gaps: Gap[] = [];
  const meter = new Meter((gap) => gaps.push(gap));
  meter.epoch(1n, 0);
  return { gaps, meter };
}

test("reports the worst of the streams that were flowing", () => {
  const { gaps, meter } = setUp();
  meter.frame(5, 0); // Long since paused.
  for (const stream of ["audio", 3, 4] as const) meter.frame(stream, 1000);
  meter.epoch(2n, 1050);
  meter.frame("audio", 1080);
  meter.frame(4, 1100);
  meter.frame(5, 1110);
  expect(gaps).toEqual([]);
  meter.frame(3, 1200);
  expect(gaps).toEqual([{ epoch: 2n, audioMs: 80, videoMs: 200 }]);
});

test("gives up on a stream that does not come back", () => {
  const { gaps, meter } = setUp();
  for (const stream of ["audio", 3] as const) meter.frame(stream, 1000);
  meter.epoch(2n, 1050);
  meter.frame("audio", 1100);
  meter.epoch(2n, 5000);
  expect(gaps).toEqual([{ epoch: 2n, audioMs: 100 }]);
});

test("two handoffs with no frame between are one gap", () => {
  const { gaps, meter } = setUp();
  meter.frame("audio", 1000);
  meter.epoch(2n, 1050);
  meter.epoch(3n, 1400);
  meter.frame("audio", 1500);
  expect(gaps).toEqual([{ epoch: 3n, audioMs: 500 }]);
});
