// Where UDP is blocked: a browser that may use only coturn, over TCP.
import { spawn } from "node:child_process";
import { randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { beforeAll, expect, test, vi } from "vitest";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const env: Record<string, string> = {};

/** Resolves once a STUN binding request over TCP has been answered. */
async function askStun(host: string, port: number): Promise<void> {
  const socket = connect(port, host);
  socket.write(Buffer.concat([Buffer.from("000100002112a442", "hex"), randomBytes(12)]));
  await once(socket, "data").finally(() => socket.destroy());
}

beforeAll(async () => {
  // Other programs' sockets are on 127.0.0.1 or on every address, so holding a port there keeps it free on the rest.
  const holder = createServer().listen(0, "127.0.0.1");
  await once(holder, "listening");
  const { port } = holder.address() as AddressInfo;

  const [folder, secret] = [mkdtempSync(join(tmpdir(), "lantern-turn-")), randomUUID()];
  // As many relays as two URLs take on a laptop with three networks.
  const hosts = [2, 3, 4, 5, 6, 7].map((n) => `127.0.0.${n}`);
  env.LANTERN_TURN_URL = hosts.map((host) => `turn:${host}:${port}?transport=tcp`).join();
  const shipped = readFileSync(join(import.meta.dirname, "../../../deploy/coturn/turnserver.conf"), "utf8");
  env.LANTERN_TURN_SECRET_FILE = join(folder, "secret");
  writeFileSync(env.LANTERN_TURN_SECRET_FILE, secret);
  // RFC 5780 would take the next port too.
  const flags = `-n --no-cli --no-tls --no-dtls --no-udp ${hosts.map((host) => `--listening-ip=${host}`).join(" ")}
    --listening-port=${port} --no-rfc5780 --${/^user-quota=\d+/m.exec(shipped)?.[0]}
    --relay-ip=127.0.0.1 --allow-loopback-peers --use-auth-secret --static-auth-secret=${secret} --realm=test
    --relay-threads=1 --simple-log --log-file=log --pidfile=pid --db=db`;
  const coturn = spawn("turnserver", flags.split(/\s+/), { cwd: folder, stdio: "ignore" });
  await once(coturn, "spawn");
  const stop = async () => {
    if (coturn.kill("SIGKILL")) await once(coturn, "exit");
    holder.close();
    rmSync(folder, { recursive: true });
  };
  try {
    for (const host of hosts) await vi.waitFor(() => askStun(host, port), 60_000);
  } catch (cause) {
    const log = readFileSync(join(folder, "log"), "utf8");
    await stop();
    throw new Error(`coturn does not answer:\n${log}`, { cause });
  }
  return stop;
});

const rig = useRig(() => env);

test("a relay-only Chromium keeps its call and its allocations through a kill and a drain", async () => {
  const ada = await Participant.join(rig, "chromium", "relay", "ada", { iceTransportPolicy: "relay" });
  const bob = await Participant.join(rig, "chromium", "relay", "bob");
  await Promise.all([ada.publish(), bob.publish()]);
  const flowing = () =>
    Promise.all([ada.sees("bob camera"), ada.hears(1), bob.sees("ada camera"), bob.hears(1)]);
  await flowing();
  const session = () =>
    ada.page.evaluate(() => probe.connections[0]?.localDescription?.sdp.match(/ice-ufrag:.*/)?.[0]);
  const first = await session();
  for (const [done, fault] of (["kill", "drain"] as const).entries()) {
    await ada.standsBy();
    await rig.cluster.dev.fault(fault, await ada.worker(), 1);
    await expect.poll(() => ada.events(/^handoff/)).toHaveLength(done + 1);
    await rig.cluster.whole();
    await flowing();
  }
  expect(await session(), "the ICE session, which owns the allocations").toBe(first);
  const candidates = await ada.stats<{ candidateType: string }>("local-candidate");
  expect(new Set(candidates.map(({ candidateType }) => candidateType))).toEqual(new Set(["relay"]));
  expect(await ada.connections()).toEqual([1, 1]);
});

test("the shipped quota holds the relays that a run of handoffs leaves behind", async () => {
  const ada = await Participant.join(rig, "chromium", "quota", "ada", { iceTransportPolicy: "relay" });
  const bob = await Participant.join(rig, "chromium", "quota", "bob");
  await bob.page.evaluate(() => probe.speak());
  for (let done = 0; done < 7; done++) {
    await ada.hears(1);
    await rig.cluster.dev.fault("drain", await ada.worker(), 1);
    await expect.poll(() => ada.events(/^handoff/)).toHaveLength(done + 1);
    await rig.cluster.whole();
  }
  await ada.hears(1);
  expect(await ada.connections()).toEqual([1, 1]);
  await Promise.all([ada.leave(), bob.leave()]);
});

test("a relayed call moves to fresh credentials before its own run out", async () => {
  const page = await rig.browsers.open("chromium");
  const passHours = await page.evaluateHandle(() => probe.stageHours());
  const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token("day", "ada") };
  await page.evaluate((access) => probe.join({ ...access, iceTransportPolicy: "relay" }), access);
  const relay = () =>
    page.evaluate(async () => {
      const stats = (await probe.room.getStats()) ?? new Map();
      const pair = stats.get(
        [...stats.values()].find(({ type }) => type === "transport")?.selectedCandidatePairId,
      );
      const expiry = Number.parseInt(
        probe.connections[0]?.getConfiguration().iceServers?.[0]?.username ?? "",
        10,
      );
      return { port: stats.get(pair?.localCandidateId)?.port, expiry };
    });
  await expect.poll(() => page.evaluate(() => probe.room.state)).toBe("connected");
  const first = await relay();
  await sleep(1100);
  await passHours.evaluate((pass) => pass(23));
  await expect.poll(async () => (await relay()).expiry).toBeGreaterThan(first.expiry);
  await expect.poll(async () => (await relay()).port ?? first.port).not.toBe(first.port);
  expect(await page.evaluate(() => [probe.connections.length, probe.room.state])).toEqual([1, "connected"]);
});
