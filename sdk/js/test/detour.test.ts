// A browser that cannot reach its worker, in a cluster with no relay to turn to.
import { describe, expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { expectWithin } from "./limits.js";
import { isStun, Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
let rooms = 0;
/** A new path is given this long before it is judged. */
const settledMs = 2200;

/** Ada's UDP crosses a link. Two others keep the room where it is. */
async function call(engine: Engine, before: (link: Link, owner: number) => void = () => {}) {
  const [link, room] = [new Link(), `room ${rooms++}`];
  const way = { port: 0 };
  link.onSent = (datagram, port) => {
    if (!isStun(datagram)) way.port = port;
  };
  const bob = await Participant.join(rig, "chromium", room, "bob");
  await rig.cluster.guest(room, "go", [], true);
  await bob.publish();
  await bob.standsBy();
  const owner = await bob.workerPort();
  before(link, owner);
  const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
  const ada = await Participant.join(rig, engine, room, "ada", {
    link,
    url,
    prepare: () => probe.hideRelays(),
  });
  onTestFinished(async () => {
    await Promise.all([ada.leave(), bob.leave()]);
    link.close();
  });
  await ada.publish();
  const flowing = () =>
    Promise.all([ada.sees("bob camera"), ada.hears(1), bob.sees("ada camera"), bob.hears(1)]);
  await flowing();
  /** The longest that either has gone without the other's sound. */
  const silence = async (since: number) => {
    await flowing();
    const gaps = await Promise.all([ada.gaps(since), bob.gaps(since)]);
    console.log(`${engine}: gaps in sound and picture of ${gaps.join(" ms downward, and ")} ms upward`);
    return Math.max(...gaps.map(([sound = 0]) => sound));
  };
  return { link, ada, owner, way, silence };
}

describe.each(["chromium", "firefox"] as const)("%s", (engine) => {
  test("goes by the standby while its route is lost, and returns", async () => {
    const { link, ada, owner, way, silence } = await call(engine);
    await ada.standsBy();
    const [worker, cut] = [await ada.worker(), Date.now()];
    link.blockedPorts = [owner];
    await sleep(1000);
    expectWithin(2000, await silence(cut));

    // It tries the direct way in vain, and then with success.
    const detoured = Date.now();
    await sleep(5000);
    expect(way.port).not.toBe(owner);
    link.blockedPorts = [];
    await expect.poll(() => way.port).toBe(owner);
    await ada.standsBy();
    expectWithin(500, await silence(detoured));
    expect([await ada.worker(), await ada.connections()]).toEqual([worker, [1, 1]]);
  });

  test("loses its gateway with that route, and then its worker", async () => {
    const { link, ada, owner, silence } = await call(engine);
    await ada.standsBy();
    const [worker, cut] = [await ada.worker(), Date.now()];
    link.blockedPorts = [owner];
    link.stallGateways();
    await sleep(1000);
    expectWithin(2000, await silence(cut));

    const killed = await rig.cluster.dev.fault("kill", worker, 1);
    await expect.poll(() => ada.worker()).not.toBe(worker);
    expectWithin(1000, await silence(killed));
    expect(await ada.connections()).toEqual([1, 1]);
  });

  // Bug 4130.
  test("needs no gateway to find a standby that it reaches", async () => {
    const { link, ada, owner, way, silence } = await call(engine);
    await expect.poll(async () => (await ada.standbys()).size).toBe(2);
    await ada.loseGateways(link);
    const cut = Date.now();
    link.blockedPorts = [owner];
    await sleep(1000);
    expectWithin(3000, await silence(cut));

    await sleep(settledMs);
    const [first, cutAgain] = [way.port, Date.now()];
    link.blockedPorts = [owner, first];
    await sleep(1000);
    expectWithin(3000, await silence(cutAgain));
    expect([owner, first]).not.toContain(way.port);
    expect(await ada.connections()).toEqual([1, 1]);
  });

  // Bug 4130.
  test("needs none to learn that it is not heard", async () => {
    const { link, ada, owner, way, silence } = await call(engine);
    await ada.standsBy();
    await ada.loseGateways(link);
    await sleep(settledMs);
    const cut = Date.now();
    link.deafPort = owner;
    await expect.poll(() => way.port).not.toBe(owner);
    expectWithin(4000, await silence(cut));
  });

  // Bug 4132.
  test("leaves a standby that is about to stop", async () => {
    const { link, ada, owner, way, silence } = await call(engine);
    await ada.standsBy();
    link.blockedPorts = [owner];
    await expect.poll(() => way.port).not.toBe(owner);
    await sleep(settledMs);
    const first = way.port;
    const stopped = await rig.cluster.dev.fault("drain", rig.cluster.workerAt(first), 1);
    await expect.poll(() => way.port).not.toBe(first);
    expectWithin(500, await silence(stopped));
  });

  test("joins with no route to its worker", async () => {
    const { ada, owner, way } = await call(engine, (link, owner) => {
      link.blockedPorts = [owner];
    });
    expect(way.port).not.toBe(owner);
    expect(await ada.connections()).toEqual([1, 1]);
  });
});
