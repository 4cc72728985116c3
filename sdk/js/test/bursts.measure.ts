// What one burst of loss costs two browsers, 80 ms away, if it falls on the worst moment after a crash. Each case has TRIALS pauses.
import { onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Gaps } from "./gaps.js";
import { isStun, Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const trials = Number(process.env.TRIALS ?? 10);
const usualLoss = 0.005;
const useCandidate = Buffer.from([0, 0x25, 0, 0]);

/** Has the downlink lose all for 30 ms from the next nomination on. */
function loseFirstFlight(link: Link): void {
  let until = 0;
  link.drops = (datagram) => {
    if (!until && isStun(datagram) && datagram.includes(useCandidate)) until = performance.now() + 30;
    return performance.now() < until;
  };
}

/** Has the uplink lose all for 60 ms from the first video that goes to another worker. */
function loseKeyframe(link: Link): void {
  let owner = 0;
  link.onSent = (datagram, port) => {
    if (datagram.length < 500) return;
    owner ||= port;
    if (port === owner) return;
    Object.assign(link, { uplinkLoss: 1, onSent: () => {} });
    setTimeout(() => Object.assign(link, { uplinkLoss: usualLoss }), 60);
  };
}

test.each([
  { name: "a burst takes the first flight", arm: loseFirstFlight },
  { name: "a burst takes the first keyframe", arm: loseKeyframe },
])("$name", async ({ name, arm }) => {
  const links: Link[] = [];
  const call = await Promise.all(
    (["chromium", "firefox"] as const).map(async (engine) => {
      const link = Object.assign(new Link(), { delayMs: 80, loss: usualLoss, uplinkLoss: usualLoss });
      links.push(link);
      onTestFinished(() => link.close());
      const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
      return Participant.join(rig, engine, name, engine, { link, url });
    }),
  );
  await Promise.all(call.map((each) => each.publish({ width: 640, fps: 30, busy: true })));
  await sleep(8000);
  const rows = call.map((viewer) => new Gaps(viewer));
  for (let trial = 0; trial < trials; trial++) {
    await rig.cluster.whole();
    await Promise.all(call.map((each) => each.standsBy()));
    await sleep(1000);
    for (const link of links) arm(link);
    await sleep(200 + 300 * Math.random());
    await Promise.all(rows.map((gaps) => gaps.begin()));
    const at = await rig.cluster.dev.fault("pause", (await call[0]?.worker()) ?? "", 1500);
    await sleep(unrelatedMs);
    for (const gaps of rows) await gaps.end(at, at + unrelatedMs);
  }
  for (const gaps of rows) console.log(gaps.row(name));
  await Promise.all(call.map((each) => each.leave()));
});
