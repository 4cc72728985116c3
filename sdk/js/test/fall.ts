import { expect } from "vitest";
import type { Link } from "./link.js";
import { type Participant, sleep } from "./participant.js";

/** A picture that stands still for longer is frozen. */
const freezeMs = 200;

/** What a viewer played while its downlink kept one rate. Times count from the change. */
export interface Spell {
  /** The picture's width at the end, when it last changed, and when it last did that or thawed. */
  width: number;
  switchedMs: number;
  settledMs: number;
  audioLost: number;
  /** In the first two seconds, and in all. */
  earlyConcealedMs: number;
  concealedMs: number;
}

export const widthOf = async (viewer: Participant) => (await viewer.inbound("video"))[0]?.frameWidth ?? 0;

export async function reaches(viewer: Participant, width: number): Promise<void> {
  await expect.poll(() => widthOf(viewer), { message: "the picture's width", timeout: 60_000 }).toBe(width);
}

/** Changes a viewer's downlink, and watches its one tile and its sound for a time. */
export async function spell(viewer: Participant, link: Link, bitrate: number, ms: number): Promise<Spell> {
  const before = await viewer.sound();
  let [width, early, now] = [await widthOf(viewer), before, before];
  const began = Date.now();
  let switched = began;
  link.downlinkBitrate = bitrate;
  while (Date.now() < began + ms) {
    await sleep(100);
    const last = width;
    [width, now] = [await widthOf(viewer), await viewer.sound()];
    if (width !== last) switched = Date.now();
    if (Date.now() < began + 2000) early = now;
  }
  const frames = Object.entries(await viewer.shown(began)).find(([name]) => name.endsWith("camera"))?.[1];
  let [previous, settled] = [began, switched];
  for (const { at } of [...(frames ?? []), { at: Date.now() }]) {
    if (at - previous > freezeMs) settled = Math.max(settled, at);
    previous = at;
  }
  return {
    width,
    switchedMs: switched - began,
    settledMs: settled - began,
    audioLost: now.lost - before.lost,
    earlyConcealedMs: Math.round(early.concealedMs - before.concealedMs),
    concealedMs: Math.round(now.concealedMs - before.concealedMs),
  };
}
