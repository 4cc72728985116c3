// After a crash the successor fetches what went to the failed worker, and each browser goes on with no keyframe.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { expectIfQuiet } from "./limits.js";
import { Link } from "./link.js";
import { Participant, total } from "./participant.js";
import { useRig } from "./rig.js";
import { Uplink } from "./uplink.js";

const rig = useRig();
const engines = ["chromium", "firefox"] as const;

test("a crash costs no keyframe, and sound is sent again byte for byte", async () => {
  const uplinks = engines.map(() => new Uplink());
  const call = await Promise.all(
    engines.map((engine, index) => {
      const link = Object.assign(new Link(), {
        onSent: (datagram: Buffer) => uplinks[index]?.note(datagram),
      });
      onTestFinished(() => link.close());
      return Participant.join(rig, engine, "resume", engine, { link });
    }),
  );
  const both = <Result>(act: (each: Participant) => Promise<Result>) => Promise.all(call.map(act));
  const camera = (viewer: Participant) => `${engines.find((name) => name !== viewer.name)} camera`;
  const flowing = () => both((each) => Promise.all([each.sees(camera(each)), each.hears(1)]));
  const keyframes = async () =>
    total((await both((each) => each.inbound("video"))).flat(), (slot) => slot.keyFramesDecoded);
  /** Waits until the log knows each tile's layer, and the last fault is in the past. */
  const settled = async () => {
    let [count, since] = [-1, 0];
    const calmMs = async () => {
      const now = await keyframes();
      if (now !== count) [count, since] = [now, Date.now()];
      return Date.now() - since;
    };
    await Promise.all([
      rig.cluster.whole(),
      expect.poll(calmMs, { timeout: 60_000 }).toBeGreaterThan(unrelatedMs),
    ]);
  };
  await both((each) => each.publish());
  await flowing();

  // A browser that is short of CPU changes layers, and a crash just then rightly costs a keyframe.
  const costs: number[] = [];
  // One that has stood still is behind with its sound, and may not yet have sent what the successor asks for.
  let behind = false;
  while (!costs.includes(0) || (behind && costs.length < 6)) {
    const began = Date.now();
    expect(costs.length, `the crashes cost ${costs} keyframes`).toBeLessThan(6);
    await settled();
    const [before, worker] = [await keyframes(), await call[0]?.worker()];
    const struck = await rig.cluster.dev.fault("kill", worker ?? "", 1);
    await expect.poll(() => both((each) => each.worker())).not.toContain(worker);
    await flowing();
    costs.push((await keyframes()) - before);
    behind = uplinks.some(({ repeated, stalledAt }) => repeated === 0 && stalledAt > began);
    for (const viewer of call) {
      // A frame that is decoded from the wrong picture spoils the stamp, which has a checksum.
      const stamps = ((await viewer.shown(struck - 500))[camera(viewer)] ?? []).map(
        ({ captured }) => captured,
      );
      expect(stamps, `${viewer.name}'s pictures`).not.toContain(undefined);
      expect(stamps, `${viewer.name}'s pictures`).toEqual(stamps.toSorted());
    }
  }
  for (const uplink of uplinks) {
    expectIfQuiet(uplink.repeated, "the packets that were sent again").toBeGreaterThan(0);
    expect(uplink.reused).toBe(0);
  }
  await both((each) => each.leave());
}, 180_000);

test("somebody who only watches can have a deeper buffer", async () => {
  const speaker = await Participant.join(rig, "chromium", "buffer", "speaker");
  const viewer = await Participant.join(rig, "chromium", "buffer", "viewer", { bufferMs: 250 });
  const targets = () =>
    viewer.page.evaluate(
      () => probe.connections[0]?.getReceivers().map((each) => each.jitterBufferTarget ?? 0) ?? [],
    );
  await speaker.publish();
  await Promise.all([viewer.sees("speaker camera"), viewer.hears(1)]);
  expect(Math.min(...(await targets()))).toBe(250);
  await viewer.page.evaluate(() => probe.room.setBuffer(0));
  expect(Math.min(...(await targets()))).toBe(0);
  await Promise.all([speaker.leave(), viewer.leave()]);
});
