// What a standby gains and costs. Chromium publishes 720p to one viewer, and both are 80 ms away on 4 Mbit/s.
// TRIALS sets the number of each fault.
import { onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import type { Engine } from "./browsers.js";
import { reaches } from "./fall.js";
import { Gaps } from "./gaps.js";
import { isStun, Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const trials = Number(process.env.TRIALS ?? 20);
const cases = (["chromium", "firefox"] as const).flatMap((engine) =>
  ["a standby", "an ICE restart"].map((way) => ({ engine, way })),
);

async function join(engine: Engine, room: string, name: string, way: string) {
  const link = Object.assign(new Link(), { delayMs: 80, downlinkBitrate: 4e6, uplinkBitrate: 4e6 });
  const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
  const prepare = way === "a standby" ? undefined : () => probe.forgoStandbys();
  const browser = await Participant.join(rig, engine, room, name, { link, url, prepare });
  onTestFinished(() => browser.leave().finally(() => link.close()));
  return { browser, link };
}

test.each(cases)("720p to $engine by $way", async ({ engine, way }) => {
  const { browser: publisher } = await join("chromium", `${engine} by ${way}`, "publisher", way);
  const { browser: viewer } = await join(engine, `${engine} by ${way}`, engine, way);
  await viewer.page.addStyleTag({ content: "video { width: 1280px; height: 720px }" });
  await publisher.publish({ width: 1280, fps: 30, busy: true });
  await reaches(viewer, 1280);
  await sleep(3000);
  const rows = ([undefined, "kill", "pause", "drain"] as const).map((fault) => ({
    fault,
    gaps: new Gaps(viewer),
  }));
  for (let trial = 0; trial < trials; trial++) {
    for (const { fault, gaps } of rows) {
      await Promise.all([rig.cluster.whole(), reaches(viewer, 1280)]);
      await sleep(300 * Math.random()); // Out of step with the browsers' timers.
      await gaps.begin();
      const at = fault
        ? await rig.cluster.dev.fault(fault, await viewer.worker(), fault === "pause" ? 1500 : 1)
        : Date.now();
      // This takes in the move to the next standby, and the zombie's waking.
      await sleep(unrelatedMs);
      await gaps.end(at, at + unrelatedMs);
    }
  }
  for (const { fault = "no fault", gaps } of rows) console.log(gaps.row(`${fault}, by ${way}`));
});

test.each(cases)("the ICE checks of $engine, ready for $way", async ({ engine, way }) => {
  const { link } = await join(engine, `idle ${engine} by ${way}`, engine, way);
  await sleep(15_000);
  let bytes = 0;
  const count = (datagram: Buffer) => {
    if (isStun(datagram)) bytes += datagram.length + 28;
    return false;
  };
  link.onSent = link.drops = count;
  await sleep(60_000);
  console.log(`| ${engine} | ${way} | ${((bytes * 8) / 60_000).toFixed(2)} kbit/s, both ways together |`);
});

test("a worker that only its clients have lost", { repeats: trials - 1 }, async () => {
  const room = `lost ${Date.now()}`;
  const call = await Promise.all(
    (["chromium", "firefox"] as const).map((engine) => join(engine, room, engine, "a standby")),
  );
  await Promise.all(call.map(({ browser }) => browser.publish().then(() => browser.standsBy())));
  await sleep(2000);
  const at = Date.now();
  for (const { link } of call)
    link.onSent = (datagram, port) => {
      if (!isStun(datagram) && !link.blockedPorts.length) link.blockedPorts = [port];
    };
  await sleep(unrelatedMs);
  for (const { browser, link } of call) {
    const gaps = new Gaps(browser);
    await gaps.end(at, at + unrelatedMs);
    console.log(gaps.row("lost by its clients"));
    link.onSent = () => {};
    link.blockedPorts = [];
  }
});
