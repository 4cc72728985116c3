// Prints a line a second: a publisher's climb to its full rate, and a viewer's downlink falling and rising.
import { onTestFinished, test } from "vitest";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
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

test.each(engines)("%s behind a downlink of 5, then 1, then 5 Mbit/s", async (engine) => {
  const link = new Link();
  onTestFinished(() => link.close());
  link.downlinkBitrate = 5e6;
  const { bob } = await pair(`downlink ${engine}`, "chromium", engine, link);
  await sleep(12_000);
  let before = { frames: 0, concealed: 0, lost: 0 };
  for (let second = -2; second <= 30; second++) {
    link.downlinkBitrate = second > 0 && second <= 15 ? 1e6 : 5e6;
    await sleep(1000);
    const [[video], audio] = [await bob.inbound("video"), await bob.inbound("audio")];
    const now = {
      frames: video?.framesDecoded ?? 0,
      concealed: total(audio, (slot) => slot.concealedSamples) / 48,
      lost: total(audio, (slot) => slot.packetsLost),
    };
    // Both estimates are on the worker's clock, by way of its sender reports.
    const skew =
      (video?.estimatedPlayoutTimestamp ?? Number.NaN) - (audio[0]?.estimatedPlayoutTimestamp ?? Number.NaN);
    if (second > -2) {
      console.log(
        `${engine} ${second} s at ${link.downlinkBitrate / 1e6}: ${video?.frameWidth} px, ${now.frames - before.frames} frames,`,
        `audio lost ${now.lost - before.lost}, concealed ${Math.round(now.concealed - before.concealed)} ms,`,
        `video ahead by ${Math.round(skew)} ms`,
      );
    }
    before = now;
  }
});
