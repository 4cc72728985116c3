// Whether a successor's requests for missed media ever make a browser protect two packets under one SRTP index.
// Each call crashes its worker just after each thing that changes a packet's header or a sender's state.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";
import { Uplink } from "./uplink.js";

const rig = useRig();
const camera = { width: 320, fps: 15 };

const changes: Record<string, (talker: Participant, link: Link) => Promise<unknown>> = {
  "a new microphone": ({ page }) => page.evaluate(() => probe.speak()).then(() => sleep(900)),
  nothing: async () => {},
  "a new camera": ({ page }) => page.evaluate((camera) => probe.film(camera), camera),
  "a mute and an unmute": async ({ page }) => {
    await page.evaluate(() => probe.publications.get("microphone")?.setMuted(true));
    await sleep(300);
    await page.evaluate(() => probe.publications.get("microphone")?.setMuted(false));
    await sleep(700);
  },
  "another microphone": async ({ page }) => {
    await page.evaluate(() => probe.publications.get("microphone")?.unpublish());
    await page.evaluate(() => probe.speak());
    await sleep(1200);
  },
  "a drain": async (talker) => {
    const worker = await talker.worker();
    await rig.cluster.dev.fault("drain", worker);
    await expect.poll(() => talker.worker()).not.toBe(worker);
  },
  "another crash": async (talker) => {
    const worker = await talker.worker();
    await rig.cluster.dev.fault("kill", worker, 1);
    await expect.poll(() => talker.worker(), { interval: 10 }).not.toBe(worker);
  },
  "loss on the uplink": async (_, link) => {
    link.uplinkLoss = 0.1;
    await sleep(1500);
  },
};

const calls = (["chromium", "firefox", "old firefox"] as const).flatMap((engine) =>
  [true, false].map((standby) => ({ engine, standby })),
);

test.each(calls)(
  "no nonce is used twice by $engine, with a standby: $standby",
  async ({ engine, standby }) => {
    const uplink = new Uplink();
    const link = Object.assign(new Link(), { delayMs: 40, onSent: uplink.note.bind(uplink) });
    onTestFinished(() => link.close());
    const room = `${engine} ${standby}`;
    await rig.cluster.guest(room, "go");
    const talker = await Participant.join(rig, engine, room, "talker", {
      link,
      ...(!standby && { prepare: () => probe.forgoStandbys() }),
    });
    for (const [name, change] of Object.entries(changes)) {
      await rig.cluster.whole();
      const before = uplink.repeated;
      await change(talker, link);
      await rig.cluster.dev.fault("pause", await talker.worker(), 700);
      await sleep(unrelatedMs);
      console.log(`${room}, after ${name}: ${uplink.repeated - before} repeated, ${uplink.reused} reused`);
    }
    expect(uplink.repeated).toBeGreaterThan(0);
    expect(uplink.reused).toBe(0);
    await talker.leave();
  },
);

// A page that picks its codec with setCodecPreferences often leaves RTX out by mistake.
test.each([
  ["chromium", true],
  ["chromium", false],
  ["firefox", true],
  ["firefox", false],
] as const)("no nonce is used twice by %s over WHIP, with RTX: %s", async (engine, rtx) => {
  const uplink = new Uplink();
  const link = Object.assign(new Link(), { onSent: uplink.note.bind(uplink) });
  onTestFinished(() => link.close());
  const room = `whip ${engine} ${rtx}`;
  const seen = await rig.cluster.guest(room, "go");
  const page = await rig.browsers.open(engine);
  await page.exposeFunction("detour", (port: number) => link.to(port));
  const access = {
    url: `${rig.cluster.origin}/v1/whip`,
    token: rig.cluster.token(room, "encoder", "publish"),
  };
  await page.evaluate(
    async ({ url, token }, rtx) => {
      const canvas = document.createElement("canvas");
      const pen = canvas.getContext("2d");
      setInterval(() => pen?.fillText(`${Date.now()}`, Math.random() * 300, Math.random() * 150), 30);
      const peer = new RTCPeerConnection();
      const [track = "video"] = canvas.captureStream().getTracks();
      const codecs = RTCRtpReceiver.getCapabilities("video")?.codecs ?? [];
      peer
        .addTransceiver(track, { direction: "sendonly" })
        .setCodecPreferences(codecs.filter(({ mimeType }) => (rtx ? /vp8|rtx/i : /vp8/i).test(mimeType)));
      await peer.setLocalDescription();
      const response = await fetch(url, {
        method: "POST",
        headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" },
        body: peer.localDescription?.sdp ?? "",
      });
      await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
    },
    access,
    rtx,
  );
  await expect.poll(async () => Object.keys((await seen()).frames ?? {})).not.toEqual([]);
  link.uplinkLoss = 0.1;
  await sleep(5000);
  console.log(`${room}: ${uplink.repeated} repeated, ${uplink.reused} reused`);
  await page.browserContext().close();
  expect(uplink.reused).toBe(0);
});
