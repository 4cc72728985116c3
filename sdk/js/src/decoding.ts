import { sleep } from "./timing.js";

// A decoder that can go on has begun after the first of these, and takes another frame within the second.
const settleMs = 50;
const timeoutMs = 200;
const looks = 4;

/**
 * Watches a receiver that has just had its first frame from a new owner, and calls `idle` while it decodes none.
 * It may lack a frame that it cannot know to ask for, and a browser would wait 3 s before it asked for a keyframe.
 */
export async function watchDecoder(receiver: RTCRtpReceiver, idle: () => void): Promise<void> {
  const decodedAfter = async (ms: number): Promise<number | undefined> => {
    await sleep(ms);
    const report = await receiver.getStats().catch(() => undefined);
    return [...(report?.values() ?? [])].find(({ type }) => type === "inbound-rtp")?.framesDecoded;
  };
  const before = await decodedAfter(settleMs + (receiver.jitterBufferTarget ?? 0));
  for (let look = 0; before !== undefined && look < looks; look++) {
    if ((await decodedAfter(timeoutMs)) !== before) return;
    idle();
  }
}
