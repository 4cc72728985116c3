// Two people use examples/livekit-react, whose URL is the argument. They share a screen and chat, once for each line of input.
import { createInterface } from "node:readline";
import type { Page } from "puppeteer-core";
import { openBrowser } from "./launch.js";

const say = (...words: unknown[]) => console.log(`@ ${Date.now()} ${words.join(" ")}`);
const browser = await openBrowser("chromium");

/** Gives a page a small camera and screen. The component asks for HD, which would take several cores from other tests. */
function useSmallDevices() {
  for (const name of ["getUserMedia", "getDisplayMedia"] as const) {
    const open = navigator.mediaDevices[name].bind(navigator.mediaDevices);
    const small = { width: { max: 640 }, height: { max: 360 }, frameRate: { max: 10 } };
    navigator.mediaDevices[name] = (wish?: MediaStreamConstraints) =>
      open({ ...wish, video: wish?.video && small });
  }
}

async function join(name: string): Promise<Page> {
  // Each has a window of its own, since a page that is out of sight asks for no video.
  const page = await (await browser.createBrowserContext()).newPage();
  page.on("pageerror", (error) => say("uncaught", name, error));
  await page.evaluateOnNewDocument(useSmallDevices);
  await page.setViewport({ width: 1100, height: 600 });
  await page.goto(process.argv[2] ?? "");
  await page.locator("#username").fill(name);
  await page.locator(".lk-join-button").click();
  return page;
}

/** Waits until somebody else's video has shown some more frames. A change of layout replaces its element. */
async function watches(page: Page, source: string) {
  const showsFrame = (selector: string) =>
    new Promise((shown) => {
      document.querySelector<HTMLVideoElement>(selector)?.requestVideoFrameCallback(() => shown(true));
      setTimeout(shown, 500, false);
    });
  for (let i = 0; i < 5; i++)
    await page.waitForFunction(
      showsFrame,
      {},
      `video[data-lk-source=${source}][data-lk-local-participant=false]`,
    );
}

async function tells(from: Page, to: Page, words: string) {
  await from.locator(".lk-chat-form-input").fill(words);
  await from.keyboard.press("Enter");
  await to.waitForSelector(`.lk-chat-entry[data-lk-message-origin=remote] ::-p-text(${words})`);
}

const [ada, bob] = await Promise.all([join("Ada"), join("Bob")]);
await bob.waitForSelector("[data-lk-participant-name=Ada]");
for (const page of [ada, bob]) await page.locator(".lk-control-bar .lk-chat-toggle").click();
for await (const round of createInterface(process.stdin)) {
  await Promise.all([watches(ada, "camera"), watches(bob, "camera")]);
  await tells(ada, bob, `question ${round}`);
  await tells(bob, ada, `reply ${round}`);
  await ada.locator("button[data-lk-source=screen_share]").click();
  await watches(bob, "screen_share");
  await ada.locator("button[data-lk-source=screen_share]").click();
  await bob.waitForSelector("video[data-lk-source=screen_share]", { hidden: true });
  say("done", round);
}
await browser.close();
process.exit();
