// An app may change, stop or freeze what it sends at any time.
import { expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

async function join(room: string, name: string, engine: Engine = "chromium"): Promise<Participant> {
  const person = await Participant.join(rig, engine, room, name, { host: name === "bob" });
  onTestFinished(() => person.leave());
  return person;
}

test("a viewer's layer keeps its size when the camera shrinks, and the room hears when it grows", async () => {
  const [ada, bob] = await Promise.all([join("sizes", "ada"), join("sizes", "bob")]);
  await ada.page.evaluate(() => probe.film({ width: 960, fps: 5 }));
  await ada.page.evaluate(() => probe.changeCamera({ width: 1920, fps: 5 }));
  const announced = () =>
    bob.page.evaluate(() =>
      [...probe.room.tracks.values()].flatMap(({ layers }) => layers.map(({ width }) => width)),
    );
  await expect.poll(announced).toEqual([480, 960, 1920]);
  await ada.page.evaluate(() => probe.changeCamera({ width: 960, fps: 5 }));
  const firstScale = () =>
    ada.page.evaluate(
      () =>
        probe.connections[0]
          ?.getSenders()
          .find(({ track }) => track)
          ?.getParameters().encodings[0]?.scaleResolutionDownBy,
    );
  await expect.poll(firstScale).toBe(2);
  await bob.sees("ada camera");
});

test("an unmute is refused although a larger camera has to be published anew", async () => {
  const [ada, bob] = await Promise.all([join("larger", "ada"), join("larger", "bob")]);
  await ada.page.evaluate(() => probe.film({ width: 320, fps: 10 }));
  await bob.sees("ada camera");
  await bob.page.evaluate(() => probe.room.setGrants(probe.person("ada"), { camera: false }));
  await ada.page.waitForFunction(() => probe.publications.get("camera")?.muted);
  const outcome = await ada.page.evaluate(async () => {
    await probe.changeCamera({ width: 640, fps: 10 });
    return probe.publications
      .get("camera")
      ?.setMuted(false)
      .catch(({ code }) => code);
  });
  expect(outcome).toBe("forbidden");
});

test("an unmute during a rejoin gets the answer of the next room", async () => {
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  const tokens = ["publish", "publish,no-microphone"].map((grants) =>
    rig.cluster.token("again", "ada", grants),
  );
  const outcome = await page.evaluate(
    async (url, tokens) => {
      await probe.join({ url, token: async () => tokens.shift() ?? "" });
      await probe.speak();
      const microphone = probe.publications.get("microphone");
      await microphone?.setMuted(true);
      const unmuted = new Promise((resolve) =>
        probe.room.on("rejoining", () => resolve(microphone?.setMuted(false))),
      );
      probe.stageRejoin();
      return unmuted.catch(({ code }) => code);
    },
    rig.cluster.gateways,
    tokens,
  );
  expect(outcome).toBe("forbidden");
});

test("Chromium's audio clock runs on while the microphone is stopped", async () => {
  const [ada, bob] = await Promise.all([join("stopped", "ada"), join("stopped", "bob")]);
  await ada.page.evaluate(() => probe.speak());
  await bob.hears(1);
  await ada.page.evaluate(() => probe.publications.get("microphone")?.track.stop());
  const packets = async () =>
    (await ada.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "audio"))[0]?.packetsSent ?? 0;
  await sleep(500); // What the microphone had made must have left.
  await expect.poll(packets).toBeGreaterThan((await packets()) + 4);
  await ada.page.evaluate(() => probe.publications.get("microphone")?.replaceTrack(probe.tone()));
  await bob.hears(1);
  expect(await ada.events(/^error/)).toEqual([]);
});

const stillScreens: [string, Engine, (ada: Participant) => Promise<unknown>][] = [
  ["a tab", "chromium", (ada) => ada.shareTab()],
  ["a canvas", "chromium", (ada) => ada.page.evaluate(shareSlide, false)],
  ["a canvas", "firefox", (ada) => ada.page.evaluate(shareSlide, false)],
  ["a track that the app makes", "chromium", (ada) => ada.page.evaluate(shareSlide, true)],
];

/** Shares a picture that changes for two seconds, and then never again. */
async function shareSlide(generated: boolean): Promise<void> {
  const canvas = document.createElement("canvas");
  const pen = canvas.getContext("2d");
  const track: MediaStreamTrack & { writable?: WritableStream } = generated
    ? Reflect.construct(Reflect.get(globalThis, "MediaStreamTrackGenerator"), [{ kind: "video" }])
    : (canvas.captureStream().getTracks()[0] as MediaStreamTrack);
  const writer = track.writable?.getWriter();
  await probe.room.publish(track, { source: "screen" });
  for (let x = 0; x < 20; x++) {
    pen?.fillRect(10 * x, 0, 5, 50);
    await writer?.write(new VideoFrame(canvas, { timestamp: performance.now() * 1000 }));
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
}

test.each(stillScreens)(
  "%s that stands still in %s can always be given a keyframe",
  async (what, engine, share) => {
    const room = `${what} in ${engine}`;
    const ada = await join(room, "ada", engine);
    const pictured = async (viewer: Participant) => {
      await expect.poll(async () => (await viewer.inbound("video")).length).toBe(1);
    };
    const bob = await join(room, "bob");
    await share(ada);
    await pictured(bob);
    const frames = async () =>
      (await ada.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video"))[0]?.framesEncoded ?? 0;
    await expect.poll(frames).toBeGreaterThan((await frames()) + 4);
    await pictured(await join(room, "cy"));
  },
);
