// The app's server decides who somebody is and what they may do.
import { createHmac, randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { sign } from "./tokens.js";

const { values: options } = parseArgs({
  options: {
    gateway: { type: "string" },
    credentials: { type: "string" },
    port: { type: "string", default: "3000" },
  },
});
if (!options.gateway || !options.credentials) throw new Error("give --gateway URL and --credentials DIR/admin");

sign(options.credentials, "server", {}); // Wrong credentials are best found at the start.

// A real app has accounts. Here the host is whoever has the link with this key. A person is known by
// a cookie and the name that she gives, so a role outlasts a reload, and one browser can hold two people.
const hostKey = randomUUID();

function identify(request, response, name) {
  let session = /(?:^|; *)session=([\w-]+)/.exec(request.headers.cookie)?.[1];
  if (!session) {
    session = randomUUID();
    response.setHeader("Set-Cookie", `session=${session}; HttpOnly; SameSite=Strict`);
  }
  // Everybody sees an identity, so it must not give the cookie away.
  return createHmac("sha256", hostKey).update(`${session} ${name}`).digest("base64url");
}

const files = { "GET /": ["index.html", "text/html"], "GET /page.js": ["build/page.js", "text/javascript"] };

function serve(request, response) {
  const { pathname, searchParams } = new URL(`http://app${request.url}`);
  const route = `${request.method} ${pathname}`;
  const isHost = request.headers.authorization === hostKey;
  if (files[route]) {
    const [file, type] = files[route];
    response.setHeader("Content-Type", type).end(readFileSync(join(import.meta.dirname, file)));
  } else if (route === "POST /token") {
    // The audience waits to be let in, and can only watch until the host says otherwise.
    const grants = isHost ? { publish: true, subscribe: true, moderate: true } : { subscribe: true, wait: true };
    // One browser may have both links open.
    const name = searchParams.get("name") ?? "";
    const identity = `${isHost ? "host" : "guest"}-${identify(request, response, name)}`;
    const token = sign(options.credentials, identity, { name, grants });
    response.end(JSON.stringify({ url: options.gateway, token }));
  } else {
    response.writeHead(404).end();
  }
}

const server = createServer((request, response) => {
  try {
    serve(request, response);
  } catch (error) {
    console.error(error.message);
    response.writeHead(error.code === "ERR_INVALID_URL" ? 400 : 500).end();
  }
}).listen(Number(options.port), "127.0.0.1", () => {
  const url = `http://127.0.0.1:${server.address().port}/`;
  console.log(`Guests: ${url}\nHost: ${url}#${hostKey}`);
});
