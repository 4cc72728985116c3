import { check, typeOf } from "./arguments.js";
import type { Encoding } from "./layers.js";

/** How much of a track is sent. A limit that is left out has its default. */
export interface SendLimits {
  /**
   * In bits a second, for all of a camera's layers together: 30,000 to 10,000,000 for video, and 6,000 to 256,000 for audio.
   * In VP8 the default is 2,120,000 for a 720p camera, 1,000,000 for a screen, 48,000 for a microphone and 128,000 for a screen's sound.
   */
  maxBitrate?: number;
  /** In frames a second, from 1 to 60, and only for video. The default is the track's own rate. */
  maxFramerate?: number;
}

/** The most frames a second that any track is sent at. */
export const mostFrames = 60;

// A redundant audio packet holds two frames, and must fit a datagram. A worker takes some 14 Mbit/s of a video track.
const ranges: Record<string, Record<string, [least: number, most: number]>> = {
  audio: { maxBitrate: [6000, 256_000] },
  video: { maxBitrate: [30_000, 10_000_000], maxFramerate: [1, mostFrames] },
};

export function checkLimits(name: string, limits: SendLimits, kind: string): void {
  check(typeOf(limits) === "Object", name, "an object", limits);
  const known = new Map(Object.entries(ranges[kind] ?? {}));
  for (const [key, value] of Object.entries(limits)) {
    if (value === undefined) continue;
    check(known.has(key), `each limit of ${kind}`, [...known.keys()].join(" or "), key);
    const [least = 0, most = 0] = known.get(key) ?? [];
    const inRange = typeof value === "number" && value >= least && value <= most;
    check(inRange, `${name}.${key}`, `from ${least} to ${most}`, value);
  }
}

// A layer with less than this share of its usual bits looks worse than the one below it.
const leastShare = 1 / 3;

/** Fits layers to a total bitrate. The largest that is worth sending gets what the smaller ones leave, and any above it go. */
export function limitLayers(layers: readonly Encoding[], total: number | undefined): Encoding[] {
  const [smaller, largest] = [layers.slice(0, -1), layers.at(-1)];
  if (!total || !largest) return [...layers];
  const left = Math.floor(smaller.reduce((rest, { bitrate }) => rest - bitrate, total));
  if (smaller.length && left < largest.bitrate * leastShare) return limitLayers(smaller, total);
  return [...smaller, { ...largest, bitrate: left }];
}
