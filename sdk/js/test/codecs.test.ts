// Cameras are sent in VP9, or in AV1 on request, unless somebody in the room cannot play that.
import { existsSync } from "node:fs";
import { expect, onTestFinished, test } from "vitest";
import { type Engine, oldFirefox } from "./browsers.js";
import { handOff, hideNewCodecs } from "./codecs.js";
import { resizeTile } from "./film.js";
import { Link } from "./link.js";
import { type JoinOptions, Participant, smallCamera } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

async function join(engine: Engine, room: string, name: string, options?: JoinOptions) {
  const participant = await Participant.join(rig, engine, room, name, options);
  onTestFinished(() => participant.leave().catch(() => {}));
  return participant;
}

async function seesIn(viewer: Participant, codec: string, stream = "ada camera", timeout?: number) {
  await expect.poll(() => viewer.codecs(), { timeout, message: `${viewer.name}'s codec` }).toEqual([codec]);
  await viewer.sees(stream);
}

/** A frame that is decoded from the wrong picture spoils the stamp, which has a checksum. */
async function expectWholePictures(viewer: Participant, stream = "ada camera") {
  const stamps = ((await viewer.shown(0))[stream] ?? []).map(({ captured }) => captured);
  expect(stamps, `${viewer.name}'s pictures`).not.toContain(undefined);
}

test.each([
  ["chromium", "firefox"],
  ["firefox", "chromium"],
] as const)(
  "VP9 from %s to %s gives way to VP8 while somebody lacks it",
  async (from, to) => {
    const room = `fall back from ${from}`;
    const [ada, bob] = [await join(from, room, "ada"), await join(to, room, "bob")];
    await ada.publish();
    await seesIn(bob, "VP9");
    await resizeTile(bob, 160);
    await expect.poll(async () => (await bob.inbound("video"))[0]?.frameWidth).toBe(smallCamera.width / 2);

    const old = await join("chromium", room, "old", { prepare: hideNewCodecs });
    await Promise.all([seesIn(old, "VP8"), seesIn(bob, "VP8")]);
    await handOff(rig, bob, "kill");
    await Promise.all([seesIn(old, "VP8"), seesIn(bob, "VP8")]);
    await old.leave();
    await seesIn(bob, "VP9", "ada camera", 40_000);
    await expectWholePictures(bob);
    expect(await ada.connections()).toEqual([1, 1]);
  },
  120_000,
);

// Bug 4130.
test("a publisher with no gateway follows what the others can play, and what they watch", async () => {
  const [room, link] = ["no gateway", new Link()];
  onTestFinished(() => link.close());
  const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
  const [ada, bob] = [await join("chromium", room, "ada", { url }), await join("chromium", room, "bob")];
  const width = async () => (await bob.inbound("video"))[0]?.frameWidth;
  await ada.publish();
  await seesIn(bob, "VP9");
  await resizeTile(bob, 160);
  const layers = () => ada.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video");
  await expect.poll(async () => (await layers()).filter(({ active }) => active).length).toBe(1);

  await ada.loseGateways(link);
  await resizeTile(bob, smallCamera.width);
  await expect.poll(width).toBe(smallCamera.width);
  await seesIn(await join("chromium", room, "old", { prepare: hideNewCodecs }), "VP8");
});

test.each(["chromium", "firefox"] as const)("AV1 plays in %s through a drain and a crash", async (to) => {
  const room = `av1 to ${to}`;
  const [ada, bob] = [await join("chromium", room, "ada"), await join(to, room, "bob")];
  await ada.publish({ ...smallCamera, codec: "av1" });
  await seesIn(bob, "AV1");
  for (const fault of ["drain", "kill"] as const) {
    await handOff(rig, bob, fault);
    await seesIn(bob, "AV1");
  }
  await resizeTile(bob, 160);
  await expect.poll(async () => (await bob.inbound("video"))[0]?.frameWidth).toBe(smallCamera.width / 2);
  await bob.sees("ada camera");
  await expectWholePictures(bob);
});

test("a screen is sent in VP8, which a successor can resume, and a camera in VP9", async () => {
  for (const [room, options] of [
    ["plain screen", {}],
    ["encrypted screen", { keys: [1] as number[] }],
  ] as const) {
    const [ada, bob] = [
      await join("chromium", room, "ada", options),
      await join("chromium", room, "bob", options),
    ];
    await ada.publish({ ...smallCamera, source: "screen" });
    await seesIn(bob, "VP8", "ada screen");
    await bob.publish();
    await seesIn(ada, "VP9", "bob camera");
  }
});

test.each(["chromium", "firefox"] as const)(
  "%s halves the frame rate of its thumbnail alone",
  async (from) => {
    const room = `frame rates of ${from}`;
    const [ada, bob] = [await join(from, room, "ada"), await join("chromium", room, "bob")];
    await resizeTile(bob, 640);
    await ada.publish({ width: 640, fps: 30 });
    const rates = async () => {
      const layers = await ada.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video");
      const [small = 0, large = 0] = ["0", "1"].map(
        (rid) => layers.find((layer) => layer.rid === rid)?.framesPerSecond,
      );
      return { thumbnail: small > 0 && small <= 17, large: large >= 22 };
    };
    await expect.poll(rates).toEqual({ thumbnail: true, large: true });
  },
);

test.each(["chromium", "firefox"] as const)(
  "%s sends no frame before it has changed to VP9",
  async (from) => {
    const ada = await join(from, `first frame of ${from}`, "ada");
    await ada.page.evaluate(() => {
      const { replaceTrack } = RTCRtpSender.prototype;
      RTCRtpSender.prototype.replaceTrack = function (track) {
        const { codec } = this.getParameters().encodings[0] as { codec?: RTCRtpCodec };
        if (track?.kind === "video") probe.events.push(`begins in ${codec?.mimeType}`);
        return replaceTrack.call(this, track);
      };
    });
    await ada.publish();
    await expect.poll(() => ada.events(/^begins/), { timeout: 5000 }).toEqual(["begins in video/VP9"]);
  },
);

test("an encrypted call refuses AV1", async () => {
  const ada = await join("chromium", "encrypted av1", "ada", { keys: [1] });
  await expect(ada.publish({ ...smallCamera, codec: "av1" })).rejects.toThrow("AV1 cannot be encrypted");
});

// It plays VP9, but ignores a sender's change of codec.
test.skipIf(!existsSync(oldFirefox))("Firefox 140 sends VP8 at VP8's rates", async () => {
  const [ada, bob] = [await join("old firefox", "old", "ada"), await join("chromium", "old", "bob")];
  await Promise.all([ada.publish(), bob.publish()]);
  await Promise.all([seesIn(bob, "VP8"), seesIn(ada, "VP9", "bob camera")]);
  const [sent, announced] = await ada.page.evaluate(() => {
    const sender = probe.connections[0]?.getSenders().find(({ track }) => track?.kind === "video");
    const camera = probe.room.tracks.get(probe.publications.get("camera")?.id ?? 0);
    return [sender?.getParameters().encodings.at(-1)?.maxBitrate, camera?.layers.at(-1)?.bitrate ?? 0];
  });
  expect(sent).toBe(announced);
});
