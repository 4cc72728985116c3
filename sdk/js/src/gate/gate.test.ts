import { expect, test } from "vitest";
import { Gate } from "./gate.js";

function setUp(epoch: bigint) {
  const gate = new Gate();
  const log: string[] = [];
  const as = (name: string) => (passed: boolean) => log.push(passed ? name : `dropped ${name}`);
  gate.control(epoch, true, 0, () => {});
  return { gate, log, as };
}

test("control and media share one mark", () => {
  const { gate, log, as } = setUp(5n);
  gate.control(6n, true, 0, as("crash"));
  gate.frame(5, 0, as("zombie's frame"));
  gate.frame(7, 0, as("frame"));
  gate.tick(1000);
  gate.control(6n, false, 1000, as("old feed"));
  gate.control(0n, false, 1000, as("gateway's own"));
  expect(log).toEqual(["crash", "dropped zombie's frame", "frame", "dropped old feed", "gateway's own"]);
});

test("a drain's new epoch waits for the old one's stragglers", () => {
  const { gate, log, as } = setUp(5n);
  gate.control(6n, false, 0, as("attached"));
  gate.control(0n, false, 1, as("closed"));
  expect(gate.deadline).toBe(60);
  gate.frame(6, 10, as("new"));
  gate.frame(5, 29, as("straggler"));
  gate.tick(29);
  expect(log).toEqual(["straggler"]);
  gate.tick(30);
  gate.frame(5, 31, as("too late"));
  expect(log).toEqual(["straggler", "attached", "closed", "new", "dropped too late"]);
});

test("a crash during the hold ends it", () => {
  const { gate, log, as } = setUp(5n);
  gate.frame(6, 0, as("six"));
  gate.control(7n, true, 1, as("seven"));
  expect([log, gate.mark, gate.deadline]).toEqual([["six", "seven"], 7n, Number.POSITIVE_INFINITY]);
});

test("frames are compared across a wrap of the low 32 bits", () => {
  const { gate, log, as } = setUp((3n << 32n) - 1n);
  gate.frame(0, 0, as("next"));
  gate.tick(1000);
  gate.frame(2 ** 32 - 1, 1000, as("previous"));
  expect([log, gate.mark]).toEqual([["next", "dropped previous"], 3n << 32n]);
});
