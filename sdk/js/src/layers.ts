import type { Layer, Source } from "./types.js";

export interface Size {
  readonly width: number;
  readonly height: number;
}

/** A layer to send, at 1/scale of the source's width and height. */
export interface Encoding extends Layer {
  readonly rid: string;
  readonly scale: number;
  /** The most frames a second, if that is less than the source has. */
  readonly framerate?: number;
}

/** Plans what to send for a source of the given size, smallest layer first. */
export function planLayers(source: Source, { width, height }: Size, contentHint = ""): Encoding[] {
  if (source === "microphone") return [{ rid: "", scale: 1, width: 0, height: 0, bitrate: 48_000 }];
  if (source === "screen_audio") return [{ rid: "", scale: 1, width: 0, height: 0, bitrate: 128_000 }];
  // With more than 1 Mbit/s, Chromium sends a new page of text at full sharpness in one frame, which takes a
  // thin link 7 s. With less it sends a rough frame first, and then sharpens it. See journal/support.md.
  if (source === "screen")
    return [{ rid: "", scale: 1, width, height, bitrate: contentHint === "motion" ? 2_000_000 : 1_000_000 }];
  // Browsers refuse to make more layers than these from a small picture.
  const area = width * height;
  const scales = area >= 960 * 540 ? [4, 2, 1] : area >= 480 * 270 ? [2, 1] : [1];
  return scales.map((scale, index) => ({
    rid: scales.length > 1 ? String(index) : "",
    scale,
    width: Math.floor(width / scale),
    height: Math.floor(height / scale),
    bitrate: cameraBitrate(area / scale ** 2),
  }));
}

/** VP8's: 150 kbit/s at 180p, 470 at 360p and 1,500 at 720p. */
function cameraBitrate(area: number): number {
  return Math.min(4000, Math.round(15 * (area / (320 * 180)) ** 0.83) * 10 || 10) * 1000;
}

// The next layer up costs three times the bits, so a little stretching is a good trade.
const maxStretch = 1.3;

// A camera may turn, which swaps its sides.
const longSide = ({ width, height }: Size) => Math.max(width, height);

/** Tells whether a plan has more layers than the room was told of, or far larger ones. */
export function outgrows(plan: readonly Layer[], announced: readonly Layer[]): boolean {
  const [largest, known] = [plan, announced].map((layers) => Math.max(...layers.map(longSide))) as [
    number,
    number,
  ];
  return plan.length > announced.length || (plan.length > 1 && largest > known * maxStretch);
}

/** Leaves out a plan's smallest layers until none is clearly smaller than viewers expect in its place. */
export function fitLayers(plan: Encoding[], announced: readonly Layer[]): Encoding[] {
  const least = 0.9 * Math.min(...announced.map(longSide));
  return plan.filter((layer) => layer.scale === 1 || longSide(layer) >= least);
}

/** Picks the smallest layer that fills a box of device pixels. */
export function pickLayer(layers: readonly Layer[], box: Size): number {
  const index = layers.findIndex(
    ({ width, height }) => width * maxStretch >= box.width && height * maxStretch >= box.height,
  );
  return index < 0 ? layers.length - 1 : index;
}

/** The longer sides at which a viewer can ask for the lowest layer. They count as layers -3 to -1. */
const thumbnailSides = [160, 240, 320];

/** Is `pickLayer`, but goes on below 0 if the box is too small for the lowest of several layers. */
export function pickLayerOrThumbnail(layers: readonly Layer[], box: Size): number {
  const [lowest] = layers;
  if (!lowest || layers.length === 1) return pickLayer(layers, box);
  const needed = Math.max(box.width / lowest.width, box.height / lowest.height) * longSide(lowest);
  const index = thumbnailSides.findIndex((side) => side < longSide(lowest) && side * maxStretch >= needed);
  return index < 0 ? pickLayer(layers, box) : index - thumbnailSides.length;
}

/** Puts a layer or a thumbnail as a Subscription has it. */
export function wireLayer(layer: number): { layer: number; thumbnail?: number } {
  return layer < 0 ? { layer: 0, thumbnail: thumbnailSides.at(layer) } : { layer };
}

// Half the frames take about two thirds of the bits. Browsers send no layer at under 30 kbit/s.
const [thumbnailFramerate, thumbnailShare, leastBitrate] = [15, 0.68, 30_000];

/** Makes the lowest of several layers no larger than a side, unless that is 0, and halves its frame rate if it is a thumbnail. */
export function shrinkLowest([lowest, ...others]: readonly Encoding[], side: number): Encoding[] {
  if (!lowest) return [];
  const shrink = Math.max(longSide(lowest) / Math.max(side || Infinity, ...thumbnailSides.slice(0, 1)), 1);
  const [width, height] = [lowest.width / shrink, lowest.height / shrink];
  if (!others.length || Math.max(width, height) > Math.max(...thumbnailSides)) return [lowest, ...others];
  const share =
    (thumbnailShare * cameraBitrate(width * height)) / cameraBitrate(lowest.width * lowest.height);
  const bitrate = Math.max(Math.round(lowest.bitrate * share), leastBitrate);
  return [
    { ...lowest, width, height, scale: lowest.scale * shrink, bitrate, framerate: thumbnailFramerate },
    ...others,
  ];
}

/**
 * The size at which a picture is drawn in a box, by the box's `object-fit`. A side of 0 sets no limit.
 * The result lies as `upright` does, since a track's layers are not announced again when its camera turns.
 */
export function drawnSize(picture: Size, box: Size, fit: string, upright: Size = picture): Size {
  const scales = [box.width / picture.width, box.height / picture.height].filter((scale) => scale > 0);
  if (!scales.length) return { width: 0, height: 0 };
  const scale = ["contain", "scale-down"].includes(fit) ? Math.min(...scales) : Math.max(...scales);
  const [width, height] = [picture.width * scale, picture.height * scale];
  const turned = picture.width > picture.height !== upright.width > upright.height;
  return turned ? { width: height, height: width } : { width, height };
}
