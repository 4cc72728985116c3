// What a host decides on the meeting page holds, and the page says why it refuses.
import type { Page } from "puppeteer-core";
import { expect, onTestFinished, test } from "vitest";
import { inject, texts } from "./pages.js";
import { Participant } from "./participant.js";
import { useRig } from "./rig.js";
import { connected, names, visitors, waitingText } from "./visitors.js";

const rig = useRig();
const { open, enter, host } = visitors(rig);

/** A refused join reloads the page, which then shows the reason. */
async function refusal(page: Page): Promise<string | undefined> {
  await page.click("#enter");
  await page.waitForSelector("#lobby:not([hidden]) #notice:not(:empty)");
  return (await texts(page, "#notice"))[0];
}

test("somebody who may not talk is not heard through a shared screen", async () => {
  const ada = await Participant.join(rig, "chromium", "hush", "ada", { host: true });
  onTestFinished(() => ada.leave());
  const bob = await enter("room=hush&invited", "Bob");
  await connected(bob);
  await bob.evaluate(() => {
    const devices = navigator.mediaDevices;
    devices.getDisplayMedia = async () => {
      const streams = await Promise.all([devices.getUserMedia({}), devices.getUserMedia({ audio: true })]);
      return new MediaStream(streams.flatMap((stream) => stream.getTracks()));
    };
  });
  const letTalk = (microphone: boolean) =>
    ada.page.evaluate(async (microphone) => {
      for (const person of probe.room.participants.values())
        if (person.name === "Bob") await probe.room.setGrants(person, { microphone });
    }, microphone);
  const shared = () =>
    ada.page.evaluate(() =>
      [...probe.room.tracks.values()]
        .filter(({ source }) => source.startsWith("screen"))
        .map(({ source, muted }) => (muted ? `${source} muted` : source)),
    );

  await letTalk(false);
  await bob.waitForSelector("#microphone:disabled");
  await bob.click("#screen");
  await expect.poll(shared).toEqual(["screen", "screen_audio muted"]);
  await letTalk(true);
  await expect.poll(shared).toEqual(["screen", "screen_audio"]);
  await letTalk(false);
  await expect.poll(shared).toEqual(["screen", "screen_audio muted"]);
});

test("a sole host who closes her tab is the host again in a new one", async () => {
  const ada = await host("sole", "waitingRoom");
  const profile = ada.browserContext();
  await ada.close();
  const again = await enter("room=sole", "Ada", profile);
  await connected(again);
  await again.click("#count");
  await expect.poll(() => texts(again, "#people bdi")).toEqual([expect.stringContaining("Ada (host")]);
});

test("somebody who was once invited is the host of a meeting that she starts later", async () => {
  const guest = await enter("room=later&invited", "Ada");
  await connected(guest);
  await Promise.all([guest.waitForNavigation(), guest.click("#leave")]);
  const again = await enter("room=later", "Ada", guest.browserContext());
  await connected(again);
  await again.click("#count");
  await expect.poll(() => texts(again, "#people bdi")).toEqual([expect.stringContaining("Ada (host")]);
});

test("two open tabs of one browser are two people", async () => {
  const ada = await host("tabs");
  const bob = await enter("room=tabs", "Bob", ada.browserContext());
  await connected(bob);
  await expect.poll(() => names(ada)).toEqual(["Ada", "Bob"]);
});

test("a guest can cancel her wait", async () => {
  const ada = await host("cancel", "waitingRoom");
  const bob = await enter("room=cancel&invited", "Bob");
  await expect.poll(() => texts(bob, "#enter")).toEqual([waitingText]);
  await expect.poll(() => texts(ada, "#guests bdi")).toEqual(["Bob"]);
  await Promise.all([bob.waitForNavigation(), bob.click("#cancel")]);
  await bob.waitForSelector("#lobby:not([hidden]) #enter:enabled");
  expect(await texts(bob, "#notice")).toEqual([""]);
  await expect.poll(() => texts(ada, "#guests bdi")).toEqual([]);
});

