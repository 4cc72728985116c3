import { create } from "@bufbuild/protobuf";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { knownBug } from "../test/knownbug.js";
import { RouteSchema } from "./gen/signalpb/signal_pb.js";
import { type Steered, Steering } from "./steering.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

const routeWith = (first: number, second: number) =>
  create(RouteSchema, {
    nominates: true,
    addresses: ["192.0.2.1:1"],
    standby: BigInt(first),
    standbyAddresses: [`192.0.2.1:${first}`],
    secondStandby: BigInt(second),
    secondStandbyAddresses: [`192.0.2.1:${second}`],
  });

/** A Firefox that is never nominated, and never ends its gathering. `lists` has the ports of each description. */
function firefox() {
  const nothing = async () => {};
  const connection = Object.assign(new EventTarget(), {
    iceGatheringState: "gathering",
    setRemoteDescription: nothing,
    setLocalDescription: nothing,
    addIceCandidate: nothing,
    getReceivers: () => [],
    getStats: async () => new Map(),
  }) as unknown as RTCPeerConnection;
  const lists: string[] = [];
  let [route, queue] = [routeWith(2, 3), Promise.resolve()];
  const peer: Partial<Steered> = {
    route: () => route,
    settled: () => queue,
    routeIsCurrent: () => false,
    enqueue: (step) => {
      queue = queue.then(step);
    },
    describe: async (_, ice) => {
      const { candidates } = await ice(route, "o=mozilla");
      lists.push(candidates.map((each) => each.split(" ")[5]).join());
    },
  };
  const steering = new Steering(connection, peer as Steered);
  steering.connected();
  const follow = async (first: number, second: number) => {
    const before = route;
    route = routeWith(first, second);
    if (steering.follow(before, false)) await steering.exchange();
  };
  const detour = async () => {
    steering.detour();
    await queue;
  };
  return { connection, steering, lists, follow, detour };
}

// Bug 4805.
test("a browser that needs the second standby goes on listing both, unless the first has been put second", async () => {
  const { lists, follow, detour } = firefox();
  await detour();
  await vi.advanceTimersByTimeAsync(1100);
  await detour();
  await follow(2, 4);
  await follow(4, 2);
  expect(lists).toEqual(["1,2", "1,2,3", "1,2,4", "1,4"]);
});

// Bug 4806.
test.each([
  ["relay", [2, 4, 8, 16, 16]],
  ["host", [0, 0, 0, 0, 0]],
])(
  "a Firefox with %s candidates rests for %j s after each detour that leads nowhere",
  async (type, rests) => {
    const { connection, steering, detour } = firefox();
    const candidate = { candidate: `candidate:0 1 UDP 1 192.0.2.1 9 typ ${type}` };
    connection.dispatchEvent(Object.assign(new Event("icecandidate"), { candidate }));
    for (const seconds of rests) {
      await detour();
      const began = performance.now();
      while (steering.resting) await vi.advanceTimersByTimeAsync(1000);
      expect(performance.now() - began).toBe(seconds * 1000);
    }
  },
);

// Bug 4806. After many TURN allocations a restart takes Firefox over a second, and the next one cancels it.
test("a route that is posted again does not cancel the restart that confirms it", async () => {
  const { steering, lists, follow } = firefox();
  for (let posts = 0; posts < 2; posts++) {
    steering.confirmByChecks(routeWith(2, 3));
    await follow(2, 3);
    await vi.advanceTimersByTimeAsync(1000);
  }
  knownBug(/restarts while it gathers/, () => expect(lists.length, "its restarts while it gathers").toBe(1));
});
