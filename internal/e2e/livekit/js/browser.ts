// Runs page.ts in a browser. The arguments are the browser, the URL, a token, and the number of peer connections.
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { createInterface } from "node:readline";
import { openBrowser } from "./launch.js";

const [engine, url = "", token = "", connections = ""] = process.argv.slice(2);

const server = createServer((request, response) => {
  const script = request.url === "/page.js";
  response.setHeader("Content-Type", script ? "text/javascript" : "text/html");
  response.end(
    script
      ? readFileSync(new URL("page.js", import.meta.url))
      : '<!doctype html><body><script type="module" src="page.js"></script>',
  );
}).listen(0, "127.0.0.1");
await once(server, "listening");

const browser = await openBrowser(engine);
const page = await browser.newPage();
page.on("console", (message) => console.log(message.text()));
page.on("pageerror", (error) => console.log(String(error)));
const { port } = server.address() as AddressInfo;
await page.goto(`http://127.0.0.1:${port}/?${new URLSearchParams({ url, token, connections })}`);
for await (const line of createInterface(process.stdin)) {
  await page.evaluate((command) => postMessage({ command }), line);
}
await browser.close();
process.exit();
