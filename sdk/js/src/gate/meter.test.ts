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

function lateVideo() {
  const made = setUp();
  for (const stream of ["audio", 3] as const) made.meter.frame(stream, 1000);
  made.meter.epoch(2n, 1050);
  made.meter.frame("audio", 1139);
  made.meter.epoch(2n, 5000);
  return made;
}

test("waits for a stream that takes seconds to come back", () => {
  const { gaps, meter } = lateVideo();
  meter.frame(3, 6700);
  expect(gaps).toEqual([{ epoch: 2n, audioMs: 139, videoMs: 5700 }]);
});

test("counts a picture that never comes back as frozen", () => {
  const { gaps, meter } = lateVideo();
  meter.epoch(2n, 31_100);
  expect(gaps).toEqual([{ epoch: 2n, audioMs: 139, videoMs: 30_100 }]);
});

test("leaves out a stream that stopped for a reason of its own", () => {
  const { gaps, meter } = lateVideo();
  meter.stopped(3, 5000);
  meter.frame(3, 5020);
  meter.frame("audio", 5020);
  meter.epoch(3n, 5050);
  meter.frame("audio", 5100);
  expect(gaps).toEqual([
    { epoch: 2n, audioMs: 139 },
    { epoch: 3n, audioMs: 80 },
  ]);
});

test("two handoffs with no frame between are one gap", () => {
  const { gaps, meter } = setUp();
  meter.frame("audio", 1000);
  meter.epoch(2n, 1050);
  meter.epoch(3n, 1400);
  meter.frame("audio", 1500);
  expect(gaps).toEqual([{ epoch: 3n, audioMs: 500 }]);
});

test("a talker's pause is not charged to a drain", () => {
  const gaps: unknown[] = [];
  const meter = new Meter((gap) => gaps.push(gap));
  meter.epoch(1n, 0);
  meter.frame("audio", 1000);
  meter.drained = 2n;
  meter.epoch(2n, 1010);
  meter.frame("audio", 5000);
  expect(gaps).toEqual([]);
});

test("a talker who had gone quiet before a crash is not waited for", () => {
  const { gaps, meter } = setUp();
  meter.hushed = true;
  meter.frame("audio", 1000);
  meter.epoch(2n, 1300);
  meter.frame("audio", 7000);
  expect(gaps).toEqual([]);
});

test("a talker who stopped at the crash, and a publisher who has gone, are no gap", () => {
  const { gaps, meter } = setUp();
  for (const stream of ["audio", 3] as const) meter.frame(stream, 1000);
  meter.epoch(2n, 1300);
  meter.excuse("audio");
  meter.away = new Set([3]);
  meter.frame("audio", 7000);
  meter.epoch(2n, 40_000);
  expect(gaps).toEqual([]);
});
