// The app's server, against a stand-in for the admin API.
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import jwt from "jsonwebtoken";
import { expect, onTestFinished, test } from "vitest";
import { start } from "./app.js";

/** Returns the app's address, the host's key, and the metadata that it has set. `look` answers each read of the room. */
async function serve(look) {
  const announced = [];
  const api = createServer(async (request, response) => {
    if (request.method === "PUT") announced.push(JSON.parse(Buffer.concat(await request.toArray())).value);
    const [status, roster] = request.method === "GET" && request.url.startsWith("/v1/rooms/") ? look(announced.at(-1)) : [200];
    response.writeHead(status).end(JSON.stringify({ roster }));
  });
  // The recorder goes on trying.
  api.on("upgrade", (_, socket) => socket.destroy());
  await once(api.listen(0, "127.0.0.1"), "listening");
  const folder = mkdtempSync(join(tmpdir(), "lantern-app-"));
  writeFileSync(join(folder, "token.keys"), "1 a-secret-that-only-this-test-uses\n");
  onTestFinished(() => [api.close(), rmSync(folder, { recursive: true })]);
  const gateway = `ws://127.0.0.1:${api.address().port}`;
  const printed = start("node", "server.js", "--gateway", gateway, "--credentials", folder, "--port", "0", "--recordings", folder);
  const [url, hostKey] = (await printed(/Host: (\S+)/)).split("#");
  return { url, hostKey, announced };
}

test("a recording outlasts a 404, and stops in a meeting that was not told of it", async () => {
  // The server's first look, at its start, is for the notice of an earlier recording.
  let looks = -1;
  const { url, hostKey, announced } = await serve((metadata) => (++looks <= 1 ? [404] : [200, looks === 2 ? { metadata } : {}]));
  await fetch(`${url}record`, { method: "POST", headers: { Authorization: hostKey } });
  await expect.poll(() => announced.at(-1)).toBe("The recording has stopped");
  expect(looks).toBe(3);
});

test("a visitor is known by her own cookie, and not by another app's", async () => {
  const { url } = await serve(() => [404]);
  const visit = async (cookie) => {
    const response = await fetch(`${url}token`, { method: "POST", headers: { cookie } });
    return [jwt.decode((await response.json()).token).sub, response.headers.get("set-cookie")?.split(";")[0]];
  };
  const [identity, cookie] = await visit("other_session=1");
  expect(await visit(`other_session=1; ${cookie}`)).toEqual([identity, undefined]);
});
