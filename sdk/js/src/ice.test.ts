import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { RouteSchema } from "./gen/signalpb/signal_pb.js";
import { Checklist, controlledUfrag } from "./ice.js";
import type { RemoteIce } from "./sdp.js";

const offer = "a=ice-ufrag:abcd\r\na=ice-pwd:0123456789+/abcdefghijKL\r\n";
const route = (owner: number, standby = 0, second = 0) =>
  create(RouteSchema, {
    iceUfrag: "worker",
    icePassword: "secret",
    addresses: [`192.0.2.1:${owner}`],
    standby: BigInt(standby),
    standbyAddresses: standby ? [`192.0.2.1:${standby}`] : [],
    secondStandby: BigInt(second),
    secondStandbyAddresses: second ? [`192.0.2.1:${second}`] : [],
  });

function priority({ candidates }: RemoteIce, port: number): number {
  return Number(candidates.find((line) => line.endsWith(` ${port} typ host`))?.split(" ")[3]);
}

// internal/media/ice has the same values.
test("the ufrag's suffix is as the protocol says", async () => {
  expect(await controlledUfrag(route(1), offer, 4097)).toBe("workerBABl6e4SD42XOWPhVm+/0mi1Bd1u7");
  const confirms = { ssrcs: [1, 2], transportSequence: 70_000, takesSequence: true };
  expect(await controlledUfrag(route(1), offer, 4097, { confirms })).toBe(
    "workerBABl6e4SD42XOWPhVm+/0mi1Bd1xwFsahE1budU",
  );
  // A worker of commit 614bbe3f reads only this form.
  expect(
    await controlledUfrag(route(1), offer, 4097, { confirms: { ...confirms, takesSequence: false } }),
  ).toBe("workerBABl6e4SD42XOWPhVm+/0mi1Bd1xwFsaj");
});

test("each worker outranks all before it, and a former standby none", async () => {
  const list = new Checklist();
  const owner = priority(await list.restart(route(1, 2), offer), 1);
  expect(list.lacksStandby(route(1, 2))).toBe(true);
  await list.amend(route(1, 2), offer);
  expect([list.lacksStandby(route(1, 2)), list.lacksStandby(route(1))]).toEqual([false, false]);
  expect(list.lacksStandby({ ...route(1, 2), standby: 9n })).toBe(true);

  const replaced = await list.amend(route(1, 3), offer);
  const standby = priority(replaced, 3);
  expect(priority(replaced, 2)).toBeLessThan(owner);
  expect(standby).toBeGreaterThan(owner);
  expect([list.wayBy(owner), list.wayBy(standby)].map((way) => way === "direct")).toEqual([true, false]);

  expect([list.promotes(route(2)), list.promotes(route(3))]).toEqual([false, true]);
  expect([list.wayBy(owner), list.wayBy(standby)].map((way) => way === "direct")).toEqual([false, true]);
  expect(priority(await list.restart(route(1), offer), 1)).toBeGreaterThan(standby);
});

test("the second standby outranks the first, and keeps its pair when that takes over", async () => {
  const list = new Checklist();
  await list.restart(route(1, 2, 3), offer);
  const both = await list.amend(route(1, 2, 3), offer);
  expect(priority(both, 3)).toBeGreaterThan(priority(both, 2));
  expect(list.promotes(route(2))).toBe(true);
  expect([list.hasStandby(route(2, 3)), list.lacksStandby(route(2, 3))]).toEqual([true, false]);

  const refilled = await list.amend(route(2, 3, 4), offer);
  expect(refilled.candidates).toHaveLength(1);
  expect(priority(refilled, 4)).toBeGreaterThan(priority(both, 3));
});

test("a standby that gives way to a move's destination is listed above that", async () => {
  const list = new Checklist();
  await list.restart(route(1, 2, 3), offer);
  await list.amend(route(1, 2, 3), offer);
  expect([list.hasStandby(route(1, 4, 2)), list.lacksStandby(route(1, 4, 2))]).toEqual([true, true]);
  const bound = await list.amend(route(1, 4, 2), offer);
  expect(priority(bound, 2)).toBeGreaterThan(priority(bound, 4));
  expect(list.promotes(route(2))).toBe(true);
  expect(list.wayBy(priority(bound, 2))).toBe("direct");
});

test("Firefox checks the standby first, from every one of its addresses", async () => {
  const ice = await new Checklist().restart(route(1, 2), `o=mozilla\r\n${offer}`, true);
  const turnOverTcp = 8_200_191;
  expect(ice.candidates[0]).toContain(" 2 typ host");
  expect(priority(ice, 2)).toBeLessThan(turnOverTcp);
});

// Bug 4130.
test("either standby can be a way to the owner", async () => {
  const [list, named] = [new Checklist(), route(1, 2, 3)];
  expect((await list.detour(named, offer)).candidates).toHaveLength(2);
  const both = await list.detour(named, offer, true);
  expect([1, 2, 3].map((port) => list.wayBy(priority(both, port)))).toEqual(["direct", "detour", "detour"]);
  expect(list.promotes(route(3))).toBe(true);
  expect(list.lacksStandby(route(3, 2))).toBe(true);
});
