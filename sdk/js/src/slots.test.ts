import { expect, test } from "vitest";
import { assignSlots, empty } from "./slots.js";

const at = (track: number, layer = 0) => ({ track, layer });
const wanting = (...choices: ReturnType<typeof at>[]) => new Map(choices.map((c) => [c.track, c.layer]));

test("a track keeps its slot, and a new one takes a freed slot", () => {
  expect(assignSlots([at(1), at(2), at(3)], wanting(at(9), at(2, 1)))).toEqual([at(9), at(2, 1), empty]);
});

test("a track that finds no slot displaces nobody", () => {
  expect(assignSlots([at(1), empty], wanting(at(8), at(9), at(1)))).toEqual([at(1), at(8)]);
});
