// A real captured tab of dense text.
import { expect } from "vitest";
import { type Participant, sleep } from "./participant.js";

/** Fills the tab with new text under a band of the page's own grey. */
export function turnPage(number: number): void {
  const word = () =>
    Math.random()
      .toString(36)
      .slice(2, 4 + Math.random() * 8);
  const text = Array.from({ length: 5000 }, word).join(" ");
  document.body.style.cssText = "margin: 0; overflow: hidden; font: 15px serif; background: white";
  document.body.innerHTML = `<div style="height: 60px; background: hsl(0 0% ${(number % 10) * 10}%)"></div>${text}`;
}

/** Which page the viewer's element shows, and at what width. */
export function readPage(): [number, number] | undefined {
  const video = probe.videos["ada screen"];
  const pen = new OffscreenCanvas(1, 1).getContext("2d");
  if (!video?.videoWidth || !pen) return undefined;
  pen.drawImage(video, video.videoWidth / 2, video.videoHeight / 40, 1, 1, 0, 0, 1, 1);
  return [Math.round((pen.getImageData(0, 0, 1, 1).data[1] ?? 0) / 25.5), video.videoWidth];
}

const bytesSent = async (presenter: Participant) =>
  (await presenter.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video"))[0]?.bytesSent ?? 0;

/** Waits until the presenter has stopped sharpening her page. */
export async function atRest(presenter: Participant): Promise<void> {
  const sentLately = async () => {
    const before = await bytesSent(presenter);
    await sleep(2500);
    return (await bytesSent(presenter)) - before;
  };
  await expect.poll(sentLately, { timeout: 60_000 }).toBeLessThan(50_000);
}

/** Turns the page, and waits until about a fifth of it has left. */
export async function turnAndSendPart(presenter: Participant, turn: () => Promise<void>): Promise<void> {
  const before = await bytesSent(presenter);
  await turn();
  await expect.poll(() => bytesSent(presenter), { interval: 20 }).toBeGreaterThan(before + 60_000);
}
