import { expect, test } from "vitest";
import { TrackFilter } from "./filter.js";

test("a slot changes only to the track that is expected there", () => {
  const filter = new TrackFilter();
  expect([filter.judge(1, 100, 1), filter.since]).toEqual(["pass", undefined]);
  // The old track plays on until the new one comes, and then its stragglers stay out.
  expect([1, 2, 1].map((track, at) => filter.judge(track, 200 + at, 2))).toEqual(["pass", "pass", "drop"]);
  expect([filter.carrying, filter.since]).toEqual([2, 201]);
});

test("a track whose first frames were dropped is incomplete when it is wanted after all", () => {
  const filter = new TrackFilter();
  expect([0, 3, 3].map((expected) => filter.judge(3, 0, expected))).toEqual(["drop", "incomplete", "pass"]);
});
