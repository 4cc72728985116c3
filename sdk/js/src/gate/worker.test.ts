import { expect, onTestFinished, test, vi } from "vitest";
import type { Order } from "./worker.js";

test("new keys bring a request for a keyframe, though no frame follows the one that failed", async () => {
  const scope = { postMessage: vi.fn(), onmessage: (_: { data: Order }) => {} };
  vi.stubGlobal("self", scope);
  vi.useFakeTimers({ toFake: ["setInterval"] });
  onTestFinished(() => void vi.useRealTimers().unstubAllGlobals());
  await import("./worker.js");
  const setKey = (fill: number) =>
    scope.onmessage({ data: { kind: "keys", keys: [new Uint8Array(32).fill(fill)] } });
  const frame = {
    type: "key",
    timestamp: 1,
    data: new ArrayBuffer(100),
    getMetadata: () => ({ contributingSources: [1, 1] }),
  };
  const transformer = {
    options: { slot: 3, video: true, cipher: { red: 0 } },
    readable: new ReadableStream({ start: (frames) => frames.enqueue(frame) }),
    writable: new WritableStream(),
  };
  scope.onmessage({ data: { kind: "transform", transformer } as Order });
  setKey(2);
  await expect.poll(() => scope.postMessage).toHaveBeenCalledWith({ kind: "keyframe", slot: 3 });
});
