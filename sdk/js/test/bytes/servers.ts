// The servers that bytes.measure.ts compares, each with its own library.
import { execFileSync, spawn } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";
import { expect, onTestFinished } from "vitest";
import { bundle } from "../../build.js";
import { Cluster, repository } from "../cluster.js";
import { release, withReleasedSdk } from "../release.js";
import type { Access } from "./page.js";

/** A server runs until the test ends. */
export interface Server {
  /** It defines the library's global. */
  script: string;
  mostTiles: number;
  access(name: string): Promise<Omit<Access, "videoSlots">>;
}

const room = "bytes";

const library = (absWorkingDir?: string) =>
  bundle({
    absWorkingDir,
    entryPoints: ["src/index.ts"],
    format: "iife",
    globalName: "lantern",
    write: false,
  }).outputFiles?.[0]?.text ?? "";

async function startLantern(script: string, mostTiles: number, program?: string): Promise<Server> {
  const cluster = new Cluster(program);
  onTestFinished(() => cluster.stop());
  await cluster.start();
  const access = async (name: string) => ({
    url: cluster.gateways,
    token: await cluster.token(room, name, "publish,subscribe"),
  });
  return { script, mostTiles, access };
}

function startRelease(): Promise<Server> {
  const program = execFileSync(join(repository, ".ci/build-release"), [release], { encoding: "utf8" }).trim();
  return startLantern(withReleasedSdk(library), 32, program);
}

/** It needs livekit-server on the PATH, and `make livekit-clients`. */
async function startLiveKit(): Promise<Server> {
  // Holding a port on 127.0.0.1 keeps it free on the next address.
  const holder = createServer().listen(0, "127.0.0.1");
  await once(holder, "listening");
  onTestFinished(() => void holder.close());
  const [{ port }, secret] = [holder.address() as AddressInfo, randomBytes(24).toString("hex")];
  // Without a STUN server of its own, it would name a public one to its clients.
  const rtc = `{udp_port: ${port}, tcp_port: 0, node_ip: 127.0.0.1, enable_loopback_candidate: true, stun_servers: ["127.0.0.1:9"]}`;
  const config = `{port: ${port}, bind_addresses: [127.0.0.2], keys: {key: ${secret}}, rtc: ${rtc}}`;
  const server = spawn("livekit-server", ["--config-body", config], { stdio: "ignore" });
  onTestFinished(async () => void (server.kill("SIGKILL") && (await once(server, "exit"))));
  await expect.poll(() => fetch(`http://127.0.0.2:${port}`).then(({ ok }) => ok)).toBe(true);
  const access = async (sub: string) => {
    const claims = {
      iss: "key",
      sub,
      exp: Math.round(Date.now() / 1000) + 3600,
      video: { room, roomJoin: true },
    };
    const parts = [{ alg: "HS256" }, claims].map((part) =>
      Buffer.from(JSON.stringify(part)).toString("base64url"),
    );
    const signature = createHmac("sha256", secret).update(parts.join(".")).digest("base64url");
    return { url: `ws://127.0.0.2:${port}`, token: [...parts, signature].join(".") };
  };
  const client = "internal/e2e/livekit/js/node_modules/livekit-client/dist/livekit-client.umd.js";
  return { script: readFileSync(join(repository, client), "utf8"), mostTiles: 64, access };
}

export const servers: Record<string, () => Promise<Server>> = {
  lantern: () => startLantern(library(), 64),
  [release]: startRelease,
  LiveKit: startLiveKit,
};
