// Who is heard, and how: beyond the three loudest talkers, and a shared tab in stereo.
import { beforeAll, describe, expect, onTestFinished, test, vi } from "vitest";
import { knownBug } from "./knownbug.js";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

const level = (listener: Participant, name: string) =>
  listener.page.evaluate((name) => probe.room.level(probe.person(name)), name);

test("a shared tab is heard in stereo, through a kill", async () => {
  const [ada, bob, cy] = await Promise.all([
    Participant.join(rig, "chromium", "tab", "ada"),
    Participant.join(rig, "chromium", "tab", "bob"),
    Participant.join(rig, "firefox", "tab", "cy"),
  ]);
  onTestFinished(async () => void (await Promise.all([ada, bob, cy].map((each) => each.leave()))));
  const tab = await ada.shareTab();
  await tab.evaluate(() => {
    const context = new AudioContext();
    const tone = new OscillatorNode(context);
    const left = new StereoPannerNode(context, { pan: -1 });
    tone
      .connect(new GainNode(context, { gain: 0.2 }))
      .connect(left)
      .connect(context.destination);
    tone.start();
  });
  await Promise.all([bob.hears(1), cy.hears(1)]);
  await rig.cluster.dev.fault("kill", await ada.worker());
  await expect.poll(() => cy.events(/^handoff/)).toHaveLength(1);
  await Promise.all([bob.hears(1), cy.hears(1)]);
  const [left = 0, right = 0] = await bob.page.evaluate(() => probe.peaks());
  expect(left).toBeGreaterThan(0.1);
  expect(right).toBeLessThan(left / 10);
  await expect.poll(() => level(bob, "ada")).toBeGreaterThan(0.05);
});

test("the quietest of five talkers is heard when pinned, or when five are asked for", async () => {
  const [bob, cy] = await Promise.all([
    Participant.join(rig, "chromium", "five", "bob", { videoSlots: 0 }),
    Participant.join(rig, "chromium", "five", "cy", { videoSlots: 0, talkers: 5 }),
  ]);
  onTestFinished(async () => void (await Promise.all([bob.leave(), cy.leave()])));
  const names = ["a", "b", "c", "d", "quiet"];
  for (const name of names) {
    const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token("five", name) };
    await cy.page.evaluate(
      (access, gain) => probe.addTalker(access, gain),
      access,
      name === "quiet" ? 0.01 : 0.2,
    );
  }
  const heard = async (listener: Participant) => {
    const levels = await Promise.all(names.map((name) => level(listener, name)));
    return names.filter((_, index) => (levels[index] ?? 0) > 0.005);
  };
  await expect.poll(() => heard(cy)).toEqual(names);
  await expect.poll(() => heard(bob)).toHaveLength(3);
  expect(await heard(bob)).not.toContain("quiet");

  const unpin = await bob.page.evaluateHandle(() => probe.room.pin(probe.person("quiet")));
  await expect.poll(() => heard(bob)).toContain("quiet");
  await unpin.evaluate((undo) => undo());
  await expect.poll(() => heard(bob)).not.toContain("quiet");
  expect([...(await bob.events(/^error/)), ...(await cy.events(/^error/))]).toEqual([]);
});

test("a volume does not stay with a slot whose next speaker is heard before he is listed", async () => {
  const link = new Link();
  const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
  const join = (name: string, options = {}) => Participant.join(rig, "chromium", "volume", name, options);
  const [ada, bob, cy] = await Promise.all([join("ada", { url }), join("bob"), join("cy")]);
  onTestFinished(async () => {
    await Promise.all([ada.leave(), cy.leave()]);
    link.close();
  });
  const silenced = () => ada.page.evaluate(() => probe.speakers.filter(({ muted }) => muted).length);
  await bob.page.evaluate(() => probe.speak());
  await ada.hears(1);
  await ada.page.evaluate(() => probe.room.setVolume(probe.person("bob"), 0));
  expect(await silenced()).toBe(1);
  await bob.leave();
  await expect.poll(() => ada.events(/^left/)).toEqual(["left bob"]);
  link.signallingCut = true;
  // A silenced slot counts no energy, so only packets show that his sound has come.
  const packets = async () => total(await ada.inbound("audio"), (slot) => slot.packetsReceived);
  const before = await packets();
  await cy.page.evaluate(() => probe.speak());
  await expect.poll(packets).toBeGreaterThanOrEqual(before + 25);
  link.signallingCut = false;
  await expect.poll(silenced).toBe(0);
  await ada.hears(1);
});

describe("a roll whose Confirm has not reached the worker", () => {
  let played = 0;
  beforeAll(async () => {
    const bob = await Participant.join(rig, "chromium", "roll", "bob");
    const page = await rig.browsers.open("chromium");
    const roll = await page.evaluateHandle(() => probe.stageRoll());
    const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token("roll", "ada") };
    await page.evaluate((access) => probe.join(access), access);
    await bob.page.evaluate(() => probe.speak());
    const count = () => page.evaluate(() => Object.values(probe.shown).flat().length);
    await vi.waitUntil(async () => (await count()) > 10, 20_000);
    await roll.evaluate((announce) => announce());
    await sleep(1000);
    const before = await count();
    await sleep(500);
    played = (await count()) - before;
    await Promise.all([bob.leave(), page.browserContext().close()]);
  });

  // Bug 109: see docs/known-issues.md.
  test("leaves the old SSRCs playing (known bug)", () =>
    knownBug(/^expected \+?0 to be greater/, () => expect(played).toBeGreaterThan(0)));
});
