// Large galleries, and an application's control of media.
import { expect, onTestFinished, test } from "vitest";
import { joinGallery, plays, showTiles } from "./gallery.js";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

async function fault(kind: "kill" | "drain", ...viewers: [Participant, ...Participant[]]): Promise<void> {
  const worker = await viewers[0].worker();
  await rig.cluster.dev.fault(kind, worker);
  for (const viewer of viewers) await expect.poll(() => viewer.worker()).not.toBe(worker);
}

async function reconnect({ page }: Participant): Promise<void> {
  const handshakes = () => page.evaluate(() => probe.handshakes);
  const before = await handshakes();
  await page.evaluate(() => probe.stageFailure());
  await expect.poll(handshakes).toBeGreaterThan(before);
}

test("a gallery grows to 64 tiles on one connection, and keeps them through a kill, a drain and a new connection", async () => {
  onTestFinished(await rig.cluster.crowd("crowd", 66));
  const viewers = await Promise.all([
    joinGallery(rig, "chromium", "crowd"),
    joinGallery(rig, "firefox", "crowd"),
  ]);
  onTestFinished(() => each((viewer) => viewer.leave()));
  const each = async (step: (viewer: Participant) => Promise<unknown>) =>
    void (await Promise.all(viewers.map(step)));
  const sections = (viewer: Participant) =>
    viewer.page.evaluate(() => probe.connections.at(-1)?.getTransceivers().length);

  await each(async (viewer) => {
    await expect.poll(() => viewer.page.evaluate(() => probe.room.tracks.size)).toBeGreaterThanOrEqual(66);
    await showTiles(viewer, 9);
    await plays(viewer, 9);
    expect(await sections(viewer)).toBe(6 + 9);
    await showTiles(viewer, 49);
    await plays(viewer, 49);
    expect(await sections(viewer)).toBe(6 + 49);
    expect(await viewer.connections()).toEqual([1, 1]);
    // This sender's MID lies between those of two additions.
    await viewer.page.evaluate(() => probe.speak());
  });
  await fault("kill", ...viewers);
  await each(async (viewer) => {
    await plays(viewer, 49);
    await showTiles(viewer, 66);
    await plays(viewer, 64);
    const reasons = await viewer.page.evaluate(() =>
      [...probe.room.tracks.values()].map((t) => probe.room.pauseReason(t)),
    );
    expect(reasons.filter((reason) => reason === "slots")).toHaveLength(2);
  });
  await fault("drain", ...viewers);
  await each(async (viewer) => {
    await plays(viewer, 64);
    // No handoff costs a handshake. A stalled machine can, by making the browser turn to the relay.
    if (!(await viewer.page.evaluate(() => probe.room.getSummary())).relayed)
      expect(await viewer.connections()).toEqual([1, 1]);
    await reconnect(viewer);
    await plays(viewer, 64);
  });
  await each(async (viewer) => {
    await viewer.hears(1);
    expect(await sections(viewer)).toBe(6 + 64 + 1);
    expect(await viewer.events(/^error/)).toEqual([]);
  });
});

test("one person's sound is a track, and the loudest talker an event, through a kill, a drain and a new connection", async () => {
  const [talkers, listener] = await Promise.all([
    Participant.join(rig, "chromium", "voices", "talkers", { playAudio: false }),
    Participant.join(rig, "chromium", "voices", "listener", { playAudio: false }),
  ]);
  onTestFinished(async () => void (await Promise.all([talkers.leave(), listener.leave()])));
  const talk = async (name: string, gain: number) => {
    const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token("voices", name) };
    await talkers.page.evaluate((access, gain) => probe.addTalker(access, gain), access, gain);
  };
  const loudest = () => listener.page.evaluate(() => probe.room.loudest?.name);
  await talk("quiet", 0.02);
  await expect.poll(loudest).toBe("quiet");
  await talk("loud", 0.5);
  await expect.poll(loudest).toBe("loud");
  expect((await listener.events(/^loudest/)).slice(0, 2)).toEqual(["loudest quiet", "loudest loud"]);

  const tap = (name: string) =>
    listener.page.evaluateHandle((name) => {
      const source = [...probe.room.tracks.values()].find((t) => t.participant === probe.person(name).id);
      const { track, close } = probe.room.receiveAudio(source as NonNullable<typeof source>);
      const context = new AudioContext();
      const meter = new AnalyserNode(context, { fftSize: 8192 });
      context.createMediaStreamSource(new MediaStream([track])).connect(meter);
      const samples = new Float32Array(meter.fftSize);
      const state = { track, close, peak: 0, most: 0, audible: 0 };
      setInterval(() => {
        meter.getFloatTimeDomainData(samples);
        state.peak = Math.max(...samples);
        state.most = Math.max(state.most, state.peak);
        state.audible += Number(state.peak > 0.01);
      }, 50);
      return state;
    }, name);
  const loud = await tap("loud");
  await expect.poll(() => loud.evaluate(({ peak }) => peak)).toBeGreaterThan(0.3);
  // The quiet one takes over the slot that the loud one had.
  await loud.evaluate(({ close }) => close());
  const quiet = await tap("quiet");
  const sounds = async () => {
    const audible = () => quiet.evaluate(({ audible }) => audible);
    await expect.poll(audible).toBeGreaterThan((await audible()) + 10);
  };
  await sounds();
  for (const kind of ["kill", "drain"] as const) {
    await fault(kind, listener);
    await sounds();
  }
  await reconnect(listener);
  await sounds();
  expect(await quiet.evaluate(({ most }) => most)).toBeLessThan(0.25);
  await expect.poll(loudest).toBe("loud");
  expect(await listener.events(/^error|^loudest undefined/)).toEqual([]);
  await listener.page.evaluate(() => probe.room.leave());
  expect(await quiet.evaluate(({ track }) => track.readyState)).toBe("ended");
});

