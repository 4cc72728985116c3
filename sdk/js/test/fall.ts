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
  /** Freezes that the witness had too, which are the publisher's and not the link's. */
  sharedFreezes: number;
  audioLost: number;
  concealedMs: number;
}

const widthOf = async (viewer: Participant) => (await viewer.inbound("video"))[0]?.frameWidth ?? 0;

export async function reaches(viewer: Participant, width: number): Promise<void> {
  await expect.poll(() => widthOf(viewer), { message: "the picture's width", timeout: 60_000 }).toBe(width);
}

async function waits(viewer: Participant, since: number, overMs: number) {
  const ended = Date.now();
  const frames = Object.entries(await viewer.shown(since)).find(([name]) => name.endsWith("camera"))?.[1];
  const times = [since, ...(frames ?? []).map(({ at }) => at), ended];
  return times
    .map((to, i) => ({ from: times[i - 1] ?? to, to }))
    .filter(({ from, to }) => to - from > overMs);
}

/** Changes a viewer's downlink, and watches its one tile and its sound. The witness has a clean link. */
export async function spell(
  { viewer, witness, link }: { viewer: Participant; witness: Participant; link: Link },
  bitrate: number,
  ms: number,
): Promise<Spell> {
  const before = await viewer.sound();
  let width = await widthOf(viewer);
  const began = Date.now();
  let switched = began;
  link.downlinkBitrate = bitrate;
  while (Date.now() < began + ms) {
    await sleep(100);
    const last = width;
    width = await widthOf(viewer);
    if (width !== last) switched = Date.now();
  }
  const after = await viewer.sound();
  // The two viewers' jitter buffers differ, so the same stall shows a little earlier or later, and shorter or longer.
  const [freezes, stalls] = [await waits(viewer, began, freezeMs), await waits(witness, began, 150)];
  const own = freezes.filter(({ from, to }) => !stalls.some((s) => s.from < to && from < s.to + freezeMs));
  return {
    width,
    switchedMs: switched - began,
    settledMs: Math.max(switched, ...own.map(({ to }) => to)) - began,
    sharedFreezes: freezes.length - own.length,
    audioLost: after.lost - before.lost,
    concealedMs: Math.round(after.concealedMs - before.concealedMs),
  };
}
