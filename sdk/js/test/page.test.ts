// The meeting page that is embedded in the binary, used as a newcomer would.
import type { Page } from "puppeteer-core";
import { expect, test } from "vitest";
import { useRig } from "./rig.js";

const rig = useRig();

const texts = (page: Page, selector: string) =>
  page.$$eval(selector, (all) => all.map((each) => each.textContent));
const playing = (page: Page) =>
  page.$$eval("video", (all) => all.filter((video) => video.videoWidth > 0 && !video.paused).length);

async function enter(page: Page, synthetic: boolean): Promise<void> {
  await page.waitForSelector("#lobby:not([hidden])");
  await page.$eval("input#synthetic", (box, checked) => void Object.assign(box, { checked }), synthetic);
  await page.click("#enter");
}

test("alone under `lantern dev`, one click kills the worker and shows the gap", async () => {
  const name = "<b>Ada</b>";
  const page = await rig.browsers.open("chromium", `${rig.cluster.origin}/?room=alone`);
  await page.locator("#name").fill(name);
  await enter(page, true);
  await expect.poll(() => texts(page, "#state")).toEqual(["connected"]);
  const [worker] = await texts(page, "#worker");
  await page.click('[data-fault="kill"]');
  const ms = expect.stringMatching(/^\d+ ms$/);
  await expect
    .poll(() => texts(page, "#gaps td"))
    .toEqual([expect.stringContaining(`kill ${worker} →`), ms, ms]);
  expect(await texts(page, "#worker")).not.toEqual([worker]);
  expect(await texts(page, "bdi")).toEqual([`${name} (you)`, "Amber (test)"]);
  expect(await playing(page)).toBe(2);
  await page.browserContext().close();
});

test("from a gateway it takes a token, has no panel, and pages its tiles on a phone", async () => {
  const { dev, gateways } = rig.cluster;
  const origin = `http://${new URL(gateways[0] ?? "").host}`;
  const page = await rig.browsers.open("firefox", `${origin}/#token=${await dev.token("paged", "Ada")}`);
  await page.setViewport({ width: 390, height: 800 });
  for (const name of ["B", "C", "D", "E"]) await rig.cluster.guest("paged", name);
  await enter(page, false);
  await expect.poll(() => playing(page)).toBe(4);
  expect(await page.evaluate(() => location.href)).toBe(`${origin}/`);
  expect(await page.$("#panel[hidden]")).not.toBeNull();
  await page.click("#next");
  await expect.poll(() => texts(page, "#page")).toEqual(["2 / 2"]);
  await expect.poll(() => playing(page)).toBe(1);
  await page.click("#leave");
  await page.waitForSelector("#lobby:not([hidden])");
});
