// Browsers that lack `RTCRtpScriptTransform`. They are imitated by taking APIs away from current ones.
import { expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { asSafari17, withoutFrameAccess, withoutScriptTransforms } from "./imitations.js";
import { type JoinOptions, Participant, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

async function join(engine: Engine, room: string, name: string, options?: JoinOptions): Promise<Participant> {
  const participant = await Participant.join(rig, engine, room, name, options);
  onTestFinished(() => participant.leave());
  return participant;
}

test("older browsers have a call through a kill, a drain and a pause", async () => {
  const all = await Promise.all([
    join("chromium", "older", "ada", { prepare: withoutScriptTransforms }),
    join("chromium", "older", "bob", { prepare: asSafari17 }),
    join("firefox", "older", "cy", { prepare: withoutFrameAccess }),
  ]);
  const [ada, bob] = all;
  await Promise.all(all.map((each) => each.publish()));
  const flowing = () =>
    Promise.all(
      all.flatMap((each) => [
        each.sees(...all.filter((other) => other !== each).map(({ name }) => `${name} camera`)),
        each.hears(2),
      ]),
    );
  await flowing();
  // Only a relay takes TCP.
  const relayed = ({ page }: Participant) =>
    page.evaluate(() => probe.connections[0]?.remoteDescription?.sdp.includes("tcptype"));
  expect(await Promise.all(all.map(relayed))).toEqual([false, true, true]);
  // A level needs to know which slot carries whom.
  await expect.poll(() => bob.page.evaluate(() => probe.room.level(probe.person("ada")))).toBeGreaterThan(0);

  const keyframes = async () => total(await ada.inbound("video"), (slot) => slot.keyFramesDecoded);
  const before = await keyframes();
  const ask = () => ada.page.evaluate('gate.postMessage({ kind: "keyframe", slot: 3 })').then(keyframes);
  await expect.poll(ask).toBeGreaterThan(before + 1);

  for (const fault of ["kill", "drain", "pause"] as const) {
    const worker = await ada.worker();
    await rig.cluster.dev.fault(fault, worker, fault === "pause" ? 2000 : 1);
    for (const each of all) await expect.poll(() => each.worker()).not.toBe(worker);
    await rig.cluster.whole();
    await flowing();
  }
  for (const each of all) {
    expect(await each.events(/^(error|closed|left)/)).toEqual([]);
    expect(await each.events(/^gap/)).not.toEqual([]);
  }
});

test("with no relay, a browser that needs one is told so, and is not left in the room", async () => {
  const ada = await join("chromium", "no relay", "ada");
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  await page.evaluate(withoutFrameAccess);
  await page.evaluate(() => probe.hideRelays());
  const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token("no relay", "bob") };
  expect(
    await page.evaluate((all) => probe.join(all).catch(({ code, message }) => `${code}: ${message}`), access),
  ).toMatch(/^unsupported: .* only through a relay/);
  await expect.poll(() => ada.events(/^left/)).toEqual(["left bob"]);
});
