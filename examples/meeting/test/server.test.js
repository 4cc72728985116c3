// The app's server by itself.
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import jwt from "jsonwebtoken";
import { expect, onTestFinished, test } from "vitest";
import { start } from "./app.js";

test("a visitor is known by her own cookie, and not by another app's", async () => {
  const folder = mkdtempSync(join(tmpdir(), "lantern-app-"));
  writeFileSync(join(folder, "token.keys"), "1 a-secret-that-only-this-test-uses\n");
  onTestFinished(() => rmSync(folder, { recursive: true }));
  const url = await start("node", "server.js", "--gateway", "ws://127.0.0.1:1", "--credentials", folder, "--port", "0")(/Guests: (\S+)/);
  const visit = async (cookie) => {
    const response = await fetch(`${url}token`, { method: "POST", headers: { cookie } });
    return [jwt.decode((await response.json()).token).sub, response.headers.get("set-cookie")?.split(";")[0]];
  };
  const [identity, cookie] = await visit("other_session=1");
  expect(await visit(`other_session=1; ${cookie}`)).toEqual([identity, undefined]);
});
