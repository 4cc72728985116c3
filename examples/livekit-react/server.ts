// An ordinary LiveKit app's server. Only the values of its three variables are lantern's.
import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { AccessToken, EgressClient, EncodedFileOutput } from "livekit-server-sdk";

const {
  LIVEKIT_URL: url,
  LIVEKIT_API_KEY: key,
  LIVEKIT_API_SECRET: secret,
  PORT: port = "3000",
} = process.env;
if (!url || !key || !secret) throw new Error("set LIVEKIT_URL, LIVEKIT_API_KEY and LIVEKIT_API_SECRET");

// A real app would check who is asking, and choose the room.
const room = "demo";
const egress = new EgressClient(url, key, secret);

const files: Record<string, [path: string, type: string]> = {
  "GET /": ["../index.html", "text/html"],
  "GET /page.js": ["page.js", "text/javascript"],
  "GET /page.css": ["page.css", "text/css"],
};

async function serve(request: IncomingMessage, response: ServerResponse) {
  const { pathname, searchParams } = new URL(`http://app${request.url}`);
  const route = `${request.method} ${pathname}`;
  if (files[route]) {
    const [path, type] = files[route];
    response.setHeader("Content-Type", type).end(readFileSync(new URL(path, import.meta.url)));
  } else if (route === "POST /token") {
    const token = new AccessToken(key, secret, {
      identity: randomUUID(),
      name: searchParams.get("name") ?? "",
    });
    token.addGrant({ roomJoin: true, room });
    response.end(JSON.stringify({ url, token: await token.toJwt() }));
  } else if (route === "POST /recording") {
    await egress.startRoomCompositeEgress(room, { file: new EncodedFileOutput({ filepath: "meeting.mp4" }) }, { layout: "grid" });
    response.end();
  } else if (route === "DELETE /recording") {
    for (const { egressId } of await egress.listEgress({ roomName: room, active: true })) await egress.stopEgress(egressId);
    response.end();
  } else {
    response.writeHead(404).end();
  }
}

const server = createServer((request, response) => {
  serve(request, response).catch((error) => {
    console.error(error);
    response.writeHead(500).end(error.message);
  });
}).listen(Number(port), "127.0.0.1", () =>
  console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`),
);
