// The gaps of a call that has its worker to itself. TRIALS sets the number of each fault.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Gaps } from "./gaps.js";
import { withoutFrameAccess, withoutScriptTransforms } from "./imitations.js";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const trials = Number(process.env.TRIALS ?? 20);

const encrypted = { keys: [1] };
const cases = [
  { name: "no fault", fault: undefined, limit: 200 },
  { name: "kill", fault: "kill", limit: 2000 },
  { name: "pause", fault: "pause", limit: 2000 },
  { name: "drain", fault: "drain", limit: 200 },
  { name: "kill just after a keyframe", fault: "kill", limit: 2000, afterKeyframe: true },
  { name: "pause, on 220 kbit/s", fault: "pause", limit: 2000, link: { downlinkBitrate: 220_000 } },
  { name: "kill, 80 ms away", fault: "kill", limit: 2000, link: { delayMs: 80 } },
  {
    name: "kill just after a keyframe, 80 ms away",
    fault: "kill",
    limit: 2000,
    afterKeyframe: true,
    link: { delayMs: 80 },
  },
  {
    name: "older: kill, as Chrome 127",
    fault: "kill",
    limit: 2000,
    options: { prepare: withoutScriptTransforms },
  },
  {
    name: "older: drain, as Chrome 127",
    fault: "drain",
    limit: 200,
    options: { prepare: withoutScriptTransforms },
  },
  { name: "older: kill, with no gate", fault: "kill", limit: 2000, options: { prepare: withoutFrameAccess } },
  {
    name: "older: drain, with no gate",
    fault: "drain",
    limit: 200,
    options: { prepare: withoutFrameAccess },
  },
  { name: "encrypted: kill", fault: "kill", limit: 2000, options: encrypted },
  { name: "encrypted: drain", fault: "drain", limit: 200, options: encrypted },
] as const;

/** Has every viewer subscribe anew, and returns when the publishers have just been asked for a keyframe. */
async function provokeKeyframes(call: Participant[]): Promise<void> {
  const hide = (hidden: boolean) =>
    Promise.all(
      call.map(({ page }) => page.$eval("video", (video, on) => video.toggleAttribute("hidden", on), hidden)),
    );
  const asked = async (publisher: Participant) =>
    total(await publisher.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video"), (s) => s.pliCount ?? 0);
  // A keyframe that was made for another reason serves a subscription unasked, so this may take two goes.
  for (;;) {
    await hide(true);
    await sleep(1000);
    const before = await Promise.all(call.map(asked));
    await hide(false);
    for (const until = Date.now() + 200; Date.now() < until; ) {
      const now = await Promise.all(call.map(asked));
      if (now.every((count, index) => count > (before[index] ?? 0))) return;
    }
  }
}

test.each(cases)("$name", async ({ name, fault, limit, ...rest }) => {
  const call = await Promise.all(
    (["chromium", "firefox"] as const).map(async (engine) => {
      if (!("link" in rest))
        return Participant.join(rig, engine, name, engine, "options" in rest ? rest.options : {});
      const link = Object.assign(new Link(), rest.link);
      onTestFinished(() => link.close());
      const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
      return Participant.join(rig, engine, name, engine, { link, url });
    }),
  );
  await Promise.all(call.map((each) => each.publish({ width: 640, fps: 30 })));
  await sleep(8000);
  const rows = call.map((viewer) => new Gaps(viewer));
  for (let trial = 0; trial < trials; trial++) {
    await rig.cluster.whole();
    await sleep(300 * Math.random()); // Out of step with the browsers' timers.
    await Promise.all(rows.map((row) => row.begin()));
    const worker = (await call[0]?.worker()) ?? "";
    if ("afterKeyframe" in rest) await provokeKeyframes(call).then(() => sleep(50 + 100 * Math.random()));
    const at = fault ? await rig.cluster.dev.fault(fault, worker, fault === "pause" ? 1500 : 1) : Date.now();
    await sleep(unrelatedMs);
    await Promise.all(rows.map((row) => row.end(at, at + unrelatedMs)));
  }
  for (const row of rows) {
    console.log(row.row(name));
    expect.soft(row.longest).toBeLessThan(limit);
    expect.soft(await row.viewer.connections()).toEqual([1, 1]);
  }
  await Promise.all(call.map((each) => each.leave()));
});
