// A dense page takes about two seconds to send, so a crash must not cost a viewer all of one. `screen.measure.ts` has the times.
import { expect, test } from "vitest";
import { expectIfQuiet } from "./limits.js";
import { Participant } from "./participant.js";
import { useRig } from "./rig.js";
import { atRest, readPage, turnAndSendPart, turnPage } from "./slides.js";

const rig = useRig();

test("a page that a crash has cut is shown small at first, and then whole", async () => {
  const ada = await Participant.join(rig, "chromium", "cut page", "ada");
  const bob = await Participant.join(rig, "chromium", "cut page", "bob");
  const tab = await ada.shareTab();
  await expect.poll(() => bob.page.evaluate(readPage)).toEqual([expect.anything(), 1920]);
  await Promise.all([ada.standsBy(), bob.standsBy(), atRest(ada)]);
  await bob.page.evaluate(() => {
    const video = probe.videos["ada screen"];
    video?.addEventListener("resize", () => probe.events.push(`width ${video.videoWidth}`));
  });
  const worker = await bob.worker();
  await turnAndSendPart(ada, () => tab.evaluate(turnPage, 1));
  await rig.cluster.dev.fault("kill", worker, 1);
  await expect.poll(() => bob.page.evaluate(readPage)).toEqual([1, 1920]);
  // On a machine that stands still for a second, the page has left before the kill.
  expectIfQuiet(await bob.events(/^width/), "the widths").toEqual(["width 960", "width 1920"]);
});
