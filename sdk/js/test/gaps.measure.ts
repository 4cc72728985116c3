// Measures what a person would notice: the longest wait for a new frame on the screen, or for new
// sound, around a fault. It includes the cluster's noticing the fault. TRIALS sets the number of each.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import type { Shown } from "./probe.js";
import { useRig } from "./rig.js";

const rig = useRig();
const trials = Number(process.env.TRIALS ?? 20);

/** A frame that was captured no later than one already shown is a rewind, and does not end a gap. */
function judge(frames: Shown[], from: number, to: number) {
  let [last, newest, gap, rewinds] = [from, 0, 0, 0];
  for (const { at, captured } of frames.filter(({ at }) => at <= to)) {
    if (captured !== undefined && captured < newest) rewinds++;
    if (captured !== undefined && captured <= newest) continue;
    if (at > from) gap = Math.max(gap, at - last);
    [last, newest] = [at, captured ?? 0];
  }
  return { gap: Math.max(gap, to - last), rewinds };
}

async function counts(viewer: Participant) {
  const [audio, video] = [await viewer.inbound("audio"), await viewer.inbound("video")];
  return {
    keyframes: total(video, (s) => s.keyFramesDecoded),
    lost: total([...audio, ...video], (s) => s.packetsLost),
  };
}

function spread(values: number[]): string {
  const sorted = values.toSorted((a, b) => a - b);
  return `${sorted[sorted.length >> 1]} (${sorted[0]}-${sorted.at(-1)})`;
}

const cases = [
  { name: "no fault", fault: undefined, limit: 200 },
  { name: "kill", fault: "kill", limit: 2000 },
  { name: "pause", fault: "pause", limit: 2000 },
  { name: "drain", fault: "drain", limit: 200 },
  { name: "kill just after a keyframe", fault: "kill", limit: 2000, afterKeyframe: true },
  { name: "kill, 80 ms away", fault: "kill", limit: 2000, delayMs: 80 },
  {
    name: "kill just after a keyframe, 80 ms away",
    fault: "kill",
    limit: 2000,
    afterKeyframe: true,
    delayMs: 80,
  },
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
      if (!("delayMs" in rest)) return Participant.join(rig, engine, name);
      const link = Object.assign(new Link(), { delayMs: rest.delayMs });
      onTestFinished(() => link.close());
      const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
      return Participant.join(rig, engine, name, engine, { link, url });
    }),
  );
  await Promise.all(call.map((each) => each.publish({ width: 640, fps: 30 })));
  await sleep(8000);
  const rows = call.map((viewer) => ({
    viewer,
    video: [] as number[],
    audio: [] as number[],
    rewinds: 0,
    keyframes: 0,
    lost: 0,
  }));
  for (let trial = 0; trial < trials; trial++) {
    await rig.cluster.whole();
    await sleep(300 * Math.random()); // Out of step with the browsers' timers.
    const before = await Promise.all(call.map(counts));
    const worker = (await call[0]?.worker()) ?? "";
    if ("afterKeyframe" in rest) await provokeKeyframes(call).then(() => sleep(50 + 100 * Math.random()));
    const at = fault ? await rig.cluster.dev.fault(fault, worker, fault === "pause" ? 1500 : 1) : Date.now();
    await sleep(unrelatedMs);
    for (const [index, row] of rows.entries()) {
      const streams = Object.entries(await row.viewer.shown(at - 500));
      const of = (pattern: RegExp) =>
        streams.filter(([key]) => pattern.test(key)).flatMap(([, frames]) => frames);
      const video = judge(of(/camera$/), at, at + unrelatedMs);
      const audio = judge(
        of(/^audio/).sort((a, b) => a.at - b.at),
        at,
        at + unrelatedMs,
      );
      const after = await counts(row.viewer);
      row.video.push(video.gap);
      row.audio.push(audio.gap);
      row.rewinds += video.rewinds;
      row.keyframes += after.keyframes - (before[index]?.keyframes ?? 0);
      row.lost += after.lost - (before[index]?.lost ?? 0);
    }
  }
  for (const { viewer, video, audio, rewinds, keyframes, lost } of rows) {
    console.log(
      `| ${[name, viewer.name, spread(video), spread(audio), keyframes, lost, rewinds].join(" | ")} |`,
    );
    expect.soft(Math.max(...video, ...audio)).toBeLessThan(limit);
    expect.soft(await viewer.connections()).toEqual([1, 1]);
  }
  await Promise.all(call.map((each) => each.leave()));
});
