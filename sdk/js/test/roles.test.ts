// What a host can do, and what everybody is told of everybody else.
import type { Page } from "puppeteer-core";
import { expect, onTestFinished, test } from "vitest";
import { Link } from "./link.js";
import { Participant } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

const texts = (page: Page, selector: string) =>
  page.$$eval(selector, (all) => all.map((each) => each.textContent?.trim()));

async function enter(query: string, name: string): Promise<Page> {
  const page = await rig.browsers.open("chromium", `${rig.cluster.origin}/?${query}`);
  onTestFinished(() => page.browserContext().close());
  await page.locator("#name").fill(name);
  await page.click("#synthetic");
  await page.click("#enter");
  return page;
}

test("on the meeting page a host admits, silences and promotes a guest, and locks the room", async () => {
  const host = await enter("room=door", "Ada");
  await host.locator("#count").click();
  await host.locator('[data-rule="waitingRoom"]').click();
  const guest = await enter("room=door&invited", "Bob");
  await expect.poll(() => texts(guest, "#enter")).toEqual(["Waiting for a host to let you in…"]);
  await expect.poll(() => texts(host, "#guests bdi")).toEqual(["Bob"]);
  await host.locator("#guests .admit").click();
  await expect.poll(() => texts(host, "#people bdi")).toEqual(["Ada (host)", "Bob"]);
  expect(await texts(host, "#guests bdi")).toEqual([]);

  const waved = host.waitForFunction(() =>
    [...document.querySelectorAll(".wave")].some((hand) => getComputedStyle(hand).opacity === "1"),
  );
  await guest.locator("#wave").click();
  await waved;

  await host.locator('li + li [data-control="microphone"]').click();
  await guest.waitForSelector('#microphone[disabled][aria-pressed="false"]');
  await host.locator('li + li [data-control="moderate"]').click();
  await expect.poll(() => texts(host, "#people bdi")).toEqual(["Ada (host)", "Bob (host, muted)"]);

  await host.locator('[data-rule="locked"]').click();
  await guest.locator("#count").click();
  await guest.waitForSelector('[data-rule="locked"]:checked');
  const late = await enter("room=door&invited", "Cy");
  await late.waitForFunction(() => document.querySelector("#notice")?.textContent?.includes("locked"));
});

test("a lasting mute cannot be undone, and video comes back with the grant to see it", async () => {
  const [ada, bob] = await Promise.all([
    Participant.join(rig, "chromium", "grants", "ada", { host: true }),
    Participant.join(rig, "firefox", "grants", "bob"),
  ]);
  onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
  await Promise.all([ada.publish(), bob.publish()]);
  await Promise.all([ada.hears(1), bob.sees("ada camera")]);
  const grant = (given: boolean) =>
    ada.page.evaluate(
      (given) => probe.room.setGrants(probe.person("bob"), { microphone: given, subscribe: given }),
      given,
    );
  const unmute = () =>
    bob.page.evaluate(async () => {
      const microphone = probe.publications.get("microphone");
      const refusal = await microphone?.setMuted(false).catch(({ code }) => code);
      return { refusal: refusal ?? "none", sending: microphone?.track.enabled };
    });
  await grant(false);
  await expect.poll(() => bob.page.evaluate(() => probe.publications.get("microphone")?.muted)).toBe(true);
  expect(await unmute()).toEqual({ refusal: "forbidden", sending: false });
  await grant(true);
  expect(await unmute()).toEqual({ refusal: "none", sending: true });
  await Promise.all([ada.hears(1), bob.sees("ada camera")]);
  expect(await bob.events(/^error/)).toEqual([]);
});

test("lossy messages arrive, and others are told within 3 s that somebody is away", async () => {
  const link = new Link();
  const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
  const [ada, bob] = await Promise.all([
    Participant.join(rig, "chromium", "away", "ada", { link, url }),
    Participant.join(rig, "chromium", "away", "bob"),
  ]);
  onTestFinished(async () => {
    await Promise.all([ada.leave(), bob.leave()]);
    link.close();
  });
  await ada.publish();
  await bob.sees("ada camera");
  await ada.page.evaluate(() => probe.room.sendLossy("cursor", "3,4"));
  await expect.poll(() => bob.events(/^lossy/)).toEqual(["lossy cursor 3,4"]);

  const quality = () => bob.page.evaluate(() => probe.room.quality(probe.person("ada")));
  link.cut = link.signallingCut = true;
  await expect.poll(quality, { timeout: 3000 }).toBe("away");
  link.cut = link.signallingCut = false;
  await expect.poll(quality).toBe("good");
});
