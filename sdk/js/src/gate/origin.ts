/** The epoch's low 32 bits, and the track. Track 0 is padding. */
export type Origin = readonly [epoch: number, track: number];

const trailerBytes = 12;
// "LNTR"
const trailerMagic = 0x4c4e5452;

/**
 * Takes the worker's trailer off a video frame, and returns what it says, or undefined if there is none.
 * It repeats the frame's contributing sources, for a browser that does not tell those.
 */
export function takeTrailer(frame: { data: ArrayBuffer }): Origin | undefined {
  const { data } = frame;
  const start = data.byteLength - trailerBytes;
  if (start < 0) return undefined;
  const trailer = new DataView(data, start);
  if (trailer.getUint32(8) !== trailerMagic) return undefined;
  const origin = [trailer.getUint32(0), trailer.getUint32(4)] as const;
  frame.data = data.slice(0, start);
  return origin;
}
