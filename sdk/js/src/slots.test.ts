import { expect, test } from "vitest";
import { assignSlots, type Candidate, chooseTracks, empty } from "./slots.js";

const at = (track: number, layer = 0) => ({ track, layer });
const wanting = (...choices: ReturnType<typeof at>[]) => new Map(choices.map((c) => [c.track, c.layer]));

test("a track keeps its slot, and a new one takes a freed slot", () => {
  expect(assignSlots([at(1), at(2), at(3)], wanting(at(9), at(2, 1)))).toEqual([at(9), at(2, 1), empty]);
});

test("a track that finds no slot displaces nobody", () => {
  expect(assignSlots([at(1), empty], wanting(at(8), at(9), at(1)))).toEqual([at(1), at(8)]);
});

const camera = (track: number, rest: Partial<Candidate> = {}): Candidate => ({
  track,
  layer: 0,
  screen: false,
  muted: false,
  transparent: false,
  ...rest,
});

test.each([
  ["a muted camera gives way", [camera(1, { muted: true }), camera(2), camera(3)], [2, 3], []],
  ["a muted camera keeps a spare slot", [camera(1, { muted: true }), camera(2)], [2, 1], []],
  ["a screen displaces the last camera", [camera(1), camera(2), camera(3, { screen: true })], [3, 1], [2]],
  [
    "a muted screen displaces nobody",
    [camera(1), camera(2), camera(3, { screen: true, muted: true })],
    [1, 2],
    [],
  ],
  ["a hidden element gives way", [camera(1, { transparent: true }), camera(2), camera(3)], [2, 3], [1]],
  ["an equal displaces nobody", [camera(3), camera(1), camera(2), camera(1)], [1, 2], [3]],
])("%s", (_, candidates, shown, waiting) => {
  const { chosen, leftOut } = chooseTracks([at(1), at(2)], candidates);
  expect([[...chosen.keys()], leftOut]).toEqual([shown, waiting]);
});
