// A browser hands a page redundant audio (RFC 2198) as one frame. A worker takes such a payload apart, and makes
// new ones for each listener. So each of its blocks is encrypted by itself, and the blocks' headers stay readable.
import { type Bytes, concat } from "./sframe.js";

export type Convert = (frame: Bytes) => Promise<Bytes | undefined>;

const moreFollow = 0x80;
const headerBytes = 4;
const longestBlock = 1023;

/**
 * Converts each block of a payload. A redundant block for which that fails is left out. It resolves with
 * nothing if it fails for the primary block, or if no sound is left. Empty blocks only keep a place.
 */
export async function convertBlocks(payload: Bytes, convert: Convert): Promise<Bytes | undefined> {
  let primaryHeader = 0;
  while ((payload[primaryHeader] ?? 0) & moreFollow) primaryHeader += headerBytes;
  const start = (block: Bytes) => (block.length ? convert(block) : block);
  const converting = [];
  let at = primaryHeader + 1;
  for (let header = 0; header < primaryHeader; header += headerBytes) {
    const [high = 0, low = 0] = payload.subarray(header + 2);
    const size = ((high & 3) << 8) | low;
    converting.push(start(payload.subarray(at, at + size)));
    at += size;
  }
  const [primary, ...redundant] = await Promise.all([start(payload.subarray(at)), ...converting]);
  if (!primary || at > payload.length) return undefined;

  const [headers, blocks]: [number[], Bytes[]] = [[], []];
  for (const [index, block] of redundant.entries()) {
    if (!block || block.length > longestBlock) continue;
    const [type = 0, offsetHigh = 0, offsetLow = 0] = payload.subarray(index * headerBytes);
    headers.push(type, offsetHigh, (offsetLow & ~3) | (block.length >> 8), block.length & 0xff);
    blocks.push(block);
  }
  if (![...blocks, primary].some(({ length }) => length)) return undefined;
  return concat(headers, payload.subarray(primaryHeader, primaryHeader + 1), ...blocks, primary);
}
