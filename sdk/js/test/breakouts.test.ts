// People are moved to another room and back, a hidden viewer is brought on stage, and the app can keep the chat.
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { afterAll, expect, onTestFinished, test } from "vitest";
import { pressed, texts } from "./pages.js";
import { Participant } from "./participant.js";
import { useRig } from "./rig.js";
import { connected, names, visitors, waitingText } from "./visitors.js";

interface Notice {
  type: string;
  sender: { name: string };
  event: { message: { data: string } };
}

const kept = new Set<string>();
const app = createServer(async (request, response) => {
  // A worker may be killed in the middle of a request.
  const { events = [] } = (await json(request).catch(() => ({}))) as { events?: Notice[] };
  for (const { type, sender, event } of events)
    if (type === "message.sent") kept.add(`${sender.name}: ${Buffer.from(event.message.data, "base64")}`);
  response.end();
}).listen(0, "127.0.0.1");
await once(app, "listening");
afterAll(() => void app.close());

const rig = useRig(() => ({
  LANTERN_WEBHOOK_URL: `http://127.0.0.1:${(app.address() as AddressInfo).port}`,
}));
const { enter, host } = visitors(rig);

test("browsers follow a move with their tracks, through a drain and a kill", async () => {
  const people = await Promise.all([
    Participant.join(rig, "chromium", "plenary", "ada", { host: true }),
    Participant.join(rig, "firefox", "plenary", "bob"),
  ]);
  const [ada, bob] = people;
  onTestFinished(async () => void (await Promise.all(people.map((each) => each.leave()))));
  await Promise.all(people.map((each) => each.publish()));
  const meet = async (moves: string[]) => {
    for (const each of people) await expect.poll(() => each.events(/^(moved|error|closed)/)).toEqual(moves);
    await Promise.all([ada.sees("bob camera"), bob.sees("ada camera"), ada.hears(1), bob.hears(1)]);
  };

  // The first room's epoch is then above the second's.
  const first = await ada.worker();
  await rig.cluster.dev.fault("drain", first);
  for (const each of people) await expect.poll(() => each.worker()).not.toBe(first);
  const result = await ada.page.evaluate(() => probe.room.move("everybody", "plenary group 1"));
  expect(result).toEqual({ moved: 2, stayed: 0, absent: 0 });
  const out = "moved from plenary to plenary group 1";
  await meet([out]);

  await rig.cluster.whole();
  const owner = await ada.worker();
  expect(rig.cluster.rooms("move", "plenary group 1", "--to", "plenary", "--everybody")).toContain("2 moved");
  await rig.cluster.dev.fault("kill", owner);
  await meet([out, "moved from plenary group 1 to plenary"]);
});

test("on the meeting page a host keeps the chat, brings a viewer on stage, and opens a breakout", async () => {
  const ada = await host("class", "messageWebhooks");
  const bob = await enter("room=class&invited", "Bob");
  await connected(bob);
  await bob.click("#show-chat");
  await bob.waitForSelector("#kept", { visible: true });
  await bob.type("#chat input", "<i>héllo</i>\n");
  await expect.poll(() => texts(ada, "#chat li")).toEqual(["Bob <i>héllo</i>"]);
  await expect.poll(() => [...kept]).toEqual(["Bob: <i>héllo</i>"]);

  const gateway = new URL(rig.cluster.gateways[0] ?? "").host;
  const token = rig.cluster.token("class", "Cy", "subscribe,hidden");
  const cy = await rig.browsers.open("chromium", `http://${gateway}/#token=${token}`);
  onTestFinished(() => cy.browserContext().close());
  await cy.locator("#synthetic").click();
  await cy.click("#enter");
  await cy.locator("#ask").click();
  expect(await names(ada)).toEqual(["Ada", "Bob"]);
  await ada.locator("#asking .admit").click();
  await cy.locator("#microphone:enabled").click();
  await expect.poll(() => texts(ada, "#people bdi")).toContain("Cy");

  await ada.select("#people li:nth-child(2) .move", "class group 2");
  await expect.poll(() => texts(bob, "#title")).toEqual(["class group 2"]);
  await expect.poll(() => names(ada)).toEqual(["Ada", "Cy"]);
  await ada.select("#move-all", "class group 2");
  await expect
    .poll(async () => (await texts(ada, "#people bdi")).sort())
    .toEqual(["Ada (host, muted)", "Bob", "Cy"]);
  expect(await pressed(bob)).toEqual(["microphone", "camera"]);
});

