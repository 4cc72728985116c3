import { expect, test } from "vitest";
import { Recent } from "./recent.js";

test("a camera is made to repeat a keyframe that it has only just made", () => {
  const recent = new Recent();
  recent.note(true, 20_000, 1000);
  recent.note(false, 40_000, 1300);
  expect([1300, 1400].map((now) => recent.rescued(false, now))).toEqual([[true], undefined]);
});

test("a screen starts afresh only if the crash may have cut a long frame", () => {
  const recent = new Recent();
  recent.note(false, 300_000, 1000);
  expect([1500, 2400].map((now) => recent.rescued(true, now))).toEqual(["sketch", "sketch"]);
  recent.note(true, 5000, 3000);
  expect(recent.rescued(true, 3010)).toBeUndefined();
});

test("only a slow keyframe that is a screen's first just after a crash gives way to a sketch", () => {
  const after = (...frames: [key: boolean, bytes: number, at: number][]) => {
    const recent = new Recent();
    recent.rescued(true, 1000);
    return frames.map((frame) => recent.note(...frame));
  };
  expect(after([true, 300_000, 1500], [true, 300_000, 2000])).toEqual([true, false]);
  expect(after([false, 300_000, 1500], [true, 300_000, 2500])).toEqual([false, false]);
  expect(after([true, 100_000, 1500])).toEqual([false]);
});

test("only the layers that have just had a keyframe need another", () => {
  const recent = new Recent();
  const layer = (width: number) => ({ synchronizationSource: 9999 - width, width });
  for (const width of [1280, 320, 640]) recent.note(true, 1000, 0, layer(width));
  recent.note(true, 1000, 1000, layer(640));
  recent.note(false, 1000, 1000, layer(1280));
  expect(recent.rescued(false, 1100)).toEqual([true, false]);
});
