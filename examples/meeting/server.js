// The app's server decides who somebody is and what they may do, and starts the recorder.
import { spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { parseArgs } from "node:util";
import jwt from "jsonwebtoken";

const { values: options } = parseArgs({
  options: {
    gateway: { type: "string" },
    credentials: { type: "string" },
    port: { type: "string", default: "3000" },
    recordings: { type: "string", default: "recordings" },
  },
});
if (!options.gateway || !options.credentials) throw new Error("give --gateway URL and --credentials DIR/admin");

const room = "town-hall";
const [keyid, secret] = /^([^#\s]+) +(\S+)/m.exec(readFileSync(join(options.credentials, "token.keys"), "utf8")).slice(1);
const sign = (subject, claims) => jwt.sign({ room, ...claims }, secret, { subject, keyid, expiresIn: "1h" });

// A real app has accounts. Here the host is whoever has the link with this key, and
// anybody else is known by a cookie, so that a role outlasts a reload.
const hostKey = randomUUID();
const identities = new Map();

function identify(request, response) {
  let session = /session=([\w-]+)/.exec(request.headers.cookie)?.[1];
  if (!identities.has(session)) {
    session = randomUUID();
    identities.set(session, randomUUID());
    response.setHeader("Set-Cookie", `session=${session}; HttpOnly; SameSite=Strict`);
  }
  return identities.get(session);
}

let recorder;

/** The recorder stops by itself when the meeting ends. */
function record() {
  mkdirSync(options.recordings, { recursive: true });
  const out = join(options.recordings, new Date().toISOString());
  recorder = spawn(join(import.meta.dirname, "build/recorder"), ["--gateway", options.gateway, "--out", out], {
    env: { LANTERN_TOKEN: sign("recorder", { grants: { subscribe: true, hidden: true } }) },
    stdio: "inherit",
  }).on("exit", (status) => {
    console.log(status === 0 ? `Recorded ${out}` : "The recorder failed");
    recorder = undefined;
  });
}

const files = { "GET /": ["index.html", "text/html"], "GET /page.js": ["build/page.js", "text/javascript"] };

const server = createServer((request, response) => {
  const { pathname, searchParams } = new URL(`http://app${request.url}`);
  const route = `${request.method} ${pathname}`;
  const isHost = request.headers.authorization === hostKey;
  if (files[route]) {
    const [file, type] = files[route];
    response.setHeader("Content-Type", type).end(readFileSync(join(import.meta.dirname, file)));
  } else if (route === "POST /token") {
    // The audience waits to be let in, and can only watch until the host says otherwise.
    const grants = isHost ? { publish: true, subscribe: true, moderate: true } : { subscribe: true, wait: true };
    const token = sign(identify(request, response), { name: searchParams.get("name") ?? "", grants });
    response.end(JSON.stringify({ url: options.gateway, token }));
  } else if (route === "POST /record" && isHost) {
    if (!recorder) record();
    response.end();
  } else {
    response.writeHead(404).end();
  }
}).listen(Number(options.port), "127.0.0.1", () => {
  const url = `http://127.0.0.1:${server.address().port}/`;
  console.log(`Guests: ${url}\nHost: ${url}#${hostKey}`);
});
