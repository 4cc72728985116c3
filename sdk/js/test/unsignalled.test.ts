// A call between Chromium, Firefox and the Go client goes on with no gateway.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import type { Engine } from "./browsers.js";
import { expectWithin } from "./limits.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const engines = ["chromium", "firefox"] as const;
// A block of indexes holds about 70 s of sound.
const outageMs = 80_000;
const restOfOutageMs = 500;
// A new leader fails no worker for this long after an outage, unless gateways have lost it too.
const guardMs = 3000;
// `hears` ends only when this much sound has been played.
const listeningMs = 500;

async function call(room: string) {
  const browsers = await Promise.all(engines.map((engine) => Participant.join(rig, engine, room)));
  onTestFinished(async () => void (await Promise.all(browsers.map((each) => each.leave()))));
  const go = await rig.cluster.guest(room, "go");
  await Promise.all(browsers.map((each) => each.publish()));
  const goSees = async () => {
    const before = (await go()).frames;
    const streams = browsers.flatMap(({ name }) => [`${name} camera`, `${name} microphone`]);
    const starved = async () => {
      const { frames } = await go();
      return streams.filter((stream) => (frames[stream] ?? 0) < (before[stream] ?? 0) + 8);
    };
    await expect.poll(starved, { message: "the Go client gets none of these" }).toEqual([]);
  };
  const sees = (who: Participant) =>
    who.sees(`${browsers.find((other) => other !== who)?.name} camera`, "go camera");
  const flowing = () => Promise.all([goSees(), ...browsers.flatMap((each) => [sees(each), each.hears(1)])]);
  await flowing();
  await Promise.all(browsers.map((each) => each.standsBy()));
  return { browsers, flowing };
}

const kill = (forMs: number, ...names: string[]) =>
  Promise.all(names.map((name) => rig.cluster.dev.fault("kill", name, forMs)));

test("every worker crashes twice, and nobody is dark", async () => {
  const { browsers, flowing } = await call("crashes");
  // The room's worker is among any two in a row.
  const crashes = ["w1", "w2", "w3", "w1", "w2", "w3"];
  await kill((crashes.length + 1) * (unrelatedMs + 400), "g1", "g2");
  for (const worker of crashes) {
    const [struck = 0] = await kill(1, worker);
    await flowing();
    expectWithin(unrelatedMs, Date.now() - struck, `the wait for fresh media after ${worker}'s crash`);
    for (const each of browsers) expectWithin(2000, (await each.gaps(struck))[0], each.name);
    await sleep(struck + unrelatedMs - Date.now());
  }
  expect((await rig.cluster.dev.config())?.down).toEqual(["g1", "g2"]);
  await rig.cluster.whole();
  for (const each of browsers) {
    await expect.poll(() => each.page.evaluate(() => probe.room.state)).toBe("connected");
    expect([await each.connections(), await each.events(/^(left|error|closed)/)]).toEqual([[1, 1], []]);
  }
  await flowing();
});

/** Joins a listener whose UDP is blocked, so that she turns to a relay. */
async function behindARelay(engine: Engine, room: string): Promise<Participant> {
  const link = Object.assign(new Link(), { cut: true });
  const prepare = () => {
    probe.tcpPasses = true;
  };
  const listener = await Participant.join(rig, engine, room, `relayed ${engine}`, { link, prepare });
  onTestFinished(async () => {
    await listener.leave();
    link.close();
  });
  return listener;
}

test("slots move to fresh SSRCs in a store outage, and again at a crash at its end", async () => {
  // Firefox shows video only in its newest window.
  const relayed = await Promise.all(engines.map((engine) => behindARelay(engine, "outage")));
  const { browsers, flowing } = await call("outage");
  const everybody = [...browsers, ...relayed];
  // Only a listener has a talker in every slot.
  const talkers = (who: Participant) => (relayed.includes(who) ? 3 : 2);
  const hearing = () => Promise.all([flowing(), ...everybody.map((each) => each.hears(talkers(each)))]);
  await hearing();
  const ssrcs = (who: Participant) => who.inbound("audio").then((all) => all.map(({ ssrc }) => ssrc));
  const before = await Promise.all(everybody.map(ssrcs));
  const [owner = ""] = await Promise.all(browsers.map((each) => each.worker()));
  const connections = await Promise.all(everybody.map((each) => each.connections()));
  const [struck = 0] = await kill(outageMs + 30_000, "g1", "g2");
  await Promise.all(["s1", "s2"].map((name) => rig.cluster.dev.fault("pause", name, outageMs)));
  const rolled = async () => {
    const now = await Promise.all(everybody.map(ssrcs));
    return now.map((all, index) => all.filter((ssrc) => !before[index]?.includes(ssrc)).length);
  };
  await expect.poll(rolled, { timeout: outageMs, interval: 1000 }).toEqual(everybody.map(talkers));
  await hearing();
  for (const each of everybody) {
    const [sound] = await each.gaps(struck);
    console.log(`${each.name}: gaps in sound of up to ${sound} ms, over ${Date.now() - struck} ms`);
    expectWithin(1000, sound);
  }

  await sleep(struck + outageMs - restOfOutageMs - Date.now());
  const [crashed = 0] = await kill(30_000, owner);
  await sleep(100);
  await hearing();
  // Gaps would mislead here, since Firefox counts a route as sound.
  const tookMs = Date.now() - listeningMs - crashed;
  console.log(`everybody heard each talker again ${tookMs} ms after the crash`);
  expectWithin(restOfOutageMs + guardMs + 2000, tookMs);
  expect((await rig.cluster.dev.config())?.down).toEqual(expect.arrayContaining(["g1", "g2"]));
  expect(await Promise.all(everybody.map((each) => each.connections()))).toEqual(connections);
});
