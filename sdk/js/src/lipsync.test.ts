import { expect, test } from "vitest";
import { balance } from "./lipsync.js";

test("the quicker buffer follows the slower one up, and back down", () => {
  let targets = { audio: 0, video: 0 };
  /** Gives each buffer the delay that the network asks of it, and returns the delays that result. */
  const settle = (audioNeeds: number, videoNeeds: number) => {
    const delays = () => [Math.max(audioNeeds, targets.audio), Math.max(videoNeeds, targets.video)] as const;
    for (let step = 0; step < 5; step++) targets = balance(targets, ...delays());
    return delays();
  };
  expect(settle(40, 60)).toEqual([40, 60]);
  expect(settle(40, 200)).toEqual([200, 200]);
  expect(settle(40, 900)).toEqual([400, 900]);
  expect(settle(150, 30)).toEqual([150, 150]);
  expect(Math.max(...settle(40, 30))).toBe(40);
});