test("a host sees her breakouts and calls them back, and finds her recording, through a kill", async () => {
  const ada = await host("workshop");
  const bob = await enter("room=workshop&invited", "Bob");
  await connected(bob);
  await ada.click("#record", { count: 2, delay: 100 });
  await bob.click("#show-chat");
  await bob.type("#chat input", "hello\n");
  await expect.poll(() => texts(bob, "#chat li")).toEqual(["Bob hello"]);

  await ada.focus("#move-all");
  await ada.keyboard.press("ArrowDown");
  await expect.poll(() => texts(ada, "#toast")).toEqual(["Press Enter to move."]);
  await ada.focus("#people li:nth-child(2) .move");
  for (const key of ["ArrowDown", "ArrowDown", "Enter"] as const) await ada.keyboard.press(key);
  await expect.poll(() => texts(bob, "#chat li")).toEqual(["Bob hello", "You are now in workshop group 2."]);
  await expect.poll(() => texts(ada, "#groups li")).toEqual(["workshop group 2 Bob"]);

  await bob.reload();
  await bob.locator("#enter").click();
  await connected(bob);
  expect(await texts(bob, "#title")).toEqual(["workshop group 2"]);
  await rig.cluster.dev.fault("kill", JSON.parse(rig.cluster.rooms("show", "workshop", "--json")).worker);
  await ada.locator("#recall").click();
  await expect.poll(() => texts(bob, "#title")).toEqual(["workshop"]);
  await expect.poll(() => texts(ada, "#groups li")).toEqual([]);

  await expect.poll(() => texts(bob, "#recording")).toEqual(["Recording"]);
  await ada.click("#record");
  const link = await ada.waitForSelector("#films a");
  const film = await fetch((await link?.evaluate(({ href }) => href)) ?? "");
  expect(film.headers.get("content-type")).toBe("video/mp4");
  expect((await film.arrayBuffer()).byteLength).toBeGreaterThan(1000);
});

test("a breakout leads no stranger past the lock, and what a host decides there holds in the main room", async () => {
  const ada = await host("seminar");
  const [bob, cy] = [await enter("room=seminar&invited", "Bob"), await enter("room=seminar&invited", "Cy")];
  await expect.poll(async () => (await names(ada)).sort()).toEqual(["Ada", "Bob", "Cy"]);
  await ada.locator('[data-rule="locked"]').click();
  await ada.select("#move-all", "seminar group 1");
  for (const page of [ada, bob, cy])
    await expect.poll(() => texts(page, "#title")).toEqual(["seminar group 1"]);
  await expect.poll(async () => (await names(ada)).sort()).toEqual(["Ada", "Bob", "Cy"]);

  const stranger = await enter("room=seminar+group+1", "Eve");
  await expect
    .poll(() => texts(stranger, "#notice"))
    .toEqual([expect.stringContaining("that is a breakout")]);
  await stranger.evaluate(() => sessionStorage.setItem("breakout of seminar", "seminar group 1"));
  await stranger.goto(`${rig.cluster.origin}/?room=seminar`);
  await stranger.locator("#enter").click();
  await expect.poll(() => texts(stranger, "#enter")).toEqual([waitingText]);

  const decide = async (name: string, control: string) => {
    const carried = ada.waitForResponse((response) => response.url().endsWith("/dev/decision"));
    await ada.click(`#people li:nth-child(${(await names(ada)).indexOf(name) + 1}) ${control}`);
    await carried;
  };
  await decide("Cy", '[data-control="publish"]');
  await decide("Bob", ".remove");
  await expect.poll(() => texts(bob, "#notice")).toEqual([expect.stringContaining("removed")]);
  await Promise.all([bob.waitForNavigation(), bob.locator("#enter").click()]);
  await expect.poll(() => texts(bob, "#notice")).toEqual([expect.stringContaining("or not let in")]);

  await Promise.all([cy.waitForNavigation(), cy.click("#leave")]);
  await cy.locator("#enter").click();
  await connected(cy);
  const { participants } = JSON.parse(rig.cluster.rooms("show", "seminar", "--json")).roster;
  expect(participants).toHaveLength(1);
  expect(participants[0].grants.publish).toBeFalsy();
});
