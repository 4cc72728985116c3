// What is sent must be what the application and the room are shown.
import { expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const [small, large] = [
  { width: 320, fps: 10 },
  { width: 640, fps: 10 },
];
let rooms = 0;

/** Starts a call in which ada's signalling crosses a link. */
async function call(engine: Engine = "chromium") {
  const [link, room] = [new Link(), `room ${rooms++}`];
  const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
  const [ada, host] = await Promise.all([
    Participant.join(rig, engine, room, "ada", { url }),
    Participant.join(rig, "chromium", room, "host", { host: true }),
  ]);
  onTestFinished(async () => {
    const errors = await Promise.all([ada, host].map((each) => each.events(/^error/)));
    await Promise.all([ada.leave(), host.leave()]);
    link.close();
    expect(errors.flat()).toEqual([]);
  });
  return { link, ada, host };
}

const tracksSeenBy = (who: Participant) =>
  who.page.evaluate(() =>
    [...probe.room.tracks.values()].map(({ layers, muted }) => ({ layers: layers.length, muted })),
  );

const muteAll = (host: Participant) =>
  host.page.evaluate(async () => {
    for (const track of probe.room.tracks.values()) await probe.room.mute(track);
  });

test("a larger camera goes on in its old layers until the room has the new ones", async () => {
  const { link, ada, host } = await call();
  await ada.page.evaluate((camera) => probe.film(camera), small);
  await host.sees("ada camera");
  link.signallingCut = true;
  await ada.page.evaluate((camera) => probe.changeCamera(camera), large);
  await host.sees("ada camera");
  link.signallingCut = false;
  await expect.poll(() => tracksSeenBy(host)).toEqual([{ layers: 2, muted: false }]);
  await host.sees("ada camera");
});

test("a larger camera keeps a moderator's mute that it had not heard of", async () => {
  const { link, ada, host } = await call();
  await ada.page.evaluate((camera) => probe.film(camera), small);
  await host.sees("ada camera");
  link.signallingCut = true;
  await muteAll(host);
  await ada.page.evaluate((camera) => probe.changeCamera(camera), large);
  link.signallingCut = false;
  await expect.poll(() => tracksSeenBy(host)).toEqual([{ layers: 2, muted: true }]);
});

test("a moderator who mutes everybody mutes her own publication, and cannot publish after the end", async () => {
  const { host } = await call();
  await host.page.evaluate(() => probe.speak());
  await muteAll(host);
  expect.soft(await host.page.evaluate(() => probe.publications.get("microphone")?.muted)).toBe(true);
  const refusal = await host.page.evaluate(async () => {
    await probe.room.end();
    return probe.room.publish(probe.tone()).catch(({ code }) => code);
  });
  expect(refusal).toBe("gone");
});

test("two unmutes at once are both refused under a lasting mute", async () => {
  const { ada, host } = await call();
  await ada.page.evaluate(() => probe.speak());
  await host.page.evaluate(() => probe.room.setGrants(probe.person("ada"), { microphone: false }));
  await expect.poll(() => tracksSeenBy(ada)).toEqual([{ layers: 1, muted: true }]);
  const outcomes = await ada.page.evaluate(() => {
    const unmute = () => probe.publications.get("microphone")?.setMuted(false);
    return Promise.all([unmute(), unmute()].map((each) => each?.catch(({ code }) => code)));
  });
  expect(outcomes).toEqual(["forbidden", "forbidden"]);
});

test("Chromium sends although the gate's worker collects garbage while a sender is set up", async () => {
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  await page.evaluate(
    (url, token) => probe.join({ url, token }),
    rig.cluster.gateways,
    rig.cluster.token("collected", "ada", "publish"),
  );
  await expect.poll(() => page.workers()).toHaveLength(1);
  await page.workers()[0]?.evaluate(() => {
    const collect = globalThis.gc;
    if (!collect) throw new Error("Chromium was started without --expose-gc");
    addEventListener("rtctransform", () => setTimeout(() => collect()));
  });
  await page.evaluate(async (camera) => {
    globalThis.RTCRtpScriptTransform = class extends RTCRtpScriptTransform {
      constructor(...args: ConstructorParameters<typeof RTCRtpScriptTransform>) {
        super(...args);
        // Chromium connects the worker's transformer only when this thread is free again.
        for (const until = performance.now() + 100; performance.now() < until; );
      }
    };
    await probe.speak();
    await probe.film(camera);
  }, small);
  const sending = () =>
    page.evaluate(async () => {
      const stats = [...((await probe.connections.at(-1)?.getStats())?.values() ?? [])];
      return stats
        .filter((each) => each.type === "outbound-rtp" && each.bytesSent)
        .map(({ kind }) => kind)
        .sort();
    });
  await expect.poll(sending).toEqual(["audio", "video"]);
});

test("Firefox sends tracks that are published together after an unpublish", async () => {
  const { ada, host } = await call("firefox");
  await ada.page.evaluate((camera) => probe.film({ ...camera, source: "screen" }), small);
  await host.sees("ada screen");
  await ada.page.evaluate(() => probe.publications.get("screen")?.unpublish());
  const settled = () => ada.page.evaluate(() => probe.connections[0]?.getSenders().length);
  await expect.poll(settled).toBe(9);
  await ada.page.evaluate(async (camera) => {
    const [microphone] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks();
    await Promise.all([microphone && probe.room.publish(microphone), probe.film(camera)]);
  }, small);
  await Promise.all([host.sees("ada camera"), host.hears(1)]);
});

test("Firefox sends a camera that is published again on a connection that was rebuilt", async () => {
  const link = new Link();
  const ada = await Participant.join(rig, "firefox", "rebuilt", "ada", { link });
  onTestFinished(() => ada.leave().then(() => link.close()));
  const bob = await Participant.join(rig, "chromium", "rebuilt", "bob", { host: true });
  onTestFinished(() => bob.leave());
  await ada.page.evaluate(async (camera) => {
    await probe.speak();
    await probe.film(camera);
    await probe.film({ ...camera, source: "screen" });
  }, small);
  await bob.sees("ada screen");
  await ada.page.evaluate(() => probe.publications.get("screen")?.unpublish());
  link.cut = true;
  await expect.poll(async () => (await ada.connections())[0], { timeout: 40_000 }).toBe(2);
  link.cut = false;
  await bob.sees("ada camera");
  await ada.page.evaluate(() => probe.publications.get("camera")?.unpublish());
  await expect.poll(() => tracksSeenBy(bob)).toHaveLength(1);
  await sleep(1500); // Her sender must have stopped.
  await ada.page.evaluate((camera) => probe.film(camera), small);
  await Promise.all([bob.sees("ada camera"), bob.hears(1)]);
  expect(await ada.events(/^error/)).toEqual([]);
});

test("Firefox sends no picture from after a mute, however late it disables the track", async () => {
  const { link, ada, host } = await call("firefox");
  await ada.page.evaluate((camera) => probe.film(camera), large);
  await host.sees("ada camera");
  link.signallingCut = true;
  const muted = await ada.page.evaluate(async () => {
    // Here neither the track nor the encoder hears of it at all.
    const camera = probe.publications.get("camera");
    Object.defineProperty(camera?.track, "enabled", { set() {} });
    const { setParameters } = RTCRtpSender.prototype;
    RTCRtpSender.prototype.setParameters = async () => {};
    camera?.setMuted(true);
    const from = Date.now();
    await new Promise((resolve) => setTimeout(resolve, 600));
    RTCRtpSender.prototype.setParameters = setParameters;
    camera?.setMuted(false);
    return { from, until: Date.now() - 300 };
  });
  await host.sees("ada camera");
  link.signallingCut = false;
  const shown = (await host.shown(muted.from))["ada camera"] ?? [];
  expect(shown.filter(({ captured = 0 }) => captured > muted.from && captured < muted.until)).toEqual([]);
});

test.each(["chromium", "firefox"] as const)(
  "%s sends no picture from after an unpublish, however long a negotiation takes",
  async (engine) => {
    const { link, ada, host } = await call(engine);
    await ada.page.evaluate((camera) => probe.film(camera), large);
    await ada.page.evaluate(() => probe.speak());
    await Promise.all([host.sees("ada camera"), host.hears(1)]);
    link.signallingCut = true;
    const from = await ada.page.evaluate(async () => {
      // The first unpublish starts a negotiation, which never ends. A browser queues replaceTrack behind that.
      RTCPeerConnection.prototype.createOffer = () => new Promise<never>(() => {});
      RTCRtpSender.prototype.replaceTrack = () => new Promise<never>(() => {});
      probe.publications.get("microphone")?.unpublish();
      probe.publications.get("camera")?.unpublish();
      const from = Date.now();
      await new Promise((resolve) => setTimeout(resolve, 1000));
      return from;
    });
    const shown = (await host.shown(from - 1000))["ada camera"] ?? [];
    link.signallingCut = false;
    expect(shown).not.toEqual([]);
    expect(shown.filter(({ captured = 0 }) => captured > from)).toEqual([]);
  },
);

test("Firefox builds a new connection after it has published 150 times", async () => {
  const link = new Link();
  const ada = await Participant.join(rig, "firefox", "many", "ada", { link });
  onTestFinished(() => ada.leave().then(() => link.close()));
  await ada.page.evaluate(async () => {
    const [microphone] = (await navigator.mediaDevices.getUserMedia({ audio: true })).getTracks();
    const sending = () => probe.connections[0]?.getSenders().some(({ track }) => track);
    for (let n = 0; microphone && n < 150; n++) {
      const publication = await probe.room.publish(microphone);
      while (!sending()) await new Promise((resolve) => setTimeout(resolve));
      await publication.unpublish();
    }
    await probe.speak();
  });
  const bob = await Participant.join(rig, "chromium", "many", "bob");
  onTestFinished(() => bob.leave());
  await bob.hears(1);
  link.cut = true;
  await expect.poll(async () => (await ada.connections())[0], { timeout: 40_000 }).toBe(2);
  link.cut = false;
  await bob.hears(1);
  expect(await ada.events(/^error/)).toEqual([]);
});

test("a rejoin with a token that forbids the microphone keeps it, muted", async () => {
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  const tokens = ["publish", "publish,no-microphone"].map((grants) =>
    rig.cluster.token("silenced", "ada", grants),
  );
  await page.evaluate(
    async (url, tokens) => {
      await probe.join({ url, token: async () => tokens.shift() ?? "" });
      await probe.speak();
      await probe.stageRejoin();
    },
    rig.cluster.gateways,
    tokens,
  );
  const microphone = () =>
    page.evaluate(() => {
      const { muted, stopped, id = 0 } = probe.publications.get("microphone") ?? {};
      return {
        muted,
        stopped,
        mutedInRoom: probe.room.tracks.get(id)?.muted,
        allowed: probe.room.grants?.microphone,
      };
    });
  await expect.poll(microphone).toEqual({ muted: true, stopped: false, mutedInRoom: true, allowed: false });
});
