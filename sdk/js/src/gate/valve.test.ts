import { expect, test, vi } from "vitest";
import { throughValve } from "./valve.js";

test("a layer that lost a frame goes on from a keyframe, which is asked for once", async () => {
  let open = false;
  const ask = vi.fn();
  const frame = (type: string, synchronizationSource: number) => ({
    type,
    getMetadata: () => ({ synchronizationSource }),
  });
  const { readable, writable } = throughValve<ReturnType<typeof frame>>(() => open, ask);
  const passed: string[] = [];
  const write = ({ type, getMetadata }: ReturnType<typeof frame>) =>
    void passed.push(`${type} ${getMetadata().synchronizationSource}`);
  const done = readable.pipeTo(new WritableStream({ write }));
  const writer = writable.getWriter();
  await writer.write(frame("key", 1));
  open = true;
  for (const [type, layer] of [
    ["delta", 1],
    ["delta", 2],
    ["delta", 1],
    ["key", 1],
    ["delta", 1],
  ] as const)
    await writer.write(frame(type, layer));
  await Promise.all([writer.close(), done]);
  expect(passed).toEqual(["delta 2", "key 1", "delta 1"]);
  expect(ask).toHaveBeenCalledOnce();
});
