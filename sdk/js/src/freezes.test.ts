import { expect, test } from "vitest";
import { Freezes } from "./freezes.js";

/** Plays ten seconds, and returns the lengths that were reported. `frameAt` numbers the frame that is shown at a time. */
function play(frameAt: (ms: number) => number, looks = (_: number) => true): number[] {
  const lengths: number[] = [];
  let now = 0;
  const freezes = new Freezes(
    () => frameAt(now),
    (all) => lengths.push(...all.map(({ lengthMs }) => lengthMs)),
  );
  freezes.watch([7], now);
  for (; now < 10_000; now += 100) if (looks(now)) freezes.look(now);
  freezes.watch([], now);
  return lengths;
}

test("only a picture that has moved and then stands still is frozen", () => {
  expect(play((ms) => ms)).toEqual([]);
  expect(play((ms) => Math.max(ms, 5000))).toEqual([]);
  expect(play((ms) => (ms > 2000 && ms < 3500 ? 2000 : ms))).toEqual([1500]);
  expect(play((ms) => Math.min(ms, 6000))).toEqual([4000]);
  // A mute is heard of a little after the last frame.
  expect(play((ms) => Math.min(ms, 9500))).toEqual([]);
});

test("a busy page is no freeze, and a slow camera soon is none", () => {
  expect(
    play(
      (ms) => ms,
      (ms) => ms < 2000 || ms > 5000,
    ),
  ).toEqual([]);
  expect(play((ms) => Math.floor(ms / 500)).length).toBeLessThan(4);
});
