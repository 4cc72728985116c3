// What an application can do with the SDK, in each browser, against the real cluster.

import { afterEach, describe, expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { Link } from "./link.js";
import { Participant, sleep, smallCamera } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
let present: Participant[] = [];
let rooms = 0;

async function join(engine: Engine, name: string, link?: Link, prepare?: () => void): Promise<Participant> {
  const participant = await Participant.join(rig, engine, `room ${rooms}`, name, { link, prepare });
  present.push(participant);
  return participant;
}

function openLink(): Link {
  const link = new Link();
  onTestFinished(() => link.close());
  return link;
}

afterEach(async ({ task }) => {
  // The rig's own report would come after the pages have closed.
  if (task.result?.state === "fail") console.log(await rig.browsers.report());
  const errors = await Promise.all(present.map((each) => each.events(/^error (?!unreachable)/)));
  await Promise.all(present.map((each) => each.leave()));
  [present, rooms] = [[], rooms + 1];
  expect(errors.flat()).toEqual([]);
});

/** Runs in the page. Time all but stands still for the SDK's web worker, so to it every keyframe has only just been sent. */
function slowGateClock(): void {
  const slow = "{ const now = performance.now.bind(performance); performance.now = () => now() / 1000; }";
  globalThis.Blob = class extends Blob {
    constructor(parts: BlobPart[] = [], options?: BlobPropertyBag) {
      super(options?.type === "text/javascript" ? [slow, ...parts] : parts, options);
    }
  };
}

describe.each([
  ["chromium", "firefox"],
  ["firefox", "chromium"],
] as const)("%s, with %s", (engine, other) => {
  test("after a kill, a camera that has just sent a keyframe sends another unasked", async () => {
    // The delay shows up a keyframe that leaves before the browser has moved to the successor.
    const link = Object.assign(openLink(), { delayMs: 80 });
    const [ada, bob] = await Promise.all([join(engine, "ada", link, slowGateClock), join(other, "bob")]);
    await ada.page.evaluate((camera) => probe.film(camera), { width: 320, fps: 15 });
    await bob.sees("ada camera");
    const keyframeRequest = 206;
    link.drops = (datagram) => datagram[1] === keyframeRequest;
    const keyframes = async () => (await bob.inbound("video"))[0]?.keyFramesDecoded ?? 0;
    const before = await keyframes();
    await rig.cluster.dev.fault("kill", await ada.worker(), 1);
    await expect.poll(keyframes).toBeGreaterThan(before);
  });

  test("layers follow the viewer's element, and hidden video stops", async () => {
    const [ada, bob] = await Promise.all([join(other, "ada"), join(engine, "bob")]);
    await ada.publish({ width: 960, fps: 10 });
    const style = (css: string) =>
      bob.page.evaluate((css) => probe.videos["ada camera"]?.setAttribute("style", css), css);
    const width = () => bob.page.evaluate(() => probe.videos["ada camera"]?.videoWidth);
    const sending = () =>
      ada.page.evaluate(() => {
        const camera = probe.connections[0]?.getSenders().find(({ track }) => track?.kind === "video");
        return camera?.getParameters().encodings.map(({ active }) => active);
      });
    await bob.sees("ada camera");
    await style("width: 200px; height: 112px");
    await expect.poll(width).toBe(240);
    await expect.poll(sending).toEqual([true, false, false]);
    await style("width: 960px; height: 540px");
    await expect.poll(width).toBe(960);
    await ada.page.evaluate(() => probe.changeCamera({ width: 640, fps: 10 }));
    await expect.poll(width).toBe(640);

    const framesIn = async (ms: number) => {
      const count = async () => (await bob.inbound("video"))[0]?.framesReceived ?? Number.NaN;
      const before = await count();
      await sleep(ms);
      return (await count()) - before;
    };
    await style("display: none");
    await expect.poll(() => framesIn(500)).toBe(0);
    await style("");
    await bob.sees("ada camera");
  });

  test("a tile that leaves the page and comes back plays on, and one that is paused does not", async () => {
    const [ada, bob] = await Promise.all([join(other, "ada"), join(engine, "bob")]);
    await ada.page.evaluate((camera) => probe.film(camera), smallCamera);
    await bob.sees("ada camera");
    for (const awayMs of [0, 20]) {
      await bob.page.evaluate(async (awayMs) => {
        const video = probe.videos["ada camera"] as HTMLVideoElement;
        const back = new Promise((resolve) => setTimeout(resolve, awayMs));
        video.remove();
        await back;
        document.body.append(video);
      }, awayMs);
      await bob.sees("ada camera");
    }
    await bob.page.evaluate(() => probe.videos["ada camera"]?.pause());
    await sleep(100);
    expect(await bob.page.evaluate(() => probe.videos["ada camera"]?.paused)).toBe(true);
  });

  test("mutes, shares a screen twice, and comes back from a dead connection", async () => {
    const link = openLink();
    const [ada, bob] = await Promise.all([join(engine, "ada", link), join(other, "bob")]);
    await Promise.all([ada.publish(), bob.publish()]);
    await expect.poll(() => bob.events(/^talkers/)).toContain("talkers ada,bob");

    const mute = (muted: boolean) =>
      ada.page.evaluate(async (muted) => {
        const all = [...probe.publications.values()];
        const told = all.map((publication) => publication.setMuted(muted));
        const enabledAtOnce = all.map(({ track }) => track.enabled);
        await Promise.all(told);
        return enabledAtOnce;
      }, muted);
    const tracks = () => bob.page.evaluate(() => [...probe.room.tracks.values()]);
    expect(await mute(true)).toEqual([false, false]);
    await expect.poll(async () => (await tracks()).filter(({ muted }) => muted)).toHaveLength(2);
    await mute(false);
    await Promise.all([bob.sees("ada camera"), bob.hears(1)]);
    // Lip sync needs each slot's sender reports, which all come in one compound packet.
    for (const kind of ["audio", "video"] as const) {
      await expect.poll(() => bob.stats("remote-outbound-rtp", kind)).not.toHaveLength(0);
    }

    const share = () => ada.page.evaluate((c) => probe.film({ ...c, source: "screen" }), smallCamera);
    await share();
    await bob.sees("ada screen");
    await ada.page.evaluate(() => probe.publications.get("screen")?.unpublish());
    await share();
    await bob.sees("ada screen", "ada camera");

    const before = await tracks();
    link.cut = true;
    await expect.poll(async () => (await ada.connections())[0]).toBe(2);
    link.cut = false;
    await Promise.all([
      ada.sees("bob camera"),
      ada.hears(1),
      bob.sees("ada screen", "ada camera"),
      bob.hears(1),
    ]);
    expect(await tracks()).toEqual(before);
    expect(await bob.events(/^left/)).toEqual([]);
  });
});

test("a camera that is unmuted in the middle of a negotiation stays on", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob")]);
  await ada.publish();
  await bob.sees("ada camera");
  const active = () =>
    ada.page.evaluate(() => {
      const camera = probe.connections[0]?.getSenders().find(({ track }) => track?.kind === "video");
      return camera?.getParameters().encodings.some(({ active }) => active);
    });
  await ada.page.evaluate(() => probe.publications.get("camera")?.setMuted(true));
  await expect.poll(active).toBe(false);
  await ada.page.evaluate(async () => {
    probe.holdAnswers();
    await probe.publications.get("microphone")?.unpublish();
  });
  const state = () => ada.page.evaluate(() => probe.connections[0]?.signalingState);
  await expect.poll(state).toBe("have-local-offer");
  await ada.page.evaluate(async () => {
    await probe.publications.get("camera")?.setMuted(false);
    probe.releaseAnswers();
  });
  await expect.poll(state).toBe("stable");
  await bob.sees("ada camera");
});

