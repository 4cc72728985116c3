import type { Layer, Source } from "./types.js";

export interface Size {
  readonly width: number;
  readonly height: number;
}

/** A layer to send, at 1/scale of the source's width and height. */
export interface Encoding extends Layer {
  readonly rid: string;
  readonly scale: number;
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
    // 150 kbit/s at 180p, 470 at 360p and 1,500 at 720p.
    bitrate: Math.min(4000, Math.round(15 * (area / scale ** 2 / (320 * 180)) ** 0.83) * 10 || 10) * 1000,
  }));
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
