// What the meeting page tells a host about the rooms that she is not in, and about her role. Bug 4190.
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "puppeteer-core";
import { expect, test } from "vitest";
import { texts } from "./pages.js";
import { useRig } from "./rig.js";
import { connected, names, visitors } from "./visitors.js";

const rig = useRig();
const { enter, host } = visitors(rig);

const isIn = (page: Page, room: string) => expect.poll(() => texts(page, "#title")).toEqual([room]);

async function guest(room: string, name: string): Promise<Page> {
  const page = await enter(`room=${room}&invited`, name);
  await connected(page);
  return page;
}

test("a host in a breakout sees who knocks, and hears that the main room's recording has ended", async () => {
  const ada = await host("away", "waitingRoom");
  await ada.click("#record");
  await expect.poll(() => texts(ada, "#recording")).toEqual(["Recording"]);
  const [{ id }] = JSON.parse(rig.cluster.rooms("show", "away", "--json")).recordings;
  await ada.select("#move-all", "away group 1");
  await isIn(ada, "away group 1");
  await ada.click("#count");

  await enter("room=away&invited", "Bob");
  await expect.poll(() => texts(ada, "#guests-elsewhere li")).toEqual(["Bob is waiting to join away"]);
  rig.cluster.admin("recordings", "stop", "away", id);
  await expect
    .poll(() => texts(ada, "#toast"))
    .toEqual([expect.stringContaining("The recording of away has ended")]);
});

test("somebody who is made a host is told, and gets the breakouts and the films of earlier meetings", async () => {
  const folder = join(rig.cluster.recordings, "promoted", "old");
  mkdirSync(folder, { recursive: true });
  writeFileSync(join(folder, "recording.mp4"), "a film");
  const result = { id: "old", format: "mp4", files: [{ name: "recording.mp4" }] };
  writeFileSync(join(folder, "recording.json"), JSON.stringify(result));

  const [ada, bob] = [await host("promoted"), await guest("promoted", "Bob")];
  await ada.locator('#people li + li [data-control="moderate"]').click();
  await expect.poll(() => texts(bob, "#toast")).toEqual(["You are now a host."]);
  await bob.click("#count");
  const link = await bob.waitForSelector("#films a");
  const url = (await link?.evaluate(({ href }) => href)) ?? "";
  expect(await (await fetch(url)).text()).toBe("a film");
  await bob.select("#people li:first-child .move", "promoted group 3");
  await expect.poll(() => texts(bob, "#groups li")).toEqual(["promoted group 3 Ada"]);

  const stranger = new URL(url);
  stranger.searchParams.set("token", await rig.cluster.dev.token("promoted", "Eve"));
  expect((await fetch(stranger)).status).toBe(404);
});

test("somebody who is in the lobby while her breakout is called back joins the main room", async () => {
  const ada = await host("recalled");
  const [bob, cy] = [await guest("recalled", "Bob"), await guest("recalled", "Cy")];
  await expect.poll(() => names(ada)).toEqual(["Ada", "Bob", "Cy"]);
  for (const page of [bob, cy]) {
    await ada.select("#people li:nth-child(2) .move", "recalled group 1");
    await isIn(page, "recalled group 1");
    await expect.poll(() => names(ada)).not.toContain(page === bob ? "Bob" : "Cy");
  }
  await bob.reload();
  await ada.locator("#recall").click();
  await isIn(cy, "recalled");
  await bob.locator("#enter").click();
  await connected(bob);
  expect(await texts(bob, "#title")).toEqual(["recalled"]);
});

test("a kill in the main room and one in a breakout are two rows, and two changes of server", async () => {
  const ada = await host("twice");
  for (const [kills, room] of ["twice", "twice group 1"].entries()) {
    if (kills) await ada.select("#move-all", room);
    await isIn(ada, room);
    await connected(ada);
    await rig.cluster.whole();
    await rig.cluster.dev.fault("kill", JSON.parse(rig.cluster.rooms("show", room, "--json")).worker, 1);
    await expect.poll(async () => (await texts(ada, "#gaps tr")).length).toBeGreaterThan(kills);
  }
  await ada.click("#summary summary");
  await expect
    .poll(() => texts(ada, "#summary p"))
    .toEqual([expect.stringMatching(/Changes of server: [2-9]/)]);
});

test("the chat says that nothing keeps it, sends no blank line, and leaves a reader where she is", async () => {
  const [ada, bob] = [await host("chatty", "messageWebhooks"), await guest("chatty", "Bob")];
  await ada.click("#count");
  for (const page of [ada, bob]) await page.click("#show-chat");
  expect(await texts(ada, "#kept")).toEqual([expect.stringMatching(/^Nothing keeps/)]);
  await bob.type("#chat input", "   \n");
  await bob.$eval("#chat input", (field) => Object.assign(field, { value: "many words ".repeat(180) }));
  await bob.keyboard.press("Enter");
  await expect.poll(() => texts(ada, "#chat li")).toEqual([expect.stringContaining("many words")]);
  const scrolled = () => ada.$eval("#chat ul", ({ scrollTop }) => scrollTop);
  expect(await scrolled()).toBeGreaterThan(0);
  await ada.$eval("#chat ul", (lines) => lines.scrollTo(0, 0));
  await bob.type("#chat input", "more\n");
  await expect.poll(() => texts(ada, "#chat li")).toHaveLength(2);
  expect(await scrolled()).toBe(0);
});
