// The meeting page and the quickstart's app say what has gone wrong.
import { readFileSync } from "node:fs";
import { expect, onTestFinished, test } from "vitest";
import { Error_Code } from "../src/gen/signalpb/room_pb.js";
import { inject, pressed, texts } from "./pages.js";
import { useRig } from "./rig.js";
import { connected, visitors } from "./visitors.js";

const rig = useRig();

const { open, enter, host } = visitors(rig);

test("a device is not shown as on while the browser asks, and a refusal is explained again after a reload", async () => {
  const ada = await open("room=refused", "Ada");
  await ada.evaluate(() => {
    const answer = new Promise<never>((_, refuse) => Object.assign(globalThis, { refuse }));
    navigator.mediaDevices.getUserMedia = () => answer;
  });
  await ada.click("#enter");
  await connected(ada);
  const notice = () => texts(ada, "#camera-trouble:not([hidden])");
  await expect.poll(notice).toEqual([expect.stringContaining("allow it")]);
  expect.soft(await pressed(ada)).toEqual([]);
  await ada.evaluate('refuse(new Error("it is blocked"))');
  await expect.poll(notice).toEqual(["No camera: It is blocked."]);
  await ada.reload();
  await ada.locator("#enter").click();
  await expect.poll(notice).toEqual(["No camera: It is blocked."]);
});

test("a notice about a device can be dismissed, and comes again at the next failure", async () => {
  const ada = await enter("room=refused-twice", "Ada");
  const notice = () => texts(ada, "#camera-trouble:not([hidden])");
  await expect.poll(notice).toEqual(["No camera: It is blocked."]);
  await ada.click("#camera-trouble input");
  expect(await notice()).toEqual([]);
  await ada.click("#camera");
  await expect.poll(notice).toEqual(["No camera: It is blocked."]);
});

test("a knock keeps clear of the panel, and the names of talkers take one line on a phone", async () => {
  const ada = await host("layout", "waitingRoom");
  await enter("room=layout&invited", "Bob");
  const box = async (selector: string) => (await ada.waitForSelector(selector))?.boundingBox();
  const [knock, panel] = [await box("#guests li"), await box("#panel")];
  expect.soft(knock && panel && panel.x - knock.x - knock.width).toBeGreaterThanOrEqual(0);
  await ada.setViewport({ width: 320, height: 568 });
  const { width, height } = await ada.$eval("#talking", (line) => {
    Object.assign(line, { hidden: false, textContent: `Talking: ${"Augusta Ada King, ".repeat(9)}` });
    return line.getBoundingClientRect().toJSON();
  });
  expect(width).toBeLessThanOrEqual(320);
  expect(height).toBeLessThan(40);
});

test("a rejoin that finds the lock gone says so", async () => {
  const ada = await host("anew", "locked");
  // Ada's next token is held back until the lock has gone.
  await ada.evaluate(() => {
    const [original, held] = [fetch, new Promise((release) => Object.assign(globalThis, { release }))];
    globalThis.fetch = (...args) => held.then(() => original(...args));
  });
  await inject(ada, { case: "closed", value: { code: Error_Code.REJOIN } });
  rig.cluster.rooms("policy", "anew", "locked=false");
  await ada.evaluate("release()");
  await expect
    .poll(() => texts(ada, "#lost-rules:not([hidden]) span"))
    .toEqual([expect.stringContaining("its lock")]);
  await ada.click("#lost-rules button");
  expect(await texts(ada, "#lost-rules:not([hidden])")).toEqual([]);
});

test("somebody who is barred is told how to get in, and whoever next finds the room empty is its host", async () => {
  const ada = await host("barred");
  const bob = await enter("room=barred&invited", "Bob");
  await connected(bob);
  await Promise.all([bob.waitForNavigation(), ada.locator("li + li .remove").click()]);
  await Promise.all([bob.waitForNavigation(), bob.locator("#enter").click()]);
  await expect.poll(() => texts(bob, "#notice")).toEqual([expect.stringContaining("private window")]);
  await Promise.all([ada.waitForNavigation(), ada.click("#leave")]);
  await host("barred");
});

test("the quickstart's app says that the camera was refused, and can be tried again", async () => {
  const manual = readFileSync(new URL("../../../docs/quickstart.md", import.meta.url), "utf8");
  const [, markup, script] = /```html\n(.*)<script.*?import.*?;(.*)<\/script>/s.exec(manual) ?? [];
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  const access = {
    url: rig.cluster.gateways[0] ?? "",
    token: await rig.cluster.dev.token("quickstart", "Ada"),
  };
  await page.evaluate(
    async (access, markup) => {
      await probe.join(access); // That gives the app the SDK's Room.
      location.hash = `gateway=${access.url}&token=${access.token}`;
      document.body.innerHTML = markup;
      navigator.mediaDevices.getUserMedia = () => Promise.reject(new DOMException("Permission denied"));
    },
    access,
    markup ?? "",
  );
  await page.evaluate(`{ const Room = probe.room.constructor; ${script} }`);
  await page.click("#join");
  await expect.poll(() => texts(page, "#join:enabled, #state")).toEqual(["Join", "Permission denied"]);
});
