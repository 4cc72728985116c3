// What one tile costs its viewer, and how near it is to what was captured.
// CLIPS names a folder with talk-720.yuv and text-720.yuv, which hold I420 frames of 1280 by 720.
import { describe, test } from "vitest";
import type { PublishOptions } from "../src/index.js";
import { publishClip, scoreTile, serveClip } from "./clip.js";
import { resizeTile } from "./film.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const [settleMs, scoredMs] = [20_000, 12_000];
/** The headers of IPv4 and UDP, and SRTP's tag. */
const packetOverhead = 44;

async function received(viewer: Participant) {
  const [tile] = await viewer.inbound("video");
  if (!tile) throw new Error("nothing has been decoded");
  const codec = (await viewer.stats<RTCStats & { mimeType: string }>("codec")).find(
    ({ id }) => id === tile.codecId,
  );
  const bytes = tile.bytesReceived + tile.headerBytesReceived + packetOverhead * tile.packetsReceived;
  return { ...tile, bytes, codec: codec?.mimeType };
}

describe.runIf(process.env.CLIPS).each(["vp8", "default", "av1"] as const)("%s", (choice) => {
  test.each([
    { source: "camera", width: 1280 },
    { source: "camera", width: 640 },
    { source: "camera", width: 320 },
    { source: "camera", width: 274 },
    { source: "camera", width: 180 },
    { source: "screen", width: 1280 },
  ] as const)("a $source in a tile of $width pixels", async ({ source, width }) => {
    const url = await serveClip(`${process.env.CLIPS}/${source === "screen" ? "text" : "talk"}-720.yuv`);
    const room = `${choice} ${source} ${width}`;
    const ada = await Participant.join(rig, "chromium", room, "ada");
    const bob = await Participant.join(rig, "chromium", room, "bob");
    await resizeTile(bob, width);
    await bob.page.evaluate("HTMLVideoElement.prototype.requestVideoFrameCallback = () => 0");
    const options: PublishOptions = choice === "default" ? { source } : { source, codec: choice };
    await ada.page.evaluate(publishClip, url, options);
    await sleep(settleMs);

    const scoring = bob.page.evaluate(scoreTile, url, scoredMs);
    const before = await received(bob);
    await sleep(scoredMs);
    const after = await received(bob);
    const ms = after.timestamp - before.timestamp;
    const cells = [
      choice,
      `${source}, ${width} px`,
      `${after.codec} at ${after.frameHeight}p`,
      `${Math.round((1000 * (after.framesDecoded - before.framesDecoded)) / ms)} fps`,
      `${Math.round((8 * (after.bytes - before.bytes)) / ms)} kbit/s`,
      `${(await scoring).toFixed(1)} dB`,
    ];
    console.log(`| ${cells.join(" | ")} |`);
    await Promise.all([ada.leave(), bob.leave()]);
  });
});
