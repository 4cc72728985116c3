// Where UDP is blocked, and the cluster has relays.
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { type AddressInfo, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { beforeAll, describe, expect, onTestFinished, test, vi } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import type { Engine } from "./browsers.js";
import { withoutFrameAccess } from "./imitations.js";
import { expectWithin } from "./limits.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const folder = mkdtempSync(join(tmpdir(), "lantern-relay-"));
const file = (name: string) => join(folder, name);

beforeAll(async () => {
  // Holding a port on 127.0.0.1 keeps it free on the next address.
  const holder = createServer().listen(0, "127.0.0.1");
  await once(holder, "listening");
  const turn = `127.0.0.2:${(holder.address() as AddressInfo).port}`;
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=relay -keyout key -out cert";
  execFileSync("openssl", request.split(" "), { cwd: folder, stdio: "ignore" });
  writeFileSync(file("secret"), randomUUID());
  const secret = { "turn-secret-file": file("secret") };
  const relay = { turn, "tls-cert": file("cert"), "tls-key": file("key"), ...secret };
  writeFileSync(
    file("config"),
    JSON.stringify({ relay, gateway: { "turn-url": `turns:${turn}?transport=tcp`, ...secret } }),
  );
  return () => {
    holder.close();
    rmSync(folder, { recursive: true });
  };
});

const rig = useRig(() => ({ LANTERN_CONFIG: file("config") }));
let rooms = 0;
/** A new connection is given this long before it is judged. */
const settledMs = 2200;

/** Starts a call in which ada's UDP crosses a link. */
async function call(engine: Engine, blocked: boolean) {
  const [link, room] = [Object.assign(new Link(), { cut: blocked }), `room ${rooms++}`];
  const prepare = () => {
    probe.tcpPasses = true;
    // Chromium keeps to TURN if that happens to connect first.
    RTCPeerConnection.prototype.setConfiguration = () => {};
  };
  const bob = await Participant.join(rig, "chromium", room, "bob");
  const ada = await Participant.join(rig, engine, room, "ada", { link, prepare });
  onTestFinished(async () => {
    await Promise.all([ada.leave(), bob.leave()]);
    link.close();
  });
  await Promise.all([ada.publish(), bob.publish()]);
  const flowing = () =>
    Promise.all([ada.sees("bob camera"), ada.hears(1), bob.sees("ada camera"), bob.hears(1)]);
  await flowing();
  return { link, ada, bob, flowing };
}

/** Waits for a selected pair, since a Firefox that is restarting ICE for its standby may show none. */
function protocol(who: Participant): Promise<string> {
  const selected = async () => {
    const stats = (await probe.room.getStats()) ?? new Map();
    const all = [...stats.values()];
    const transport = all.find(({ type }) => type === "transport");
    const pair = all.find(({ id, selected }) => selected || id === transport?.selectedCandidatePairId);
    return stats.get(pair?.remoteCandidateId)?.protocol;
  };
  return vi.waitUntil(() => who.page.evaluate(selected), 20_000);
}

/** Kills her worker together with one relay, and then with the other, since either may be hers. */
async function outlastsEachRelay(listener: Participant): Promise<void> {
  for (const relay of ["r1", "r2"]) {
    await sleep(unrelatedMs);
    const victims = [relay, await listener.worker()];
    const [moment = 0] = await Promise.all(victims.map((each) => rig.cluster.dev.fault("kill", each, 2500)));
    await sleep(100);
    await listener.hears(1);
    const [sound] = await listener.gaps(moment);
    console.log(`sound was back in ${sound} ms after the crash of ${relay}`);
    expectWithin(2000, sound);
    await rig.cluster.whole();
  }
}

describe.each(["chromium", "firefox"] as const)("%s", (engine) => {
  test("joins over TCP, and keeps that connection through a kill and a drain", async () => {
    const { ada, bob, flowing } = await call(engine, true);
    expect([await protocol(ada), await protocol(bob)]).toEqual(["tcp", "udp"]);
    const connections = await ada.connections();
    for (const fault of ["kill", "drain"] as const) {
      const worker = await ada.worker();
      await rig.cluster.dev.fault(fault, worker, 1);
      await expect.poll(() => ada.worker()).not.toBe(worker);
      await rig.cluster.whole();
      await flowing();
    }
    expect(await ada.connections()).toEqual(connections);
    expect(await ada.events(/^error/)).toEqual([]);
  });

  test("moves to TCP when UDP is lost in a call, and to another relay when its own dies", async () => {
    const { link, ada, bob, flowing } = await call(engine, false);
    expect(await protocol(ada)).toBe("udp");
    const moment = Date.now();
    link.cut = true;
    await expect.poll(() => protocol(ada)).toBe("tcp");
    await flowing();
    const [down, up] = [await ada.gaps(moment), await bob.gaps(moment)];
    console.log(`${engine}: sound and picture were back in ${down} ms downward, and ${up} ms upward`);
    expectWithin(2000, Math.max(down[0] ?? 0, up[0] ?? 0));

    for (const relay of ["r1", "r2"]) {
      await rig.cluster.dev.fault("kill", relay, 1);
      await rig.cluster.whole();
      await ada.sees("bob camera");
    }
    await flowing();
    expect(await protocol(ada)).toBe("tcp");
    expect(await bob.connections()).toEqual([1, 1]);
  });

  // Bug 4801.
  test("a new connection offers its senders at once", async () => {
    const { link, ada, flowing } = await call(engine, false);
    link.cut = true;
    await expect.poll(() => protocol(ada)).toBe("tcp");
    await flowing();
    const answer = await ada.page.evaluate(() => probe.connections.at(-1)?.remoteDescription?.sdp ?? "");
    expect(/^o=\S+ \S+ (\d+)/m.exec(answer)?.[1], "the number of its answers").toBe("1");
  });
});

test.each(["chromium", "firefox"] as const)(
  "a %s that still hears its worker, but is not heard, moves to TCP",
  async (engine) => {
    const { link, ada, bob, flowing } = await call(engine, false);
    await sleep(settledMs);
    const moment = Date.now();
    link.uplinkLoss = 1;
    await expect.poll(() => protocol(ada)).toBe("tcp");
    await flowing();
    const [sound] = await bob.gaps(moment);
    console.log(`${engine}: her sound was back in ${sound} ms`);
    expectWithin(2000, sound);
  },
);

test("a lone talker who loses her UDP is heard again within two seconds", async () => {
  const { link, ada, bob } = await call("chromium", false);
  await bob.page.evaluate(() =>
    Promise.all([...probe.publications.values()].map((each) => each.unpublish())),
  );
  await sleep(settledMs);
  const moment = Date.now();
  link.cut = true;
  await expect.poll(() => protocol(ada)).toBe("tcp");
  await bob.hears(1);
  const [sound] = await bob.gaps(moment);
  console.log(`her sound was back in ${sound} ms`);
  expectWithin(2000, sound);
});

test.each(["chromium", "firefox"] as const)(
  "%s, which only listens, outlasts its worker and each relay together",
  async (engine) => {
    const { ada } = await call(engine, true);
    await ada.page.evaluate(() =>
      Promise.all([...probe.publications.values()].map((each) => each.unpublish())),
    );
    await outlastsEachRelay(ada);
  },
);

test("one whose room is drained just then goes there with its next connection", async () => {
  const { link, ada, flowing } = await call("chromium", false);
  await ada.standsBy();
  const [[before = 0], worker] = [await ada.connections(), await ada.worker()];
  link.uplinkLoss = 1;
  await rig.cluster.dev.fault("drain", worker, 1);
  await expect.poll(() => protocol(ada)).toBe("tcp");
  await flowing();
  expect((await ada.connections())[0]).toBe(before + 1);
});

test("a Chromium that has only TLS comes through the relay's TURN server, and stays through a kill", async () => {
  const bob = await Participant.join(rig, "chromium", "tls", "bob");
  const ada = await Participant.join(rig, "chromium", "tls", "ada", { iceTransportPolicy: "relay" });
  onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
  await Promise.all([ada.publish(), bob.publish()]);
  const flowing = () => Promise.all([ada.sees("bob camera"), bob.sees("ada camera"), bob.hears(1)]);
  await flowing();
  const [worker, connections] = [await ada.worker(), await ada.connections()];
  await rig.cluster.dev.fault("kill", worker, 1);
  await expect.poll(() => ada.worker()).not.toBe(worker);
  await flowing();
  const candidates = await ada.stats<{ relayProtocol: string }>("local-candidate");
  expect(new Set(candidates.map(({ relayProtocol }) => relayProtocol))).toEqual(new Set(["tls"]));
  expect(await ada.connections()).toEqual(connections);
});

test("a listener who comes to a relay by UDP outlasts her worker and each relay together", async () => {
  const bob = await Participant.join(rig, "chromium", "listener", "bob");
  const ada = await Participant.join(rig, "chromium", "listener", "ada", { prepare: withoutFrameAccess });
  onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
  await bob.page.evaluate(() => probe.speak());
  await ada.hears(1);
  expect(await protocol(ada)).toBe("udp");
  await outlastsEachRelay(ada);
});
