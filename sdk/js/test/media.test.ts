// What is sent and played follows the track, the element and the listener's wishes.
import { afterEach, describe, expect, test } from "vitest";
import type { Engine } from "./browsers.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
let present: Participant[] = [];
let rooms = 0;

async function join(engine: Engine, name: string): Promise<Participant> {
  const participant = await Participant.join(rig, engine, `room ${rooms}`, name);
  present.push(participant);
  return participant;
}

afterEach(async () => {
  const errors = await Promise.all(present.map((each) => each.events(/^error/)));
  await Promise.all(present.map((each) => each.leave()));
  [present, rooms] = [[], rooms + 1];
  expect(errors.flat()).toEqual([]);
});

describe.each(["chromium", "firefox"] as const)("%s", (engine) => {
  test("a muted microphone sends nothing, and its timestamps go on with the clock", async () => {
    const [ada, bob] = await Promise.all([join(engine, "ada"), join("chromium", "bob")]);
    await ada.page.evaluate(() => probe.speak());
    await bob.hears(1);
    const mute = (muted: boolean) =>
      ada.page.evaluate((muted) => probe.publications.get("microphone")?.setMuted(muted), muted);
    const sent = async () =>
      (await ada.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "audio"))[0]?.packetsSent;
    const lagMs = () =>
      bob.page.evaluate(() => {
        const [source] = probe.connections[0]?.getReceivers()[0]?.getSynchronizationSources() ?? [];
        return source ? source.timestamp - source.rtpTimestamp / 48 : Number.NaN;
      });
    const lagBefore = await lagMs();
    await mute(true);
    await sleep(300);
    const before = await sent();
    await sleep(1200);
    expect(await sent()).toBe(before);
    await mute(false);
    await bob.hears(1);
    expect(Math.abs((await lagMs()) - lagBefore)).toBeLessThan(500);
  });

  test("an element that only feeds a canvas gets video", async () => {
    const [ada, bob] = await Promise.all([join("chromium", "ada"), join(engine, "bob")]);
    await ada.publish();
    await bob.sees("ada camera");
    const colours = await bob.page.evaluate(async () => {
      const track = [...probe.room.tracks.values()].find(({ source }) => source === "camera");
      probe.videos["ada camera"]?.remove();
      const pen = new OffscreenCanvas(32, 1).getContext("2d");
      const video = document.createElement("video");
      if (track) probe.room.attach(track, video);
      await new Promise((resolve) => setTimeout(resolve, 1000));
      const stamps = new Set<string>();
      for (const until = Date.now() + 10_000; stamps.size < 8 && Date.now() < until; ) {
        await new Promise((resolve) => setTimeout(resolve, 50));
        pen?.drawImage(video, 0, 4, video.videoWidth || 1, 1, 0, 0, 32, 1);
        stamps.add(String(pen?.getImageData(0, 0, 32, 1).data.map((value) => value >> 7)));
      }
      return stamps.size;
    });
    expect(colours).toBe(8);
  });
});

test("video goes on in a picture-in-picture window while its own tab is hidden", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob")]);
  await ada.publish();
  await bob.sees("ada camera");
  await bob.page.evaluate(
    'documentPictureInPicture.requestWindow().then(({ document }) => document.body.append(probe.videos["ada camera"]))',
  );
  await (await bob.page.browserContext().newPage()).bringToFront();
  await expect.poll(() => bob.page.evaluate(() => document.hidden)).toBe(true);
  await sleep(1000);
  const frames = async () => (await bob.inbound("video"))[0]?.framesDecoded ?? 0;
  const before = await frames();
  await expect.poll(frames, { timeout: 5000 }).toBeGreaterThan(before + 15);
  expect(await bob.page.evaluate(() => probe.videos["ada camera"]?.paused)).toBe(false);
});

test("layers follow a camera that grows and shrinks", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob")]);
  await bob.page.addStyleTag({ content: "video { width: 200px; height: 112px }" });
  await ada.page.evaluate(() => probe.film({ width: 320, fps: 10 }));
  const width = () => bob.page.evaluate(() => probe.videos["ada camera"]?.videoWidth);
  await expect.poll(width).toBe(320);
  await ada.page.evaluate(() => probe.changeCamera({ width: 960, fps: 10 }));
  await expect.poll(width).toBe(240);
  expect(await bob.page.evaluate(() => probe.room.tracks.size)).toBe(1);

  await bob.page.addStyleTag({ content: "video { width: 960px; height: 540px }" });
  await expect.poll(width).toBe(960);
  await ada.page.evaluate(() => Object.assign(probe.canvases.at(-1) ?? {}, { width: 640, height: 360 }));
  await expect.poll(width).toBe(640);
});

test("a camera whose frames are marked as rotated is seen upright", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("firefox", "bob")]);
  // The left half is white, which a quarter turn brings to the top.
  await ada.page.evaluate(`{
    const [camera, canvas] = [new MediaStreamTrackGenerator({ kind: "video" }), new OffscreenCanvas(320, 180)];
    const [writer, pen] = [camera.writable.getWriter(), canvas.getContext("2d", { alpha: false })];
    pen.fillStyle = "white";
    pen.fillRect(0, 0, 160, 180);
    setInterval(() => writer.write(new VideoFrame(canvas, { timestamp: 1000 * performance.now(), rotation: 90 })), 66);
    probe.room.publish(camera).then(() => {});
  }`);
  const corners = () =>
    bob.page.evaluate(() => {
      const [video, pen] = [probe.videos["ada camera"], new OffscreenCanvas(2, 2).getContext("2d")];
      if (!video?.videoWidth || !pen) return undefined;
      pen.drawImage(video, 0, 0, 2, 2);
      const { data } = pen.getImageData(0, 0, 2, 2);
      return [video.videoWidth, video.videoHeight, ...[0, 4, 8, 12].map((at) => (data[at] ?? 0) > 127)];
    });
  await expect.poll(corners).toEqual([180, 320, true, true, false, false]);
});

test("each person has a volume of their own", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "ada"), join("chromium", "bob")]);
  await bob.page.evaluate(() => {
    const ada = [...probe.room.participants.values()].find(({ name }) => name === "ada");
    probe.room.on("joined", (who) => probe.room.setVolume(who, 0.25));
    if (ada) probe.room.setVolume(ada, 0.25);
  });
  await ada.page.evaluate(() => probe.speak());
  await bob.hears(1);
  expect(await bob.page.evaluate(() => probe.speakers.map(({ volume }) => volume))).toEqual([
    0.25, 1, 1, 1, 1, 1,
  ]);
});