test("somebody who was removed stays out in a new tab, and is no host in another browser", async () => {
  const ada = await host("barred");
  const bob = await enter("room=barred&invited", "Bob");
  await connected(bob);
  await Promise.all([bob.waitForNavigation(), ada.locator("li + li .remove").click()]);

  await enter("room=barred", "Robert");
  await expect.poll(() => names(ada)).toEqual(["Ada", "Robert"]);
  expect.soft(await texts(ada, "#people li + li bdi")).toEqual([expect.not.stringContaining("host")]);

  const tab = await open("room=barred", "Bob", bob.browserContext());
  expect(await refusal(tab)).toMatch(/^You were removed from the room/);
});

test("refusals name no identity and no field", async () => {
  const ada = await host("words", "waitingRoom");
  await ada.type("#cap", "5000\n");
  await expect.poll(() => texts(ada, "#toast")).not.toEqual([""]);
  expect.soft(await texts(ada, "#toast")).toEqual(["The limit must be a whole number from 0 to 3000."]);

  // Her page still shows a guest who has gone.
  await inject(ada, { case: "guests", value: { guests: [{ identity: "K3XQ7", name: "Bob" }] } });
  await ada.locator("#guests .admit").click();
  await expect.poll(() => texts(ada, "#toast")).toEqual(["That person is no longer here."]);
});

test("at a phone's width, those who knock do not cover the list of people", async () => {
  const ada = await host("narrow", "waitingRoom");
  await ada.setViewport({ width: 390, height: 800 });
  for (const name of ["Ann", "Ben"]) await enter("room=narrow&invited", name);
  await expect.poll(() => texts(ada, "#guests bdi")).toHaveLength(2);
  const [people, guests] = await Promise.all(
    ["#people", "#guests"].map((id) => ada.$eval(id, (each) => each.getBoundingClientRect().toJSON())),
  );
  expect(people.top >= guests.bottom || guests.top >= people.bottom).toBe(true);
  expect(Math.max(people.bottom, guests.bottom)).toBeLessThanOrEqual(800);
});

test("on a phone that lies on its side, those who knock do not cover the buttons", async () => {
  const ada = await host("low", "waitingRoom");
  await ada.setViewport({ width: 667, height: 360 });
  for (const name of ["Ann", "Bartholomew Featherstonehaugh the Third"])
    await enter("room=low&invited", name);
  await ada.locator("#guests .admit").click();
  await enter("room=low&invited", "Cat");
  await expect.poll(() => texts(ada, "#guests bdi")).toHaveLength(2);
  const [buttons, guests] = await Promise.all(
    ["#leave", "#guests"].map((id) => ada.$eval(id, (each) => each.getBoundingClientRect().toJSON())),
  );
  expect(guests.bottom).toBeLessThanOrEqual(buttons.top);
});

test("a gap that is measured before the news of its handoff is shown", async () => {
  const ada = await host("early");
  await rig.cluster.guest("early", "Bob");
  await ada.waitForFunction(() =>
    [...document.querySelectorAll("video")].some((each) => each.currentTime > 1),
  );
  // In a drain the new owner's media comes by way of the old one, and so needs no signalling.
  await ada.evaluate(`{
    const receive = socket.onmessage;
    socket.onmessage = (message) => setTimeout(receive, 300, message);
  }`);
  await ada.click('[data-fault="drain"]');
  await expect
    .poll(() => texts(ada, "#gaps td"))
    .toEqual([expect.stringContaining("drain"), expect.any(String), expect.stringMatching(/^\d+ ms$/)]);
});

test("with no worker up, a joiner is told just that", async () => {
  const bob = await open("room=nobody", "Bob");
  for (const worker of ["w1", "w2", "w3"]) await rig.cluster.dev.fault("kill", worker, 20_000);
  expect(await refusal(bob)).toMatch(/no media server can be reached/i);
});

test("a host records the meeting, and everybody is told, also somebody who comes later", async () => {
  const ada = await enter("room=taped", "Ada");
  await connected(ada);
  await ada.click("#record");
  await expect.poll(() => texts(ada, "#recording")).toEqual(["Recording"]);
  const bob = await enter("room=taped&invited", "Bob");
  await bob.waitForSelector("#recording:not([hidden])");
  await bob.waitForSelector("#record[hidden]");
  await ada.click("#record");
  await bob.waitForSelector("#recording[hidden]");
});
