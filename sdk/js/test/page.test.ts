// The meeting page that is embedded in the binary, used as a newcomer would.
import type { Page } from "puppeteer-core";
import { expect, onTestFinished, test } from "vitest";
import { Error_Code } from "../src/gen/signalpb/room_pb.js";
import { Link } from "./link.js";
import { fakeDevices, inject, noteSocket, pressed, texts } from "./pages.js";
import { Participant } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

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
  const [successor] = await texts(page, "#worker");
  await rig.cluster.dev.fault("pause", successor ?? "", 2000);
  await expect
    .poll(() => texts(page, "#gaps td"))
    .toContainEqual(expect.stringContaining(`pause ${successor} →`));
  expect(await texts(page, "#down")).toEqual([expect.stringContaining(successor ?? "")]);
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

test("Join stays where it is when the camera's preview comes", async () => {
  const page = await rig.browsers.open("chromium", "about:blank");
  onTestFinished(() => page.browserContext().close());
  await page.browserContext().overridePermissions(rig.cluster.origin, ["camera"]);
  await page.evaluateOnNewDocument(() => {
    navigator.mediaDevices.getUserMedia = () =>
      new Promise((answer) => Object.assign(globalThis, { answer }));
  });
  await page.goto(rig.cluster.origin);
  await page.waitForSelector("#lobby:not([hidden])");
  const place = () => page.$eval("#enter", (button) => button.getBoundingClientRect().top);
  const before = await place();
  await page.waitForFunction("globalThis.answer");
  await page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 480 });
    setInterval(() => canvas.getContext("2d")?.fillRect(0, 0, 1, 1), 50);
    Reflect.get(globalThis, "answer")(canvas.captureStream());
  });
  await expect.poll(() => playing(page)).toBe(1);
  expect(await place()).toBe(before);
});

async function openWithDevices(url: string): Promise<Page> {
  const page = await rig.browsers.open("chromium", "about:blank");
  await page.evaluateOnNewDocument(fakeDevices);
  await page.goto(url);
  onTestFinished(() => page.browserContext().close());
  return page;
}

test("a camera or a share that is cancelled while reconnecting is never sent", async () => {
  const link = new Link();
  onTestFinished(() => link.close());
  const { host } = new URL(await link.toGateway(rig.cluster.gateways[0] ?? ""));
  const page = await openWithDevices(`http://${host}/#token=${await rig.cluster.dev.token("cancel", "ada")}`);
  const bob = await Participant.join(rig, "chromium", "cancel", "bob");
  const sent = () =>
    bob.page.evaluate(() => [...probe.room.tracks.values()].map(({ source, muted }) => `${source} ${muted}`));
  await enter(page, false);
  await expect.poll(sent).toHaveLength(2);
  await page.click("#camera");
  await expect.poll(sent).toHaveLength(1);

  link.signallingCut = true;
  await expect.poll(() => texts(page, "#state")).toEqual(["reconnecting"]);
  for (const button of ["#camera", "#screen"]) await page.click(button, { count: 2, delay: 50 });
  expect(await pressed(page)).toEqual(["microphone"]);
  expect.soft(await page.evaluate("captures()")).toEqual({ ever: 4, live: 1 });
  await page.click("#microphone");
  link.signallingCut = false;
  await expect.poll(sent, { timeout: 10_000 }).toEqual(["microphone true"]);
  expect(await pressed(page)).toEqual([]);
  await bob.leave();
});

test("a reload keeps the choice of a test picture, and of what is switched off", async () => {
  const page = await openWithDevices(`${rig.cluster.origin}/?room=reload`);
  await page.locator("#synthetic").click();
  const joinAfterReload = async () => {
    await page.reload();
    await page.locator("#enter").click();
    await expect.poll(() => texts(page, "#state")).toEqual(["connected"]);
  };
  await joinAfterReload();
  await expect.poll(() => pressed(page)).toEqual(["microphone", "camera"]);
  expect(await page.evaluate("captures()")).toEqual({ ever: 0, live: 0 });
  await page.click("#microphone");
  await joinAfterReload();
  await expect.poll(() => pressed(page)).toEqual(["camera"]);
});

test("each device that fails has its own lasting reason, and no tone takes its place", async () => {
  const page = await openWithDevices(`${rig.cluster.origin}/?room=refused`);
  await page.locator("#enter").click();
  await expect
    .poll(() => texts(page, "#banners p:not([hidden])"))
    .toEqual(["No microphone: It is in use.", "No camera: It is blocked."]);
  expect(await pressed(page)).toEqual([]);
});

