// A viewer of Cluster.crowd, whose tiles tell by their pictures' sizes whom they show.
import { expect } from "vitest";
import type { Engine } from "./browsers.js";
import { type JoinOptions, Participant } from "./participant.js";

/** Joins with the SDK's own number of slots, and with every tile hidden. */
export function joinGallery(
  rig: Parameters<typeof Participant.join>[0],
  engine: Engine,
  room: string,
  options: JoinOptions = {},
): Promise<Participant> {
  const prepare = () => {
    document.head.innerHTML = "<style>video { display: none }</style>";
  };
  return Participant.join(rig, engine, room, engine, { videoSlots: undefined, prepare, ...options });
}

export function showTiles(viewer: Participant, count: number): Promise<void> {
  return viewer.page.evaluate((count) => {
    const rules = `video { width: 80px; height: 45px } video:nth-of-type(n + ${count + 1}) { display: none }`;
    document.head.innerHTML = `<style>${rules}</style>`;
  }, count);
}

/** For each of the crowd's tiles that shows the right person, when it has had frames since a time. */
export function framesSince(viewer: Participant, since: number): Promise<number[][]> {
  return viewer.page.evaluate(
    (since) =>
      Object.entries(probe.videos)
        .filter(([stream, { videoWidth, videoHeight }]) => stream === `${videoWidth}x${videoHeight} camera`)
        .map(([stream]) => (probe.shown[stream] ?? []).map(({ at }) => at).filter((at) => at > since)),
    since,
  );
}

/** Waits until so many of the crowd's tiles have each shown new frames of the right person. */
export async function plays(viewer: Participant, count: number): Promise<void> {
  const now = Date.now();
  const playing = async () => (await framesSince(viewer, now)).filter(({ length }) => length >= 4).length;
  await expect.poll(playing, { message: `tiles that play for ${viewer.name}`, timeout: 60_000 }).toBe(count);
}
