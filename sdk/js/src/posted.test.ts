import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { RouteSchema } from "./gen/signalpb/signal_pb.js";
import { LeftSsrcs, laterSequence } from "./posted.js";

const route = (...ssrcs: number[]) => create(RouteSchema, { ssrcs });

test("a successor's route does not take the sequence back", () => {
  expect([
    laterSequence(9000, 0),
    laterSequence(9000, 5000),
    laterSequence(0, 2 ** 31),
    laterSequence(2 ** 32 - 1, 5),
  ]).toEqual([9000, 9000, 2 ** 31, 5]);
});

test("only the last change is undone, and only once every talker slot has had one", () => {
  const left = new LeftSsrcs();
  const stepBack = (...ssrcs: number[]) => {
    left.note(route(...ssrcs));
    return left.stepBack(route(...ssrcs))?.ssrcs;
  };
  expect([stepBack(2, 4, 6, 8), stepBack(10, 4, 12, 14)]).toEqual([undefined, undefined]);
  expect(stepBack(10, 16, 12, 14)).toEqual([10, 4, 12, 14]);
  expect(stepBack(10, 4, 12, 14)).toBeUndefined();
  expect(stepBack(18, 16, 12, 14)).toEqual([10, 16, 12, 14]);
});

test("the SSRC on which a successor was heard is used again", () => {
  const left = new LeftSsrcs();
  left.note(route(2, 4, 6));
  left.note(route(10, 12, 14));
  const fresh = { ...route(20, 22, 24), confirm: true };
  left.note(fresh, left.stepBack(route(10, 12, 14)));
  expect(left.stepBack(fresh)?.ssrcs).toEqual([20, 22, 6]);
});
