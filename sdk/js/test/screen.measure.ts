// A real captured tab of dense text, seen over a thin link.
import { expect, onTestFinished, test } from "vitest";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";
import { atRest, readPage, turnAndSendPart, turnPage } from "./slides.js";

const rig = useRig();
const pages = Number(process.env.PAGES ?? 8);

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

// Each kill finds a page partly sent. The first page has none.
test.each([0, 0.005])("a screen through kills, with %d lost", async (loss) => {
  const links = [0, 1].map(() => Object.assign(new Link(), { delayMs: 80, loss }));
  onTestFinished(() => void links.map((link) => link.close()));
  const ada = await Participant.join(rig, "chromium", `crash ${loss}`, "ada", { link: links[0] });
  const bob = await Participant.join(rig, "chromium", `crash ${loss}`, "bob", { link: links[1] });
  const tab = await ada.shareTab();
  const shown = () => expect.poll(() => bob.page.evaluate(readPage), { timeout: 12_000, interval: 50 });
  console.log("| Fault | First picture | Full size |");
  for (let number = 1; number <= 1 + pages; number++) {
    await Promise.all([rig.cluster.whole(), ada.standsBy(), bob.standsBy(), atRest(ada)]);
    const [began, worker] = [Date.now(), await bob.worker()];
    await turnAndSendPart(ada, () => tab.evaluate(turnPage, number));
    await sleep((number % 3) * 250);
    const at = number === 1 ? began : await rig.cluster.dev.fault("kill", worker, 1);
    await shown().toEqual([number % 10, expect.anything()]);
    const firstMs = Date.now() - at;
    await shown().toEqual([number % 10, 1920]);
    console.log(`| ${number === 1 ? "none" : "kill"} | ${firstMs} ms | ${Date.now() - at} ms |`);
  }
  await Promise.all([ada.leave(), bob.leave()]);
});
