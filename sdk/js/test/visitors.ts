// People who use the meeting page of `lantern dev`.
import type { BrowserContext, Page } from "puppeteer-core";
import { expect, onTestFinished } from "vitest";
import { fakeDevices, noteSocket, texts } from "./pages.js";
import type { useRig } from "./rig.js";

export const waitingText = "Waiting for a host to let you in…";

export const connected = (page: Page) => expect.poll(() => texts(page, "#state")).toEqual(["connected"]);

export const names = async (page: Page) =>
  (await texts(page, "#people bdi")).map((text) => text?.split(" ")[0]);

/** It also mutes the host, and waits for that to come back. */
async function switchOn(page: Page, rule: string): Promise<void> {
  await page.locator(`[data-rule="${rule}"]`).click();
  await page.click("#microphone");
  await expect.poll(() => texts(page, "#people bdi")).toContain("Ada (host, muted)");
}

export function visitors(rig: ReturnType<typeof useRig>) {
  /** Opens the lobby in a browser profile of its own, or in a new tab of `profile`. */
  async function open(query: string, name: string, profile?: BrowserContext): Promise<Page> {
    const page = await (profile?.newPage() ?? rig.browsers.open("chromium", "about:blank"));
    if (!profile) onTestFinished(() => page.browserContext().close());
    await page.evaluateOnNewDocument(fakeDevices);
    await page.evaluateOnNewDocument(noteSocket);
    await page.goto(`${rig.cluster.origin}/?${query}`);
    await page.locator("#name").fill(name);
    return page;
  }

  async function enter(query: string, name: string, profile?: BrowserContext): Promise<Page> {
    const page = await open(query, name, profile);
    await page.click("#enter");
    return page;
  }

  /** Ada starts the meeting, opens the list of people, and switches on one rule of its policy. */
  async function host(room: string, rule?: string): Promise<Page> {
    const page = await enter(`room=${room}`, "Ada");
    await connected(page);
    await page.click("#count");
    await expect.poll(() => texts(page, "#people bdi")).toEqual(["Ada (host)"]);
    if (rule) await switchOn(page, rule);
    return page;
  }

  return { open, enter, host };
}
