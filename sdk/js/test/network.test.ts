// Failures of the user's own network, which come far more often than a server's.
import { describe, expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { expectWithin } from "./limits.js";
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
  // Bug 4131. Such a loss is long enough for a probe's verdict, and too short to count as a silence.
  test("is connected again after each loss of about 300 ms", async () => {
    const { link, ada } = await call(engine);
    for (let lossMs = 280; lossMs < 340; lossMs += 10) {
      await sleep(700);
      link.loss = 1;
      await sleep(lossMs);
      link.loss = 0;
      await expect.poll(() => ada.page.evaluate(() => probe.room.state)).toBe("connected");
    }
  });

  test("a change of address costs under two seconds, and no handshake", async () => {
    const { link, ada, bob } = await call(engine);
    const moment = Date.now();
    link.changeAddress();
    await sleep(500);
    await Promise.all([ada.sees("bob camera"), bob.sees("ada camera"), ada.hears(1), bob.hears(1)]);
    const silences = [await silenceAfter(ada, moment), await silenceAfter(bob, moment)];
    expectWithin(2000, Math.max(...silences));
    expect(await ada.page.evaluate(() => probe.room.state)).toBe("connected");
    expect(await ada.connections()).toEqual([1, 1]);
  });

  test("statistics come although their connection is replaced, or left, meanwhile", async () => {
    const { ada } = await call(engine);
    const sizes = await ada.page.evaluateHandle(() => {
      const sizes: (number | undefined)[] = [];
      const { close } = RTCPeerConnection.prototype;
      RTCPeerConnection.prototype.close = function () {
        if (probe.connections.includes(this) && this.signalingState !== "closed")
          probe.room.getStats().then((stats) => sizes.push(stats?.size));
        close.call(this);
      };
      probe.stageFailure();
      return sizes;
    });
    await expect.poll(() => ada.connections()).toEqual([2, 2]);
    await ada.page.evaluate(() => probe.room.leave());
    await expect.poll(() => sizes.jsonValue()).toEqual([expect.any(Number), expect.any(Number)]);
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

/** Runs in the page, and counts the messages that it sends to gateways in the next so many milliseconds. */
async function countSends(ms: number): Promise<number> {
  let sent = 0;
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (data) {
    sent++;
    send.call(this, data);
  };
  await new Promise((resolve) => setTimeout(resolve, ms));
  return sent;
}

test("a quiet browser that hears its worker pings only at the beat", async () => {
  const quiet = await Promise.all(
    (["chromium", "firefox"] as const).map((engine) => Participant.join(rig, engine, "quiet")),
  );
  onTestFinished(async () => void (await Promise.all(quiet.map((each) => each.leave()))));
  for (const each of quiet) await expect.poll(() => each.events(/^state/)).toEqual(["state connected"]);
  // The report of the path goes out within this time of the connection.
  await sleep(3000);
  const counts = await Promise.all(quiet.map(({ page }) => page.evaluate(countSends, 4000)));
  expect(Math.max(...counts)).toBeLessThanOrEqual(1);
});

/** Makes each reading of the round trip differ from the last by 50 ms or more. */
function varyRoundTrip(): void {
  const { getStats } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.getStats = async function () {
    const currentRoundTripTime = 0.05 * (1 + (Math.floor(performance.now() / 2000) % 4));
    const all = [...(await getStats.call(this))];
    return new Map(all.map(([id, stats]) => [id, { ...stats, currentRoundTripTime }]));
  };
}

test("a quiet browser whose round trip keeps changing sends no more than its beats", async () => {
  const quiet = await Participant.join(rig, "chromium", "uneven", "ada", { prepare: varyRoundTrip });
  onTestFinished(() => quiet.leave());
  await expect.poll(() => quiet.events(/^state/)).toEqual(["state connected"]);
  await sleep(3000);
  expect(await quiet.page.evaluate(countSends, 9000)).toBeLessThanOrEqual(2);
});
