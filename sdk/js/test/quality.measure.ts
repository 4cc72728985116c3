// Prints a publisher's climb to its full rate, a viewer's downlink falling and
// rising, and how well a talker's lips and voice agree.
import { onTestFinished, test } from "vitest";
import { reaches, spell } from "./fall.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const engines = ["chromium", "firefox"] as const;
const hd = { width: 1280, fps: 30, busy: true };

type Outbound = Required<RTCOutboundRtpStreamStats>;

async function pair(room: string, from: "chromium" | "firefox", to: "chromium" | "firefox", link?: Link) {
  const ada = await Participant.join(rig, from, room, "ada");
  const bob = await Participant.join(rig, to, room, "bob", { link });
  onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
  await bob.page.addStyleTag({ content: "video { width: 1280px; height: 720px }" });
  await ada.publish(hd);
  return { ada, bob };
}

test.each(engines)("%s climbs to its full simulcast rate", async (engine) => {
  const { ada } = await pair(`climb ${engine}`, engine, "chromium");
  let before: Outbound[] = [];
  for (let second = 1; second <= 20; second++) {
    await sleep(1000);
    const layers = (await ada.stats<Outbound>("outbound-rtp", "video")).sort((a, b) =>
      a.rid.localeCompare(b.rid),
    );
    const rates = layers.map(({ frameWidth = 0, bytesSent }, i) => {
      return `${frameWidth} px ${Math.round((bytesSent - (before[i]?.bytesSent ?? 0)) / 125)} kbit/s`;
    });
    console.log(`${engine} ${second} s: ${rates.join(", ")}`);
    before = layers;
  }
});

test.each(engines.flatMap((engine) => [0, 80].map((delayMs) => [engine, delayMs] as const)))(
  "%s, %i ms away, behind a downlink of 5, then 1, then 5 Mbit/s",
  async (engine, delayMs) => {
    const link = Object.assign(new Link(), { delayMs, downlinkBitrate: 5e6 });
    onTestFinished(() => link.close());
    const room = `downlink ${engine} ${delayMs}`;
    const { bob } = await pair(room, "chromium", engine, link);
    const witness = await Participant.join(rig, "chromium", room, "cy", { playAudio: false });
    onTestFinished(() => witness.leave());
    await reaches(bob, hd.width);
    await sleep(10_000);
    const fall = await spell({ viewer: bob, witness, link }, 1e6, 10_000 + 4000 * Math.random());
    const rise = await spell({ viewer: bob, witness, link }, 5e6, 12_000);
    console.log(`${engine}, ${delayMs} ms: fall ${JSON.stringify(fall)}, rise ${JSON.stringify(rise)}`);
  },
);

test.each(engines)("%s keeps lips in sync on a clean link, then at 150 ms with 3% loss", async (engine) => {
  const link = new Link();
  onTestFinished(() => link.close());
  const { bob } = await pair(`lips ${engine}`, "chromium", engine, link);
  const lead = () =>
    bob.page.evaluate(() => {
      // The worker stamps every slot with the time of capture, on one clock that counts from 1970.
      const [audio = 0, video = 0] = (["audio", "video"] as const).map((kind) => {
        const receivers = probe.connections[0]?.getReceivers().filter(({ track }) => track.kind === kind);
        const [played] = receivers?.flatMap((receiver) => receiver.getSynchronizationSources()) ?? [];
        const rate = kind === "audio" ? 48 : 90;
        return ((Math.round((played?.timestamp ?? 0) * rate) - (played?.rtpTimestamp ?? 0)) | 0) / rate;
      });
      return Math.round(video - audio);
    });
  for (const conditions of [
    { delayMs: 0, loss: 0 },
    { delayMs: 150, loss: 0.03 },
  ]) {
    Object.assign(link, conditions);
    const leads = [];
    while (leads.length < 20) leads.push(await sleep(1000).then(lead));
    console.log(`${engine}, ${JSON.stringify(conditions)}: sound is ahead by ${leads.join(" ")} ms`);
  }
});

test.each([
  ["chromium", "chromium"],
  ["chromium", "firefox"],
  ["firefox", "chromium"],
] as const)("audio from %s to %s with 5% loss, down and then up", async (from, to) => {
  const [up, down] = [new Link(), new Link()];
  const ada = await Participant.join(rig, from, `loss ${from} ${to}`, "ada", { link: up });
  const bob = await Participant.join(rig, to, `loss ${from} ${to}`, "bob", { link: down });
  onTestFinished(async () => {
    await Promise.all([ada.leave(), bob.leave()]);
    for (const link of [up, down]) link.close();
  });
  await ada.page.evaluate(() => probe.speak());
  await bob.hears(1);
  for (const [leg, downlink, uplink] of [
    ["clean", 0, 0],
    ["down", 0.05, 0],
    ["up", 0, 0.05],
  ] as const) {
    [down.loss, up.uplinkLoss] = [downlink, uplink];
    await sleep(2000);
    const before = await bob.sound();
    await sleep(10_000);
    const after = await bob.sound();
    console.log(
      `${from} to ${to}, ${leg}: ${after.lost - before.lost} packets lost,`,
      `${Math.round(after.concealedMs - before.concealedMs)} ms concealed,`,
      `${Math.round((after.bytes - before.bytes) / (after.packets - before.packets))} bytes a packet`,
    );
  }
});
