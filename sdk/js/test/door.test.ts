// The meeting page sends what it shows, and lets in whom the host chose.
import type { Page } from "puppeteer-core";
import { expect, onTestFinished, test } from "vitest";
import { Error_Code } from "../src/gen/signalpb/room_pb.js";
import { Waiting_Reason } from "../src/gen/signalpb/signal_pb.js";
import { inject, noteSocket, pressed, texts } from "./pages.js";
import { Participant } from "./participant.js";
import { useRig } from "./rig.js";
import { connected, names, visitors, waitingText } from "./visitors.js";

const rig = useRig();

const { open, enter, host } = visitors(rig);

async function joinAgain(page: Page): Promise<void> {
  await page.reload();
  await page.locator("#enter").click();
}

/** Clicks a button, and again at the same spot once the list has closed up. */
async function doubleClick(page: Page, selector: string, closedUp: () => Promise<unknown>): Promise<void> {
  await page.hover(selector);
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    if (clickCount === 1) await closedUp();
  }
}

test("Kill works alone in a locked room", async () => {
  const ada = await host("lonely", "locked");
  const [worker] = await texts(ada, "#worker");
  await ada.click('[data-fault="kill"]');
  await expect.poll(() => texts(ada, "#gaps td")).toContainEqual(expect.stringContaining(`kill ${worker} →`));
});

test("what a guest chooses while she waits is what is sent", async () => {
  const ada = await host("choices", "waitingRoom");
  const bob = await enter("room=choices&invited", "Bob");
  await expect.poll(() => texts(bob, "#enter")).toEqual([waitingText]);
  expect.soft(await bob.$("#name:disabled")).not.toBeNull();
  await bob.click("#synthetic");
  const before = await bob.evaluate("captures().ever");
  await ada.locator("#guests .admit").click();
  await expect.poll(() => pressed(bob)).toEqual(["microphone", "camera"]);
  expect(await bob.evaluate("captures()")).toEqual({ ever: before, live: 0 });
});

test("what a host turned off is said, and stays off after a reload", async () => {
  const ada = await host("off");
  const bob = await enter("room=off&invited", "Bob");
  await expect.poll(() => texts(ada, "#people bdi")).toContain("Bob");
  for (const [grant, button, said] of [
    ["microphone", "#microphone", "microphone"],
    ["publish", "#camera", "off the stage"],
  ]) {
    await ada.click(`li + li [data-control="${grant}"]`);
    await bob.waitForSelector(`${button}:disabled`);
    expect.soft(await texts(bob, "#toast")).toEqual([expect.stringContaining(said ?? "")]);
    await ada.waitForSelector(`li + li [data-control="${grant}"]:not(:checked)`);
    await ada.click(`li + li [data-control="${grant}"]`);
    await bob.waitForSelector(`${button}:enabled`);
  }
  await joinAgain(bob);
  await connected(bob);
  expect(await pressed(bob)).toEqual([]);
});

test("one's own mute is not put down to a host, and a lock shows only once it holds", async () => {
  const ada = await host("own");
  await ada.evaluate(async () => {
    const button = document.querySelector<HTMLElement>("#microphone");
    for (const _ of ["off", "on"]) {
      button?.click();
      await Promise.resolve();
    }
  });
  const ticked = await ada.$eval('input[data-rule="locked"]', (box) => {
    box.click();
    return box.checked;
  });
  expect.soft(ticked).toBe(false);
  await ada.waitForSelector('[data-rule="locked"]:checked');
  expect(await texts(ada, "#toast")).toEqual([""]);
});