test("the others are seen again after a rejoin, though their ids are the same", async () => {
  const bob = await Participant.join(rig, "chromium", "again", "bob");
  await bob.publish();
  const page = await openWithDevices(`${rig.cluster.origin}/?room=again`);
  await page.evaluate(noteSocket);
  await page.locator("#enter").click();
  const frames = () =>
    page
      .$eval(
        ".tile + .tile video",
        (video) => (video as HTMLVideoElement).getVideoPlaybackQuality().totalVideoFrames,
      )
      .catch(() => 0);
  await expect.poll(frames).toBeGreaterThan(5);
  await inject(page, { case: "closed", value: { code: Error_Code.REJOIN } });
  await expect.poll(() => bob.events(/^joined Guest/)).toHaveLength(2);
  await expect.poll(() => texts(page, "#state")).toEqual(["connected"]);
  await expect.poll(frames).toBeGreaterThan((await frames()) + 5);
  await bob.leave();
});

test("a reload whose goodbye is lost leaves no ghost", async () => {
  const page = await openWithDevices(`${rig.cluster.origin}/`);
  await page.locator("#room").fill("Ghost");
  const bob = await Participant.join(rig, "chromium", "ghost", "bob");
  await page.bringToFront();
  await page.locator("#enter").click();
  await expect.poll(() => bob.events(/Guest/)).toContain("joined Guest");
  await page.evaluate(() => void Object.assign(WebSocket.prototype, { send: () => {} }));
  await page.reload();
  await page.locator("#enter").click();
  await expect
    .poll(() => bob.events(/^(joined|left) Guest/))
    .toEqual(["joined Guest", "left Guest", "joined Guest"]);
  await bob.leave();
});

test("on a phone, both of two screens can be read, and a talker without a tile is named", async () => {
  const others = await Promise.all(
    ["B", "C"].map((name) => Participant.join(rig, "chromium", "crowd", name, { videoSlots: 0 })),
  );
  for (const other of others)
    await other.page.evaluate(() => probe.film({ width: 320, fps: 5, source: "screen" }));
  await others[1]?.page.evaluate(() => probe.speak());
  const page = await openWithDevices(`${rig.cluster.origin}/?room=crowd`);
  await page.setViewport({ width: 390, height: 800 });
  await page.locator("#enter").click();
  await expect.poll(() => texts(page, ".screen bdi")).toEqual(["C (screen)", "B (screen)"]);
  await expect.poll(() => texts(page, "#talking:not([hidden])")).toEqual(["Talking: C"]);
  await page.click("#count");
  await expect
    .poll(async () => (await texts(page, "#people bdi")).map((text) => text?.split(" ")[0]).sort())
    .toEqual(["B", "C", "Guest"]);
  await Promise.all(others.map((other) => other.leave()));
});

test("on a phone, a hidden watcher counts one person, and neither a banner nor a long name covers much", async () => {
  const name = "Bartholomew ".repeat(5).trim();
  const other = await Participant.join(rig, "chromium", "watched", name, { videoSlots: 0 });
  await other.page.evaluate(() => probe.film({ width: 320, fps: 5, source: "screen" }));
  const { host } = new URL(rig.cluster.gateways[0] ?? "");
  const watcher = await openWithDevices(
    `http://${host}/#token=${rig.cluster.token("watched", "watcher", "subscribe,hidden")}`,
  );
  await watcher.setViewport({ width: 390, height: 800 });
  await watcher.locator("#enter").click();
  await expect.poll(() => texts(watcher, "#count")).toEqual(["1 person"]);
  const box = (page: Page, selector: string) =>
    page.$eval(selector, (each) => each.getBoundingClientRect().toJSON());
  await watcher.waitForSelector(".screen");
  const [tile, caption] = await Promise.all(
    [".tile:not(.screen)", ".tile:not(.screen) bdi"].map((each) => box(watcher, each)),
  );
  expect.soft(caption.height).toBeLessThan(tile.height / 3);

  const refused = await openWithDevices(`${rig.cluster.origin}/?room=refused-on-a-phone`);
  await refused.setViewport({ width: 390, height: 800 });
  await refused.locator("#enter").click();
  await expect.poll(() => texts(refused, "#banners p:not([hidden])")).toHaveLength(2);
  expect((await box(refused, "#banners")).bottom).toBeLessThan((await box(refused, "#panel")).top);
  await other.leave();
});

test("with the server gone, Leave ends in the lobby with a plain message", async () => {
  const link = new Link();
  onTestFinished(() => link.close());
  const { host } = new URL(await link.toGateway(rig.cluster.gateways[0] ?? ""));
  const page = await openWithDevices(`http://${host}/#token=${await rig.cluster.dev.token("gone", "ada")}`);
  await page.locator("#enter").click();
  await expect.poll(() => pressed(page)).toHaveLength(2);
  link.refusing = true;
  link.stallGateways();
  await page.click("#leave");
  await expect
    .poll(() => texts(page, "#lobby:not([hidden]) #notice"))
    .toEqual(["The server cannot be reached."]);
  expect(await page.evaluate("captures()")).toMatchObject({ live: 0 });
});
