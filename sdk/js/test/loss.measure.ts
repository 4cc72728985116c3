// A video packet is lost just before a drain, 80 ms from the viewer, so that its repair comes from
// the next owner. TRIALS sets the number of each case.
import { expect, onTestFinished, test } from "vitest";
import { Gaps } from "./gaps.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const trials = Number(process.env.TRIALS ?? 10);
const watchMs = 3500;

/**
 * Loses the last of a frame's packets, and its repairs until the epoch changes. Resolves at the loss.
 * SRTP leaves the header readable.
 */
function loseFrameEnd(link: Link, ssrc: number, repaired: () => void): Promise<void> {
  let lost = () => {};
  let [inFrame, lostIn] = [false, 0];
  link.drops = (datagram) => {
    const paddingOnly = datagram.length < 100 || datagram.readUInt32BE(16) === 0;
    if (paddingOnly || datagram.readUInt8(0) >> 6 !== 2) return false;
    const [stream, epoch] = [datagram.readUInt32BE(8), datagram.readUInt32BE(12)];
    if (lostIn && stream === ssrc + 1 && epoch !== lostIn) {
      link.drops = () => false;
      repaired();
    }
    if (lostIn || stream !== ssrc) return stream === ssrc + 1 && epoch === lostIn;
    const marker = datagram.readUInt8(1) >= 0x80;
    if (marker && inFrame) {
      lostIn = epoch;
      lost();
    }
    inFrame = !marker;
    return lostIn !== 0;
  };
  return new Promise((resolve) => {
    lost = resolve;
  });
}

const cases = (["chromium", "firefox"] as const).flatMap((engine) => [
  { engine, name: "a loss before a drain", deafMs: 0 },
  { engine, name: "a loss before a drain, and of the viewer's next request", deafMs: 150 },
]);

test.each(cases)("$name in $engine", async ({ engine, name, deafMs }) => {
  const link = Object.assign(new Link(), { delayMs: 80 });
  onTestFinished(() => link.close());
  const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
  const viewer = await Participant.join(rig, engine, engine + deafMs, engine, { link, url });
  const publisher = await Participant.join(rig, "chromium", engine + deafMs, "publisher");
  await publisher.publish({ width: 640, fps: 30, busy: true });
  await viewer.page.addStyleTag({ content: "video { width: 640px; height: 360px }" });
  await sleep(8000);
  const gaps = new Gaps(viewer);
  for (let trial = 0; trial < trials; trial++) {
    await rig.cluster.whole();
    const [[slot], worker] = await Promise.all([viewer.inbound("video"), viewer.worker(), gaps.begin()]);
    await loseFrameEnd(link, slot?.ssrc ?? 0, async () => {
      link.uplinkLoss = deafMs && 1;
      await sleep(link.delayMs + deafMs);
      link.uplinkLoss = 0;
    });
    const at = await rig.cluster.dev.fault("drain", worker, 1);
    await sleep(watchMs);
    await gaps.end(at, at + watchMs);
  }
  console.log(gaps.row(name));
  expect.soft(gaps.longest).toBeLessThan(1000);
  await Promise.all([viewer.leave(), publisher.leave()]);
});