test("a refusal by the system is said, and one for want of a grant goes when that returns", async () => {
  const ada = await host("refusals");
  const bob = await enter("room=refusals&invited", "Bob");
  await expect.poll(() => texts(ada, "#people bdi")).toContain("Bob");
  const share = async (refusal: string) => {
    await bob.evaluate((refusal) => {
      navigator.mediaDevices.getDisplayMedia = () =>
        Promise.reject(new DOMException(refusal, "NotAllowedError"));
    }, refusal);
    await bob.click("#screen");
    await bob.waitForSelector('#screen[aria-pressed="false"]');
    return texts(bob, "#screen-trouble:not([hidden])");
  };
  expect(await share("Permission denied")).toEqual([]);
  expect(await share("Permission denied by system")).toEqual([expect.stringContaining("by system")]);

  // The picker is still open when he is taken off the stage.
  await bob.evaluate(() => {
    navigator.mediaDevices.getDisplayMedia = async () => {
      await new Promise((pick) => Object.assign(globalThis, { pick }));
      return navigator.mediaDevices.getUserMedia({});
    };
  });
  await bob.click("#screen");
  await ada.click('li + li [data-control="publish"]');
  await bob.waitForSelector("#screen:disabled");
  await bob.evaluate("pick()");
  await expect
    .poll(() => texts(bob, "#screen-trouble:not([hidden])"))
    .toEqual(["No screen: A host has to allow this."]);
  await ada.locator('li + li [data-control="publish"]:not(:checked)').click();
  await expect.poll(() => texts(bob, "#screen-trouble:not([hidden])")).toEqual([]);
});

test("a share that a host mutes stops, with its sound", async () => {
  const bob = await Participant.join(rig, "chromium", "share", "bob", { host: true });
  onTestFinished(() => bob.leave());
  const ada = await enter("room=share", "Ada");
  await connected(ada);
  await ada.evaluate(() => {
    const devices = navigator.mediaDevices;
    devices.getDisplayMedia = async () => {
      const streams = await Promise.all([devices.getUserMedia({}), devices.getUserMedia({ audio: true })]);
      return new MediaStream(streams.flatMap((stream) => stream.getTracks()));
    };
  });
  await ada.click("#screen");
  const shared = () =>
    bob.page.evaluate(
      () => [...probe.room.tracks.values()].filter(({ source }) => source.startsWith("screen")).length,
    );
  await expect.poll(shared).toBe(2);
  await bob.page.evaluate(async () => {
    for (const track of probe.room.tracks.values())
      if (track.source === "screen") await probe.room.mute(track);
  });
  await expect.poll(shared).toBe(0);
});

test("a double click admits or removes one person", async () => {
  const ada = await host("double", "waitingRoom");
  const guests: Page[] = [];
  for (const name of ["Ann", "Ben"]) {
    guests.push(await enter("room=double&invited", name));
    await expect.poll(() => texts(ada, "#guests bdi")).toContain(name);
  }
  const [ann, ben] = guests as [Page, Page];
  await doubleClick(ada, "#guests .admit", () =>
    expect.poll(() => texts(ada, "#guests bdi")).toEqual(["Ben"]),
  );
  await connected(ann);
  expect(await texts(ada, "#guests bdi")).toEqual(["Ben"]);
  await ada.click("#guests .admit");
  await connected(ben);
  await doubleClick(ada, "li + li .remove", () => expect.poll(() => names(ada)).toEqual(["Ada", "Ben"]));
  await ann.waitForSelector("#lobby:not([hidden]) #enter:enabled");
  expect(await names(ada)).toEqual(["Ada", "Ben"]);
});

test("somebody who was removed stays out, under any name", async () => {
  const ada = await host("removed");
  const bob = await enter("room=removed&invited", "Bob");
  await connected(bob);
  await Promise.all([bob.waitForNavigation(), ada.locator("li + li .remove").click()]);
  await bob.locator("#name").fill("Robert");
  await Promise.all([bob.waitForNavigation({ timeout: 10_000 }), bob.click("#enter")]);
  await expect.poll(() => texts(bob, "#notice")).toEqual([expect.stringContaining("removed")]);
  expect(await names(ada)).toEqual(["Ada"]);
});

test("a lock holds against somebody who types the room's name, and lets its host reload", async () => {
  const ada = await host("six", "locked");
  const cy = await open("room=Six", "Cy");
  await Promise.all([cy.waitForNavigation({ timeout: 10_000 }), cy.click("#enter")]);
  await expect.poll(() => texts(cy, "#notice")).toEqual([expect.stringContaining("locked")]);
  await joinAgain(ada);
  await connected(ada);
  await ada.click("#count");
  await expect.poll(() => texts(ada, "#people bdi")).toEqual(["Ada (host, muted)"]);
});

