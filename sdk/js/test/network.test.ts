// Failures of the user's own network, which come far more often than a server's.
import { describe, expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
let rooms = 0;

/** Starts a call in which ada's signalling and media both cross a link. */
async function call(engine: Engine) {
  const [link, room] = [new Link(), `room ${rooms++}`];
  const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
  const ada = await Participant.join(rig, engine, room, "ada", { link, url });
  const bob = await Participant.join(rig, "chromium", room, "bob");
  onTestFinished(async () => {
    await Promise.all([ada.leave(), bob.leave()]);
    link.close();
  });
  await Promise.all([ada.publish(), bob.publish()]);
  await Promise.all([ada.sees("bob camera"), bob.sees("ada camera")]);
  return { link, ada, bob };
}

/** How long after a moment the first sound came that followed a silence. */
async function silenceAfter(listener: Participant, moment: number): Promise<number> {
  const heard = Object.entries(await listener.shown(moment)).filter(([key]) => key.startsWith("audio"));
  const times = [moment, ...heard.flatMap(([, all]) => all.map(({ at }) => at)).sort()];
  return Math.max(...times.slice(1).map((at, index) => at - (times[index] ?? at)));
}

describe.each(["chromium", "firefox"] as const)("%s", (engine) => {
  test("a change of address costs under two seconds, and no handshake", async () => {
    const { link, ada, bob } = await call(engine);
    const moment = Date.now();
    link.changeAddress();
    await sleep(500);
    await Promise.all([ada.sees("bob camera"), bob.sees("ada camera"), ada.hears(1), bob.hears(1)]);
    const silences = [await silenceAfter(ada, moment), await silenceAfter(bob, moment)];
    expect(Math.max(...silences)).toBeLessThan(2000);
    expect(await ada.page.evaluate(() => probe.room.state)).toBe("connected");
    expect(await ada.connections()).toEqual([1, 1]);
  });
});

test("a connection that fails in a store outage comes back before the store does", async () => {
  const calls = await Promise.all([call("chromium"), call("firefox")]);
  const outageMs = 55_000;
  const began = Date.now();
  await Promise.all(["s1", "s2"].map((node) => rig.cluster.dev.fault("pause", node, outageMs)));
  for (const { link } of calls) link.cut = true;
  // Firefox takes 30 s to call a connection failed.
  await sleep(40_000);
  for (const { link } of calls) link.cut = false;
  await Promise.all(calls.flatMap(({ ada, bob }) => [ada.sees("bob camera"), bob.hears(1)]));
  expect(Date.now() - began).toBeLessThan(outageMs);
});

test("a quiet browser that hears its worker pings only at the beat", async () => {
  const quiet = await Promise.all(
    (["chromium", "firefox"] as const).map((engine) => Participant.join(rig, engine, "quiet")),
  );
  onTestFinished(async () => void (await Promise.all(quiet.map((each) => each.leave()))));
  // The report of the path goes out within this time.
  await sleep(3000);
  const sentIn4s = async () => {
    let sent = 0;
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      sent++;
      send.call(this, data);
    };
    await new Promise((resolve) => setTimeout(resolve, 4000));
    return sent;
  };
  for (const each of quiet) await expect.poll(() => each.events(/^state/)).toEqual(["state connected"]);
  const counts = await Promise.all(quiet.map(({ page }) => page.evaluate(sentIn4s)));
  expect(Math.max(...counts)).toBeLessThanOrEqual(1);
});
