import { expect, test } from "vitest";
import { Pictures, Voices } from "./resumed.js";

const [tagged, resumed] = [2 ** 30, 2 ** 31];

test("resumed video passes once, and only under the numbers of the last keyframe", () => {
  const pictures = new Pictures();
  expect(pictures.judge(7, resumed + tagged + 1, 0, false)).toBe("stranger");
  pictures.judge(7, tagged + 1, 1000, true);
  pictures.judge(7, tagged + 2, 4000, true);
  pictures.judge(7, 0, 10_000, false);
  const judge = (track: number, tag: number, timestamp: number, key = false) =>
    pictures.judge(track, resumed + tagged + tag, timestamp, key);
  expect([judge(7, 1, 13_000), judge(7, 1, 13_000, true), judge(8, 2, 13_000)]).toEqual(
    Array(3).fill("stranger"),
  );
  expect([judge(7, 2, 4000, true), judge(7, 2, 10_000)]).toEqual(["repeat", "repeat"]);
  expect([judge(7, 2, 7000), judge(7, 2, 13_000)]).toEqual(["pass", "pass"]);
});

test("resumed sound is heard once, though it changes its slot and its timestamps", () => {
  const voices = new Voices();
  const wrap = 2 ** 32;
  const heard = (slot: number, epoch: number, offset: number, frames: number[]) =>
    frames.filter((frame) =>
      voices.hears(
        slot,
        epoch,
        7,
        (epoch > 1 ? resumed : 0) + tagged + offset,
        (wrap + (frame - 3) * 960 + offset) % wrap,
      ),
    );
  expect(heard(0, 1, 100, [1, 3, 2])).toEqual([1, 3, 2]);
  expect(heard(1, 2, 5000, [6, 2, 3, 4, 5])).toEqual([6, 4, 5]);
  // These are stamped two frames earlier than before, so two of them would take the slot back.
  expect(heard(1, 3, 5000 - 1920, [5, 6, 7, 8, 9])).toEqual([9]);
});
