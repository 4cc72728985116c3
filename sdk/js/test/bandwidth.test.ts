// Real browsers find the rate of their links. The times are measured in quality.measure.ts.
import { expect, onTestFinished, test } from "vitest";
import { planLayers } from "../src/layers.js";
import { reaches } from "./fall.js";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

// A browser starts at 300 kbit/s.
test("a publisher learns that it may send all of its layers", async () => {
  const ada = await Participant.join(rig, "chromium", "climb", "ada");
  onTestFinished(() => ada.leave());
  await ada.publish({ width: 1280, fps: 5 });
  const estimate = async () => {
    const pairs = await ada.stats<RTCIceCandidatePairStats>("candidate-pair");
    return total(pairs, (pair) => pair.availableOutgoingBitrate ?? 0);
  };
  const layers = planLayers("camera", { width: 1280, height: 720 });
  await expect.poll(estimate).toBeGreaterThan(total(layers, (layer) => layer.bitrate));
});

test("a tile with no room is paused and announced, sound goes on, and the tile comes back", async () => {
  const link = new Link();
  const ada = await Participant.join(rig, "chromium", "thin", "ada");
  const bob = await Participant.join(rig, "chromium", "thin", "bob", { link });
  const cy = await Participant.join(rig, "chromium", "thin", "cy");
  onTestFinished(async () => {
    await Promise.all([ada.leave(), bob.leave(), cy.leave()]);
    link.close();
  });
  const paused = async () => (await bob.events(/^paused/)).at(-1);
  await ada.publish({ width: 320, fps: 30, busy: true });
  await cy.page.evaluate(() => probe.speak());
  await Promise.all([bob.sees("ada camera"), bob.hears(2)]);

  // Two voices leave no room for video, however few frames a slow machine makes.
  link.downlinkBitrate = 170_000;
  await expect.poll(paused).toBe("paused 1");
  await bob.hears(2);

  link.downlinkBitrate = 5e6;
  await expect.poll(paused).toBe("paused 0");
  await reaches(bob, 320);
  await bob.sees("ada camera");
});

// Without its round trip it asks again after 100 ms.
test("a Chromium that only watches, far away, comes to ask once for each lost packet", async () => {
  const link = new Link();
  link.delayMs = 400;
  const ada = await Participant.join(rig, "chromium", "far", "ada");
  const bob = await Participant.join(rig, "chromium", "far", "bob", { link });
  onTestFinished(async () => {
    await Promise.all([ada.leave(), bob.leave()]);
    link.close();
  });
  await ada.publish({ width: 320, fps: 30, busy: true });
  await bob.sees("ada camera");
  const asked = async () =>
    total(await bob.stats<RTCInboundRtpStreamStats>("inbound-rtp", "video"), (s) => s.nackCount ?? 0);
  const requestsForThreeLosses = async () => {
    const before = await asked();
    for (let lost = 0; lost < 3; lost++) {
      let left = 1;
      link.drops = (datagram) => datagram.length > 500 && left-- > 0;
      await sleep(2 * link.delayMs);
    }
    return (await asked()) - before;
  };
  await expect.poll(requestsForThreeLosses).toBe(3);
});
