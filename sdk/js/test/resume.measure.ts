// What a crash costs two browsers that are 80 ms from their worker. Each case makes CALLS calls, with TRIALS faults in each.
// A jitter buffer stays deep after a crash, so only a call's first fault shows what people would hear.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Gaps } from "./gaps.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";
import { Uplink } from "./uplink.js";

const rig = useRig();
const trials = Number(process.env.TRIALS ?? 10);
const repeats = Number(process.env.CALLS ?? 1) - 1;

test.each([
  { name: "resuming after a kill", fault: "kill", bufferMs: 0, loss: 0 },
  { name: "resuming after a pause", fault: "pause", bufferMs: 0, loss: 0 },
  { name: "resuming with a deep buffer", fault: "pause", bufferMs: 250, loss: 0 },
  { name: "resuming with 2% lost", fault: "pause", bufferMs: 0, loss: 0.02 },
  { name: "resuming 220 ms away with 2% lost", fault: "pause", bufferMs: 0, loss: 0.02, delayMs: 220 },
] as const)("$name", { repeats }, async (row) => {
  const { name, fault, bufferMs, loss, delayMs } = { delayMs: 80, ...row };
  const uplinks: Uplink[] = [];
  const call = await Promise.all(
    (["chromium", "firefox"] as const).map(async (engine) => {
      const uplink = new Uplink();
      const link = Object.assign(new Link(), {
        delayMs,
        loss,
        uplinkLoss: loss,
        onSent: uplink.note.bind(uplink),
      });
      uplinks.push(uplink);
      onTestFinished(() => link.close());
      const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
      return Participant.join(rig, engine, name, engine, { link, url, bufferMs });
    }),
  );
  if (delayMs > 80) await sleep(6000); // The link does not delay a dial, so only a ping shows the distance.
  await Promise.all(call.map((each) => each.publish({ width: 640, fps: 30, busy: true })));
  await sleep(8000);
  const rows = call.map((viewer) => ({ gaps: new Gaps(viewer), concealed: [] as number[] }));
  const began = Date.now();
  for (let trial = 0; trial < trials; trial++) {
    await rig.cluster.whole();
    await sleep(1000 + 300 * Math.random());
    await Promise.all(rows.map(({ gaps }) => gaps.begin()));
    const before = await Promise.all(call.map((each) => each.sound()));
    const at = await rig.cluster.dev.fault(
      fault,
      (await call[0]?.worker()) ?? "",
      fault === "pause" ? 1500 : 1,
    );
    await sleep(unrelatedMs);
    for (const [index, { gaps, concealed }] of rows.entries()) {
      await gaps.end(at, at + unrelatedMs);
      concealed.push(Math.round((await gaps.viewer.sound()).concealedMs - (before[index]?.concealedMs ?? 0)));
    }
  }
  for (const { gaps, concealed } of rows) {
    const pictures = Object.entries(await gaps.viewer.shown(began)).flatMap(([key, all]) =>
      key.endsWith("camera") ? all : [],
    );
    const spoilt = pictures.filter(({ captured }) => captured === undefined).length;
    console.log(gaps.row(name), `concealed ${concealed} ms; ${spoilt} of ${pictures.length} pictures spoilt`);
    expect.soft(spoilt).toBe(0);
  }
  expect(uplinks.map(({ reused }) => reused)).toEqual([0, 0]);
  await Promise.all(call.map((each) => each.leave()));
});
