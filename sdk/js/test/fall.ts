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
  /** The longest time between playing two audio packets, which is 20 ms at best. */
  audioWaitMs: number;
  audioLost: number;
  concealedMs: number;
}

export const widthOf = async (viewer: Participant) => (await viewer.inbound("video"))[0]?.frameWidth ?? 0;

export async function reaches(viewer: Participant, width: number): Promise<void> {
  await expect.poll(() => widthOf(viewer), { message: "the picture's width", timeout: 60_000 }).toBe(width);
}

/** Changes a viewer's downlink, and watches its one tile and its sound for a time. */
export async function spell(viewer: Participant, link: Link, bitrate: number, ms: number): Promise<Spell> {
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
  const now = await viewer.sound();
  const [shown, ended] = [Object.entries(await viewer.shown(began)), Date.now()];
  const waits = (stream: RegExp) => {
    const times = shown.flatMap(([name, all]) => (stream.test(name) ? all.map(({ at }) => at) : []));
    return [...times, ended].map((until, i) => ({ until, ms: until - (times[i - 1] ?? began) }));
  };
  const thaws = waits(/camera$/).filter(({ ms }) => ms > freezeMs);
  return {
    width,
    switchedMs: switched - began,
    settledMs: Math.max(switched, ...thaws.map(({ until }) => until)) - began,
    audioWaitMs: Math.max(...waits(/^audio/).map(({ ms }) => ms)),
    audioLost: now.lost - before.lost,
    concealedMs: Math.round(now.concealedMs - before.concealedMs),
  };
}
