// One call between Chromium and Firefox, each behind a NAT, which standbys take over.
import { afterAll, afterEach, beforeAll, beforeEach, expect, onTestFinished, test } from "vitest";
import { type Fault, unrelatedMs } from "../page/dev.js";
import { expectWithin } from "./limits.js";
import { isStun, Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const links = [new Link(), new Link()] as const;
let call: Participant[];
let struck = 0;

const both = <Result>(act: (browser: Participant) => Promise<Result>) => Promise.all(call.map(act));
const flowing = () =>
  both((browser) =>
    Promise.all([browser.sees(`${call.find((other) => other !== browser)?.name} camera`), browser.hears(1)]),
  );
const lost = () =>
  both(async (browser) =>
    total(
      [...(await browser.inbound("audio")), ...(await browser.inbound("video"))],
      (slot) => slot.packetsLost,
    ),
  );

function cutSignalling(cut: boolean): void {
  for (const link of links) link.signallingCut = cut;
}

/** Breaks the room's worker, and returns what waits until both browsers have been told of the next. */
async function strike(fault: Fault, forMs = 1): Promise<() => Promise<void>> {
  const [worker = ""] = await both((browser) => browser.worker());
  await expect
    .poll(async () => (await rig.cluster.dev.config())?.down, { interval: 10 })
    .not.toContain(worker);
  const handoffs = () => both(async (browser) => (await browser.events(/^handoff/)).length);
  const before = await handoffs();
  struck = await rig.cluster.dev.fault(fault, worker, forMs);
  const told = async () => (await handoffs()).every((count, index) => count > (before[index] ?? 0));
  return async () => await expect.poll(told, { interval: 10, timeout: 20_000 }).toBe(true);
}

async function join(engine: "chromium" | "firefox", link: Link): Promise<Participant> {
  const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
  const browser = await Participant.join(rig, engine, "call", engine, { link, url });
  await browser.publish();
  return browser;
}

beforeAll(async () => {
  call = await Promise.all([join("chromium", links[0]), join("firefox", links[1])]);
});

beforeEach(async () => {
  await Promise.all([sleep(struck + unrelatedMs - Date.now()), flowing()]);
  await both((browser) => browser.standsBy());
});

afterEach(async () => {
  for (const browser of call) {
    expect(await browser.connections(), `${browser.name}'s connections and handshakes`).toEqual([1, 1]);
    expect(await browser.events(/^(left|error|closed)/)).toEqual([]);
  }
});

afterAll(() => {
  for (const link of links) link.close();
});

/** Returns what each browser has lost, or nothing if the room was drained meanwhile. */
async function replaceStandbys(): Promise<number[] | undefined> {
  await rig.cluster.whole();
  await both((browser) => browser.standsBy());
  const owners = () => both((browser) => browser.worker());
  const [before, [owner]] = [await lost(), await owners()];
  const standbys = () => both((browser) => browser.standby());
  const first = await standbys();
  await Promise.all(
    ["w1", "w2", "w3"].map((each) => each === owner || rig.cluster.dev.fault("kill", each, 1)),
  );
  await expect
    .poll(async () => (await standbys()).every((now, index) => now && now !== first[index]))
    .toBe(true);
  await flowing();
  const losses = (await lost()).map((now, index) => now - (before[index] ?? 0));
  const crashes = await both((browser) => browser.events(/^handoff abrupt/));
  const drained = (await owners()).some((now) => now !== owner) && crashes.flat().length === 0;
  return drained ? undefined : losses;
}

// A worker on a machine that stalls is drained. That round measures a drain, which handoff.test.ts judges.
async function replaceStandbysWithoutLoss(): Promise<void> {
  const losses = (await replaceStandbys()) ?? (await replaceStandbys());
  expect(losses, "the losses of a round with no drain").toEqual([0, 0]);
}

test("standbys are replaced without the loss of a packet", replaceStandbysWithoutLoss);

// Bug 4800. Firefox takes a new socket for its new pairs.
test("nor is one lost that the owner's nomination would overtake", async () => {
  links[1].olderSocketsLagMs = 30;
  await replaceStandbysWithoutLoss().finally(() => {
    links[1].olderSocketsLagMs = 0;
  });
});

test("a kill needs no signalling", async () => {
  cutSignalling(true);
  const told = await strike("kill");
  await flowing();
  cutSignalling(false);
  await told();
});

const owner = (): string => JSON.parse(rig.cluster.rooms("show", "call", "--json")).worker;
const bothStandbys = () =>
  expect.poll(() => both(async (browser) => (await browser.standbys()).size)).toEqual([2, 2]);

// Bug 4151.
test("nor does a kill of the successor, a moment later", async () => {
  await bothStandbys();
  const first = owner();
  cutSignalling(true);
  await rig.cluster.dev.fault("kill", first, 3000);
  await expect.poll(owner, { interval: 10 }).not.toBe(first);
  await sleep(100);
  struck = await rig.cluster.dev.fault("kill", owner(), 3000);
  await flowing();
  cutSignalling(false);
});

// Bug 3202. The standby that is killed is the first in at least one of these, or else the second.
test.each([0, 1])("nor does a kill of the owner together with standby %i", async (spared) => {
  await bothStandbys();
  const first = owner();
  const other = ["w1", "w2", "w3"].filter((each) => each !== first)[spared] ?? "";
  cutSignalling(true);
  [struck = 0] = await Promise.all([other, first].map((each) => rig.cluster.dev.fault("kill", each, 3000)));
  await flowing();
  cutSignalling(false);
});

// Bug 4601. Somebody whose media flows does not notice for seconds that her gateway has frozen.
test("a new first standby is checked behind a frozen gateway", async () => {
  await bothStandbys();
  const spares = ["w1", "w2", "w3"].filter((each) => each !== owner());
  const pairs = () => both(async (browser) => [...(await browser.standbys()).values()]);
  const before = (await pairs()).flat();
  cutSignalling(true);
  [struck = 0] = await Promise.all(spares.map((each) => rig.cluster.dev.fault("kill", each, 1)));
  const renewed = async () => (await pairs()).every((ids) => ids.some((id) => !before.includes(id)));
  await expect.poll(renewed).toBe(true);
  expectWithin(5000, Date.now() - struck, "the wait for a pair to the next standby");
  cutSignalling(false);
});

test("a pause needs none either, and the zombie wins nobody back", async () => {
  cutSignalling(true);
  const told = await strike("pause", 1500);
  await flowing();
  await rig.cluster.whole();
  await flowing();
  cutSignalling(false);
  await told();
});

test("a nomination that never comes is followed by an ICE restart", async () => {
  for (const link of links) {
    // All copies of a check have one transaction id.
    let first: string | undefined;
    link.drops = (datagram) => {
      if (!isStun(datagram) || !datagram.includes("00250000c0010004", 20, "hex")) return false;
      first ??= datagram.toString("hex", 8, 20);
      return datagram.toString("hex", 8, 20) === first;
    };
  }
  await strike("kill");
  await flowing();
  for (const browser of call) {
    const frames = Object.entries(await browser.shown(struck)).find(([name]) => name.endsWith("camera"))?.[1];
    const fresh = frames?.find(({ captured = 0 }) => captured > struck + 100);
    expectWithin(2000, fresh && fresh.at - struck);
  }
});

test("slots roll to fresh SSRCs after takeovers that deliver nothing, with a standby or without", async () => {
  const link = new Link();
  const lite = await Participant.join(rig, "chromium", "call", "lite", {
    link,
    prepare: () => probe.forgoStandbys(),
  });
  onTestFinished(() => link.close());
  const allFlowing = () => Promise.all([flowing(), lite.sees("chromium camera", "firefox camera")]);
  const ssrcs = () =>
    Promise.all([...call, lite].map(async (each) => (await each.inbound("video")).map(({ ssrc }) => ssrc)));
  await allFlowing();
  const before = await ssrcs();
  for (const each of [...links, link]) each.drops = (datagram) => !isStun(datagram);
  // A kill misses the room if the store has just drained a stuttering owner, so count the takeovers.
  const takeovers = async () =>
    Math.min(...(await both(async (browser) => (await browser.events(/^handoff abrupt/)).length)));
  const earlier = await takeovers();
  while ((await takeovers()) < earlier + 3) await (await strike("kill"))();
  for (const each of [...links, link]) each.drops = () => false;
  await allFlowing();
  const fresh = (await ssrcs()).map(
    (now, index) => now.filter((ssrc) => !before[index]?.includes(ssrc)).length,
  );
  expect(fresh).toEqual([1, 1, 2]);
});
