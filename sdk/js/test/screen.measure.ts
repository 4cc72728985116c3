// A real captured tab of dense text, seen over a thin link.
import { expect, onTestFinished, test } from "vitest";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const pages = Number(process.env.PAGES ?? 8);

/** Fills the tab with new text under a band of the page's own grey. */
function turnPage(number: number): void {
  const word = () =>
    Math.random()
      .toString(36)
      .slice(2, 4 + Math.random() * 8);
  const text = Array.from({ length: 5000 }, word).join(" ");
  document.body.style.cssText = "margin: 0; overflow: hidden; font: 15px serif; background: white";
  document.body.innerHTML = `<div style="height: 60px; background: hsl(0 0% ${(number % 10) * 10}%)"></div>${text}`;
}

/** Which page the viewer's element shows, and at what width. */
function readPage(): [number, number] | undefined {
  const video = probe.videos["ada screen"];
  const pen = new OffscreenCanvas(1, 1).getContext("2d");
  if (!video?.videoWidth || !pen) return undefined;
  pen.drawImage(video, video.videoWidth / 2, video.videoHeight / 40, 1, 1, 0, 0, 1, 1);
  return [Math.round((pen.getImageData(0, 0, 1, 1).data[1] ?? 0) / 25.5), video.videoWidth];
}

test("a viewer at 1 Mbit/s sees each page within 5 s at full size, and so does one who comes late", async () => {
  const link = new Link();
  link.downlinkBitrate = 1e6;
  const ada = await Participant.join(rig, "chromium", "document", "ada");
  const tab = await ada.shareTab();
  await tab.evaluate(turnPage, 1);
  await sleep(2000);
  const bob = await Participant.join(rig, "chromium", "document", "bob", { link });
  onTestFinished(() => link.close());
  const waits: number[] = [];
  for (let number = 1; number <= 1 + pages; number++) {
    const began = Date.now();
    if (number > 1) await tab.evaluate(turnPage, number);
    await expect.poll(() => bob.page.evaluate(readPage), { timeout: 8000 }).toEqual([number % 10, 1920]);
    waits.push(Date.now() - began);
    if (number <= pages) await sleep(began + 8000 - Date.now());
  }
  console.log(`Each page took ${waits.join(", ")} ms.`);
  expect(Math.max(...waits)).toBeLessThan(5000);
}, 600_000);

// The page is turned this long before its worker is killed, so that the kill finds it at rest, half sent, or being sharpened.
test.each([0, 0.005])("a screen through kills, with %d lost", async (loss) => {
  const links = [0, 1].map(() => Object.assign(new Link(), { delayMs: 80, loss }));
  onTestFinished(() => void links.map((link) => link.close()));
  const ada = await Participant.join(rig, "chromium", `crash ${loss}`, "ada", { link: links[0] });
  const bob = await Participant.join(rig, "chromium", `crash ${loss}`, "bob", { link: links[1] });
  const tab = await ada.shareTab();
  const keyframes = async () =>
    (await ada.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video"))[0]?.keyFramesEncoded ?? 0;
  const leads = [undefined, undefined, ...Array.from({ length: pages }, (_, i) => [0, 500, 2200][i % 3])];
  for (const [index, leadMs] of leads.entries()) {
    await Promise.all([rig.cluster.whole(), ada.standsBy(), bob.standsBy()]);
    const [began, before, number] = [Date.now(), await keyframes(), 2 * index + 1];
    await tab.evaluate(turnPage, leadMs === 2200 ? number - 1 : number);
    await sleep(leadMs ?? 0);
    const at = leadMs === undefined ? began : await rig.cluster.dev.fault("kill", await bob.worker(), 1);
    if (leadMs === 2200) await tab.evaluate(turnPage, number);
    await expect.poll(() => bob.page.evaluate(readPage), { timeout: 12_000 }).toEqual([number % 10, 1920]);
    const tookMs = Date.now() - at;
    await sleep(at + 6000 - Date.now());
    console.log(`| ${leadMs ?? "no kill"} | ${tookMs} ms | ${(await keyframes()) - before} keyframes |`);
  }
  await Promise.all([ada.leave(), bob.leave()]);
});