test("an application sets a track's bitrate and frame rate, and bad limits change nothing", async () => {
  const [ada, bob] = await Promise.all([
    Participant.join(rig, "chromium", "limits", "ada"),
    Participant.join(rig, "chromium", "limits", "bob"),
  ]);
  onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
  await bob.page.addStyleTag({ content: "video { width: 640px; height: 360px }" });
  await ada.publish({ width: 640, fps: 30, busy: true, maxBitrate: 100_000, maxFramerate: 5 });
  const limit = (source: string, limits: object) =>
    ada.page.evaluate((s, l) => probe.publications.get(s)?.setLimits(l).catch(String), source, limits);
  await limit("microphone", { maxBitrate: 12_000 });
  expect(await limit("camera", { maxBitrate: 500 })).toMatch("limits.maxBitrate must be from 30000");
  expect(await limit("camera", { maxFrameRate: 5 })).toMatch("maxBitrate or maxFramerate");
  expect(await limit("microphone", { maxFramerate: 5 })).toMatch("each limit of audio must be maxBitrate");

  type Sent = Required<RTCOutboundRtpStreamStats>;
  const sent = (kind: "audio" | "video") => ada.stats<Sent>("outbound-rtp", kind);
  const rate = async (kind: "audio" | "video", of: (layer: Sent) => number) => {
    const before = await sent(kind);
    await sleep(1000);
    const after = await sent(kind);
    return (
      (1000 * (total(after, of) - total(before, of))) /
      ((after[0]?.timestamp ?? 0) - (before[0]?.timestamp ?? 0))
    );
  };
  const within = (most: number, ...what: Parameters<typeof rate>) =>
    expect.poll(() => rate(...what)).toSatisfy((value: number) => value > 0 && value <= most);
  const width = () => bob.page.evaluate(() => probe.videos["ada camera"]?.videoWidth);
  await expect.poll(width).toBe(320);
  // A new connection has new senders, which a handoff does not.
  await reconnect(ada);
  await Promise.all([
    within(6, "video", (layer) => layer.framesEncoded),
    within(110_000, "video", (layer) => 8 * layer.bytesSent),
    // Each frame of audio is sent twice.
    within(30_000, "audio", (layer) => 8 * layer.bytesSent),
  ]);
  await limit("camera", {});
  await expect.poll(async () => (await sent("video")).find(({ rid }) => rid === "1")?.active).toBe(true);
  await expect.poll(() => rate("video", (layer) => layer.framesEncoded)).toBeGreaterThan(12);
  expect(await ada.events(/^error/)).toEqual([]);
});

test("the meeting page shows 49 tiles, and says how the call has gone", async () => {
  onTestFinished(await rig.cluster.crowd("page", 50));
  const { host } = new URL(rig.cluster.gateways[0] ?? "");
  const token = rig.cluster.token("page", "watcher", "subscribe,hidden");
  const page = await rig.browsers.open("chromium", `http://${host}/#token=${token}`);
  onTestFinished(() => page.browserContext().close());
  await page.locator("#enter").click();
  await page.locator("#layout").fill("49");
  const playing = () =>
    page.$$eval(".tile video", (all) => all.filter(({ videoWidth }) => videoWidth).length);
  await expect.poll(playing, { timeout: 60_000 }).toBe(49);
  await page.click("#count");
  await page.click("#summary summary");
  await expect
    .poll(() => page.$eval("#summary p", ({ textContent }) => textContent))
    .toMatch(/Packets lost.*Freezes/s);
});

test("a tile whose subscription is overdue is listed as paused until it plays", async () => {
  onTestFinished(await rig.cluster.crowd("overdue", 2));
  const link = new Link();
  const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
  const viewer = await joinGallery(rig, "chromium", "overdue", { url });
  onTestFinished(() => viewer.leave().then(() => link.close()));
  await expect.poll(() => viewer.page.evaluate(() => probe.room.tracks.size)).toBe(2);
  link.signallingCut = true;
  await showTiles(viewer, 2);
  const paused = () => viewer.page.evaluate(() => probe.room.paused.size);
  await expect.poll(paused).toBe(2);
  link.signallingCut = false;
  await plays(viewer, 2);
  await expect.poll(paused).toBe(0);
});
