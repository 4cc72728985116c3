// What is captured and sent is what the buttons say.
import { once } from "node:events";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { startApp } from "./app.js";
import { Visitor } from "./visitor.js";

/** Returns the app, its host, and Bob, who is on stage. */
async function stage() {
  const app = await startApp();
  const host = await Visitor.open("chromium", "Hana", app.hostLink, app.gateway);
  const bob = await Visitor.open("chromium", "Bob", app.guestLink, app.gateway);
  await bob.page.evaluate(() => {
    const capture = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
    globalThis.captured = [];
    navigator.mediaDevices.getUserMedia = async (wanted) => {
      const stream = await capture(wanted);
      captured.push(...stream.getTracks());
      return stream;
    };
    navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({ video: true });
  });
  for (const label of ["Admit Bob", "Promote Bob"]) await host.press(label);
  const tracks = () =>
    (JSON.parse(app.show("--json")).roster.tracks ?? []).map(({ source, muted }) => `${source}${muted ? " muted" : ""}`).sort();
  const capturing = () => bob.page.evaluate(() => captured.filter(({ readyState }) => readyState === "live").length);
  return { app, host, bob, tracks, capturing };
}

test("two presses of Start camera send one microphone, and the end stops all capture", async () => {
  const { host, bob, tracks, capturing } = await stage();
  await bob.reads("Start camera");
  await bob.page.evaluate(() => {
    for (const _ of [1, 2]) [...document.querySelectorAll("button")].find((each) => each.textContent === "Start camera")?.click();
  });
  await bob.press("Share");
  await bob.press("Mute");
  await bob.reads("Unmute");
  expect.soft(await capturing()).toBe(3);
  await expect.poll(tracks, { timeout: 5000 }).toEqual(["SOURCE_CAMERA", "SOURCE_MICROPHONE muted", "SOURCE_SCREEN"]);
  await host.press("End");
  await expect.poll(capturing).toBe(0);
});

test("somebody who was silenced first has one camera, and nothing once demoted", async () => {
  const { host, bob, tracks, capturing } = await stage();
  await host.press("Silence Bob");
  await host.reads("Allow Bob");
  await sleep(500);
  await bob.press("Start camera");
  await expect.poll(tracks, { timeout: 5000 }).toEqual(["SOURCE_CAMERA", "SOURCE_MICROPHONE muted"]);
  expect(await bob.text()).not.toContain("Start camera");
  await bob.press("Share");
  await host.press("Demote Bob");
  await expect.poll(capturing).toBe(0);
});

test("a share that the app mutes ends, with its sound, and can be begun again", async () => {
  const { app, bob, tracks, capturing } = await stage();
  await bob.page.evaluate(() => {
    navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({ video: true, audio: true });
  });
  await bob.press("Share");
  await expect.poll(tracks).toEqual(["SOURCE_SCREEN", "SOURCE_SCREEN_AUDIO"]);
  const { id } = JSON.parse(app.show("--json")).roster.tracks.find(({ source }) => source === "SOURCE_SCREEN");
  expect((await app.admin("POST", `/tracks/${id}/mute`)).ok).toBe(true);
  await expect.poll(tracks, { timeout: 5000 }).toEqual([]);
  expect(await capturing()).toBe(0);
  await bob.press("Share");
  await expect.poll(tracks).toEqual(["SOURCE_SCREEN", "SOURCE_SCREEN_AUDIO"]);
});

test("both links in one browser are two people", async () => {
  const app = await startApp();
  const host = await Visitor.open("chromium", "Hana", app.hostLink, app.gateway);
  await host.reads("Hana: on stage");
  const tab = await host.browser.newPage();
  await tab.goto(app.guestLink);
  await tab.type("input", "Dee\n");
  await expect.poll(() => host.text(), { timeout: 5000 }).toContain("Admit Dee");
});

test("two guests' tabs in one browser are two people", async () => {
  const app = await startApp();
  const host = await Visitor.open("chromium", "Hana", app.hostLink, app.gateway);
  const bob = await Visitor.open("chromium", "Bob", app.guestLink, app.gateway);
  await host.reads("Admit Bob");
  const cy = await bob.browser.newPage();
  await cy.goto(app.guestLink);
  await cy.type("input", "Cy\n");
  await host.reads("Admit Cy");
  await host.press("Admit Bob");
  await host.reads("Bob: audience");
  expect(await host.text()).toContain("Admit Cy");
});

test("somebody who is silenced is not heard through a shared screen", async () => {
  const { host, bob, tracks } = await stage();
  await bob.page.evaluate(() => {
    navigator.mediaDevices.getDisplayMedia = () => navigator.mediaDevices.getUserMedia({ video: true, audio: true });
  });
  await bob.press("Share");
  await expect.poll(tracks).toEqual(["SOURCE_SCREEN", "SOURCE_SCREEN_AUDIO"]);
  await host.press("Silence Bob");
  await expect.poll(tracks).toEqual(["SOURCE_SCREEN", "SOURCE_SCREEN_AUDIO muted"]);
  await host.press("Allow Bob");
  await expect.poll(tracks).toEqual(["SOURCE_SCREEN", "SOURCE_SCREEN_AUDIO"]);
});

test("Back leaves the meeting at once, and End leaves no button", async () => {
  const { app, host, bob } = await stage();
  await bob.reads("Start camera");
  await bob.page.goBack();
  await expect.poll(() => host.text(), { timeout: 10_000 }).not.toContain("Bob");

  await Visitor.open("chromium", "Cy", app.guestLink, app.gateway);
  await host.press("Admit Cy");
  await host.reads("Promote Cy");
  await host.press("End");
  await host.reads("has ended");
  expect(await host.page.$$eval("button", (all) => all.filter((each) => each.checkVisibility()).length)).toBe(0);
});

test("everybody is told of a recording, of its recorder's death and of its end", async () => {
  const app = await startApp();
  const host = await Visitor.open("chromium", "Hana", app.hostLink, app.gateway);
  await host.press("Record");
  await host.reads("being recorded");
  expect(app.show()).toContain("recorder");
  await fetch(`${app.panel}/dev/fault`, { method: "POST", body: JSON.stringify({ do: "kill", target: "rec1", for_ms: 6000 }) });
  await expect.poll(() => host.text(), { timeout: 5000 }).toContain("The recording is interrupted");
  await host.reads("being recorded");
  await host.press("Stop recording");
  await expect.poll(() => host.text()).not.toContain("being recorded");
  expect(JSON.parse(app.show("--json")).hidden).toEqual([]);
});

test("a malformed request does not end the server", async () => {
  const { guestLink } = await startApp();
  const socket = connect(new URL(guestLink).port, "127.0.0.1").end("GET *:x HTTP/1.1\r\nHost: app\r\n\r\n");
  await once(socket.resume(), "close");
  expect((await fetch(guestLink)).status).toBe(200);
});

test("Mute shows at once, though the room does not answer", async () => {
  const { bob } = await stage();
  await bob.press("Start camera");
  await bob.reads("Mute");
  await bob.page.evaluate(() => void Object.assign(WebSocket.prototype, { send() {} }));
  await bob.press("Mute");
  expect(await bob.text()).toContain("Unmute");
});
