// A call between Chromium, Firefox and the Go client goes on with no gateway.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const outageMs = 100_000;

async function call(room: string) {
  const browsers = await Promise.all(
    (["chromium", "firefox"] as const).map((engine) => Participant.join(rig, engine, room)),
  );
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
    expect(Date.now() - struck, `the wait for fresh media after ${worker}'s crash`).toBeLessThan(unrelatedMs);
    for (const each of browsers) expect((await each.gaps(struck))[0], each.name).toBeLessThan(2000);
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

test("slots move to fresh SSRCs in a store outage", async () => {
  const { browsers, flowing } = await call("outage");
  const ssrcs = (who: Participant) => who.inbound("audio").then((all) => all.map(({ ssrc }) => ssrc));
  const before = await Promise.all(browsers.map(ssrcs));
  // A block of indexes holds about a minute of sound.
  const [struck = 0] = await kill(outageMs, "g1", "g2", "s1", "s2", "s3");
  const rolled = async () => {
    const now = await Promise.all(browsers.map(ssrcs));
    return now.every((all, index) => all.length && all.every((ssrc) => !before[index]?.includes(ssrc)));
  };
  await expect.poll(rolled, { timeout: outageMs, interval: 1000 }).toBe(true);
  await flowing();
  for (const each of browsers) {
    const [sound] = await each.gaps(struck);
    console.log(`${each.name}: gaps in sound of up to ${sound} ms, over ${Date.now() - struck} ms`);
    expect(sound).toBeLessThan(1000);
  }
});
