// Joins on lantern's own meeting page, and reports each picture. The arguments are the browser and the page's URL, with a token.
import { once } from "node:events";
import { openBrowser } from "./launch.js";

const [engine, url = ""] = process.argv.slice(2);
const browser = await openBrowser(engine);
const page = await browser.newPage();
page.on("console", (message) => console.log(message.text()));
page.on("pageerror", (error) => console.log(String(error)));
await page.goto(url);
await page.waitForSelector("#lobby:not([hidden])");
await page.$eval("form#join", (form) => form.requestSubmit());
await page
  .waitForSelector('#state[data-state="connected"]')
  .catch(async () => console.log(await page.$eval("#notice", (notice) => notice.textContent)));
await page.evaluate(() => {
  const followed = new WeakSet<HTMLVideoElement>();
  setInterval(() => {
    for (const video of document.querySelectorAll("video")) {
      const who = video.parentElement?.querySelector("bdi")?.textContent;
      if (!who || followed.has(video)) continue;
      followed.add(video);
      video.requestVideoFrameCallback(function shown() {
        console.log(`@ ${Date.now()} picture ${who}`);
        video.requestVideoFrameCallback(shown);
      });
    }
  }, 100);
});
await once(process.stdin.resume(), "end");
await browser.close();
process.exit();