test("a guest who must join anew is the same person, and a copy of her tab is another", async () => {
  const ada = await host("same");
  const bob = await open("room=same&invited", "Bob");
  const identities: string[] = [];
  const note = async (page: Page) => {
    const { token } = await (await page.waitForResponse((each) => each.url().endsWith("/dev/token"))).json();
    identities.push(JSON.parse(Buffer.from(token.split(".")[1], "base64url").toString()).sub);
  };
  await Promise.all([note(bob), bob.click("#enter")]);
  await connected(bob);
  await Promise.all([note(bob), inject(bob, { case: "closed", value: { code: Error_Code.REJOIN } })]);
  await connected(bob);
  expect(identities[1]).toBe(identities[0]);

  await bob.reload();
  await bob.waitForSelector("#lobby:not([hidden])");
  const stored = await bob.evaluate(() => ({ ...sessionStorage }));
  const copy = await rig.browsers.open("chromium", "about:blank");
  onTestFinished(() => copy.browserContext().close());
  await copy.evaluateOnNewDocument((stored) => void Object.assign(sessionStorage, stored), stored);
  await copy.goto(bob.url());
  await Promise.all([note(copy), copy.locator("#enter").click()]);
  expect(identities[2]).not.toBe(identities[0]);
  await expect.poll(() => names(ada)).toEqual(["Ada", "Bob"]);
});

test("somebody whom the store has lost is told so, and does not join again by herself", async () => {
  const ada = await host("lost");
  const message = "the store has no record of this stay";
  await inject(ada, { case: "closed", value: { code: Error_Code.GONE, lost: true, message } });
  await ada.waitForSelector("#lobby:not([hidden])");
  await expect.poll(() => texts(ada, "#notice")).toEqual(["The store has no record of this stay"]);
});

test("volume and Always hear outlast the other's reload, and a refused cap is not shown", async () => {
  const ada = await host("hearing");
  const bob = await enter("room=hearing&invited", "Bob");
  await ada.locator('li + li [data-control="pin"]').click();
  await ada.focus('li + li [data-control="volume"]');
  await ada.keyboard.press("Home");
  await bob.reload();
  await expect.poll(() => names(ada)).toEqual(["Ada"]);
  await bob.locator("#enter").click();
  await expect.poll(() => names(ada)).toEqual(["Ada", "Bob"]);
  const controls = await ada.$$eval("li + li .hearing input", ([volume, pin]) => [
    volume?.value,
    pin?.checked,
  ]);
  expect.soft(controls).toEqual(["0", true]);

  await ada.type("#cap", "-1\n");
  await expect.poll(() => ada.$eval("input#cap", ({ value }) => value), { timeout: 5000 }).toBe("");
});

test("Back returns to a lobby that works", async () => {
  const ada = await host("back");
  await ada.goto(`${rig.cluster.origin}/dev/config`);
  await ada.evaluate(() => history.back());
  await ada.locator("#lobby:not([hidden]) #enter").click();
  await connected(ada);
});

test("the panel has no owner in a quarantine, and works again after lantern dev was restarted", async () => {
  const page = await rig.browsers.open("chromium", "about:blank");
  onTestFinished(() => page.browserContext().close());
  await page.evaluateOnNewDocument(noteSocket);
  await page.setRequestInterception(true);
  let restarted = false;
  page.on("request", (request) =>
    request.url().endsWith("/dev/state") && !restarted
      ? request.respond({ body: JSON.stringify({ run: "earlier", down: [], faults: {} }) })
      : request.continue(),
  );
  await page.goto(`${rig.cluster.origin}/?room=panel`);
  await page.locator("#synthetic").click();
  await page.click("#enter");
  await expect.poll(() => texts(page, "#state")).toEqual(["connected"]);

  await inject(page, { case: "waiting", value: { reason: Waiting_Reason.QUARANTINE, message: "suspected" } });
  expect.soft(await texts(page, "#worker")).toEqual(["none"]);

  restarted = true;
  await inject(page, { case: "closed", value: { code: Error_Code.REJOIN } });
  await expect.poll(() => texts(page, "#state, #worker")).toEqual(["connected", expect.stringMatching(/^w/)]);
  await page.click('[data-fault="drain"]');
  await expect.poll(() => texts(page, "#gaps td:first-child")).toEqual([expect.stringContaining("drain")]);
});
