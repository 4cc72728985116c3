// A test picture spells out the time of its capture in a row of light and dark cells, with a checksum.

const stampBits = 24;
export const cells = stampBits + 8;
const check = (stamp: number) => (stamp ^ (stamp >> 8) ^ (stamp >> 16) ^ 0xa5) & 0xff;

/** The part of a Unix time that a picture has. */
export const stampOf = (time: number) => time % 2 ** stampBits;

/** Returns a bit for each cell. */
export const spell = (stamp: number) => stamp + check(stamp) * 2 ** stampBits;

/** Returns the time before now that a row of cells spells, or nothing if its checksum is wrong. */
export function readCells(brightness: (cell: number) => number | undefined, now: number): number | undefined {
  let word = 0;
  for (let cell = 0; cell < cells; cell++) word |= Number((brightness(cell) ?? 0) > 127) << cell;
  const stamp = word & (2 ** stampBits - 1);
  return word >>> stampBits === check(stamp) ? now - stampOf(now - stamp) : undefined;
}