test("H.264 is forwarded through a kill, and refused clearly where it cannot be played", async () => {
  const [ada, bob, eve] = await Promise.all([
    join("chromium", "ada"),
    join("chromium", "bob"),
    join("firefox", "eve"),
  ]);
  await ada.publish({ ...smallCamera, codec: "h264" });
  await bob.sees("ada camera");
  await rig.cluster.dev.fault("kill", await ada.worker(), 1);
  await expect.poll(() => bob.events(/^handoff/)).toHaveLength(1);
  await bob.sees("ada camera");
  const [codecs, [video]] = [await bob.stats<RTCStats>("codec"), await bob.inbound("video")];
  expect(codecs.find(({ id }) => id === video?.codecId)).toMatchObject({ mimeType: "video/H264" });

  // Firefox has H.264 only once it has downloaded a plug-in.
  const plays = await eve.page.evaluate(() =>
    JSON.stringify(RTCRtpReceiver.getCapabilities("video")).includes("H264"),
  );
  if (plays) await eve.sees("ada camera");
  else expect(await eve.events(/^unplayable/)).toEqual([expect.stringContaining("cannot play h264")]);
});

test("told that the store forgot it, a participant joins and publishes again by itself", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob")]);
  await Promise.all([ada.publish(), bob.publish()]);
  await ada.page.evaluate(() => probe.stageRejoin());
  await expect.poll(() => bob.events(/ed ada|left/)).toEqual(["joined ada", "left ada", "joined ada"]);
  await Promise.all([ada.sees("bob camera"), ada.hears(1), bob.sees("ada camera"), bob.hears(1)]);
  expect(await ada.events(/^closed/)).toEqual([]);
});

