import { sleep } from "./timing.js";

// A decoder that can go on from resumed frames has begun after the first of these, and takes one more within the second.
const settleMs = 50;
const patienceMs = 200;

/**
 * Tells whether a receiver that has just been given resumed frames decodes none. It then lacks a frame that the successor
 * could not fetch, and a browser would wait 3 s before it asked for a keyframe.
 */
export async function isStuck(receiver: RTCRtpReceiver): Promise<boolean> {
  const countsAfter = async (ms: number): Promise<Partial<RTCInboundRtpStreamStats>> => {
    await sleep(ms);
    const report = await receiver.getStats().catch(() => undefined);
    return [...(report?.values() ?? [])].find(({ type }) => type === "inbound-rtp") ?? {};
  };
  const before = await countsAfter(settleMs + (receiver.jitterBufferTarget ?? 0));
  const after = await countsAfter(patienceMs);
  return after.framesDecoded !== undefined && after.framesDecoded === before.framesDecoded;
}
