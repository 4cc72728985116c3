// What the tests of codecs share.
import { expect } from "vitest";
import type { Cluster } from "./cluster.js";
import type { Participant } from "./participant.js";

/** Runs in a page, which then has only the codecs that every browser has. */
export function hideNewCodecs(): void {
  const capabilities = RTCRtpReceiver.getCapabilities;
  RTCRtpReceiver.getCapabilities = (kind) => {
    const all = capabilities(kind);
    return all && { ...all, codecs: all.codecs.filter(({ mimeType }) => !/VP9|AV1/.test(mimeType)) };
  };
}

export async function handOff(
  { cluster }: { cluster: Cluster },
  viewer: Participant,
  fault: "kill" | "drain",
) {
  await cluster.whole();
  const worker = await viewer.worker();
  await cluster.dev.fault(fault, worker, 1);
  await expect.poll(() => viewer.worker()).not.toBe(worker);
}