test("a rejoin outlasts a failed token request, and leaves nothing of the old ids", async () => {
  const bob = await join("chromium", "bob");
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token(`room ${rooms}`, "ada") };
  await page.evaluate(({ url, token }) => {
    let calls = 0;
    return probe.join({
      url,
      token: () => (++calls === 2 ? Promise.reject("down") : Promise.resolve(token)),
    });
  }, access);
  await bob.page.evaluate(() => probe.speak());
  const talkers = () => page.evaluate(() => probe.events.filter((event) => event.startsWith("talkers")));
  await expect.poll(talkers).toEqual(["talkers bob"]);
  const old = await page.evaluateHandle(() => probe.person("bob"));
  await page.evaluate(() => probe.stageRejoin());
  await expect.poll(() => bob.events(/ed ada|left/)).toEqual(["joined ada", "left ada", "joined ada"]);
  await expect.poll(talkers).toEqual(["talkers bob", "talkers ", "talkers bob"]);
  await expect.poll(() => page.evaluate(() => probe.room.level(probe.person("bob")))).toBeGreaterThan(0);
  expect(await old.evaluate((who) => [probe.room.level(who), probe.room.quality(who)])).toEqual([0, "away"]);
  expect(await page.evaluate(() => probe.room.setAudioOutput("none").catch(({ code }) => code))).toBe(
    "not_found",
  );
});

test("a tile in a shadow root gets frames in picture-in-picture", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob")]);
  await ada.page.evaluate((camera) => probe.film(camera), smallCamera);
  await bob.sees("ada camera");
  await bob.page.evaluate(async () => {
    const video = probe.videos["ada camera"] as HTMLVideoElement;
    document.body.appendChild(document.createElement("div")).attachShadow({ mode: "open" }).append(video);
    await video.requestPictureInPicture();
    Object.defineProperty(document, "hidden", { value: true });
    document.dispatchEvent(new Event("visibilitychange"));
  });
  await sleep(500);
  const frames = async () => (await bob.inbound("video"))[0]?.framesReceived ?? 0;
  await expect.poll(frames).toBeGreaterThan((await frames()) + 8);
});

test("a canvas that stands still has a picture for a newcomer after a kill", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob")]);
  const pictured = (viewer: Participant) =>
    expect.poll(() => viewer.page.evaluate(() => probe.videos["ada screen"]?.videoWidth)).toBe(320);
  const drawing = await ada.page.evaluate(async () => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 320, height: 180 });
    const pen = canvas.getContext("2d");
    await probe.room.publish(canvas.captureStream().getTracks()[0] as MediaStreamTrack, { source: "screen" });
    return Number(setInterval(() => pen?.fillRect(0, 0, 9, 9), 100));
  });
  await pictured(bob);
  await ada.page.evaluate((timer) => clearInterval(timer), drawing);
  await sleep(1500);
  await rig.cluster.dev.fault("kill", await ada.worker(), 1);
  await expect.poll(() => bob.events(/^handoff/)).toHaveLength(1);
  await pictured(await join("chromium", "eve"));
});

test("refusals name their cause", async () => {
  const page = await rig.browsers.open("chromium");
  const refusal = page.evaluate(
    (url) => probe.join({ url, token: "x" }).catch(({ code }) => code),
    rig.cluster.gateways,
  );
  expect(await refusal).toBe("unauthenticated");

  const link = openLink();
  link.cut = true;
  const ada = await join("chromium", "ada", link);
  expect(await ada.page.evaluate(() => probe.room.end().catch(({ code }) => code))).toBe("forbidden");
  await expect.poll(() => ada.events(/^error unreachable/)).not.toEqual([]);
  link.cut = false;
  await expect.poll(() => ada.events(/^state/)).toEqual(["state connected"]);
});

test("Chromium sends redundant audio, and gets it only once its link loses packets", async () => {
  const link = openLink();
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob", link)]);
  await ada.page.evaluate(() => probe.speak());
  // A frame has 120 bytes.
  const packetSize = async () => {
    const before = await bob.sound();
    await bob.hears(1);
    const after = await bob.sound();
    return (after.bytes - before.bytes) / (after.packets - before.packets);
  };
  await bob.hears(1);
  expect(await packetSize()).toBeLessThan(150);
  const [sent] = await ada.stats<Required<RTCOutboundRtpStreamStats>>("outbound-rtp", "audio");
  expect(sent?.bytesSent).toBeGreaterThan(1.5 * (await bob.sound()).bytes);
  link.loss = 0.05;
  await expect.poll(packetSize).toBeGreaterThan(200);
});
