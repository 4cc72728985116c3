// The last release's SDK, from this repository's history, on today's servers.
import { spawnSync } from "node:child_process";
import { afterAll, beforeAll, describe, expect, onTestFinished, test, vi } from "vitest";
import { Browsers } from "./browsers.js";
import { Link } from "./link.js";
import { Participant, sleep, smallCamera } from "./participant.js";
import { release, withReleasedSdk } from "./release.js";
import { useRig } from "./rig.js";

const shallow = spawnSync("git", ["cat-file", "-e", `${release}^{commit}`]).status !== 0;

describe.skipIf(shallow)("the last release's SDK", () => {
  const rig = useRig();
  let old: typeof rig;
  beforeAll(() => {
    old = { ...rig, browsers: withReleasedSdk((folder) => new Browsers(folder)) };
  });
  afterAll(() => old.browsers.stop());

  test("follows a mute that comes right behind its publish", async () => {
    const link = new Link();
    const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
    const host = await Participant.join(rig, "chromium", "mute", "host", { host: true });
    const ada = await Participant.join(old, "chromium", "mute", "ada", { url });
    onTestFinished(() => link.close());
    // The answer to her request is lost, so both events come when she resumes.
    link.delayMs = 60_000;
    const speaking = ada.page.evaluate(() => probe.speak());
    await expect.poll(() => host.page.evaluate(() => probe.room.tracks.size)).toBe(1);
    await host.page.evaluate(() =>
      Promise.all([...probe.room.tracks.values()].map((t) => probe.room.mute(t))),
    );
    link.delayMs = 0;
    link.stallGateways();
    await speaking;
    await expect.poll(() => ada.page.evaluate(() => probe.publications.get("microphone")?.muted)).toBe(true);
    await Promise.all([host.leave(), ada.leave()]);
  });

  describe("after `subscribe` was taken and given back", () => {
    let shown = 0;
    beforeAll(async () => {
      const host = await Participant.join(rig, "chromium", "grants", "host", { host: true });
      const ada = await Participant.join(old, "chromium", "grants", "ada");
      await host.page.evaluate((camera) => probe.film(camera), smallCamera);
      const count = async (since: number) => (await ada.shown(since))["host camera"]?.length ?? 0;
      await vi.waitUntil(() => count(0), 20_000);
      for (const subscribe of [false, true]) {
        await host.page.evaluate((grants) => probe.room.setGrants(probe.person("ada"), grants), {
          subscribe,
        });
        await sleep(500);
      }
      const since = Date.now();
      await sleep(2000);
      shown = await count(since);
      await Promise.all([host.leave(), ada.leave()]);
    });

    test("shows its tiles again", () => expect(shown).toBeGreaterThan(0));
  });
});
