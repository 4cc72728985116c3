// The app's server decides who somebody is and what they may do, and starts the recorder.
import { spawn } from "node:child_process";
import { createHmac, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { room, sign } from "./tokens.js";

const { values: options } = parseArgs({
  options: {
    gateway: { type: "string" },
    credentials: { type: "string" },
    port: { type: "string", default: "3000" },
    recordings: { type: "string", default: "recordings" },
  },
});
if (!options.gateway || !options.credentials) throw new Error("give --gateway URL and --credentials DIR/admin");

const adminToken = () => sign(options.credentials, "server", { grants: { admin: true } });
adminToken(); // Wrong credentials are best found at the start.
const api = options.gateway.replace(/^ws/, "http").replace(/\/(v1\/signal)?$/, "");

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

/** Calls the admin API for the room, and keeps trying while the cluster cannot answer. */
async function admin(method, path, body) {
  for (;;) {
    const request = { method, headers: { Authorization: `Bearer ${adminToken()}` }, body: JSON.stringify(body) };
    const response = await fetch(`${api}/v1/rooms/${room}${path}`, request).catch(() => {});
    if (response && response.status < 429) return response;
    await sleep(1000);
  }
}

const announce = (value) => admin("PUT", "/metadata", { value });
const notice = "This meeting is being recorded";
const stoppedNotice = "The recording has stopped";
const stopping = new AbortController();
let recording;

/** A server that crashed has left its notice up, and may have left its recorder running. */
async function endEarlierRecording() {
  const { roster } = await (await admin("GET", "")).json();
  if (roster?.metadata !== notice) return;
  await admin("DELETE", "/participants/recorder");
  await announce(stoppedNotice);
}
const earlierRecordingEnded = endEarlierRecording().catch(console.error);

// The server stays until it has taken its notice down. A second Ctrl-C ends it at once.
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) {
  process.once(signal, async () => {
    stopping.abort();
    await recording;
    process.exit();
  });
}

/** A recorder that joins just after the end is in the next meeting, which has not been told. */
async function stopUnlessAnnounced(recorder) {
  while (recorder.exitCode === null && recorder.signalCode === null) {
    await sleep(1000);
    const response = await admin("GET", "");
    const { roster } = await response.json();
    // Where there is no meeting, nobody is being recorded.
    if (response.status !== 404 && roster?.metadata !== notice) return recorder.kill();
  }
}

/** The recorder is hidden, so it is for the app to tell everybody. It stops by itself when the meeting ends. */
async function record() {
  await earlierRecordingEnded;
  mkdirSync(options.recordings, { recursive: true });
  const out = join(options.recordings, new Date().toISOString());
  const tokenCommand = [process.execPath, join(import.meta.dirname, "tokens.js"), options.credentials];
  if (!(await announce(notice)).ok) return;
  try {
    stopping.signal.throwIfAborted();
    const args = ["--gateway", options.gateway, "--out", out, ...tokenCommand];
    const recorder = spawn(join(import.meta.dirname, "build/recorder"), args, { stdio: "inherit" });
    stopping.signal.onabort = () => recorder.kill();
    stopUnlessAnnounced(recorder).catch(console.error);
    const [status] = await once(recorder, "exit");
    console.log(status === 0 ? `Recorded ${out}` : "The recorder failed");
  } finally {
    await announce(stoppedNotice);
  }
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
  } else if (route === "POST /record" && isHost) {
    recording ??= record()
      .catch(console.error)
      .finally(() => (recording = undefined));
    response.end();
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
