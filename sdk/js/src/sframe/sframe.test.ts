import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { importKeys, Receiver, Sender } from "./frames.js";
import { convertBlocks } from "./red.js";
import { type Bytes, Context, concat, importBaseKey, readHeader, writeHeader } from "./sframe.js";

const file = readFileSync(
  new URL("../../../../internal/sframe/testdata/vectors.txt", import.meta.url),
  "utf8",
);
const bytes = (hex = ""): Bytes => new Uint8Array(Buffer.from(hex, "hex"));
const keysOf = (...fills: number[]) => importKeys(fills.map((fill) => new Uint8Array(32).fill(fill)));

function vectors(kind: string): string[][] {
  const lines = file.split("\n").filter((line) => line.startsWith(`${kind} `));
  expect(lines).not.toEqual([]);
  return lines.map((line) => line.split(" ").slice(1));
}

test("the headers of RFC 9605", () => {
  for (const [kid, counter, encoded] of vectors("header")) {
    const header = { kid: BigInt(`0x${kid}`), counter: BigInt(`0x${counter}`) };
    expect(writeHeader(header)).toEqual(bytes(encoded));
    expect(readHeader(bytes(encoded))).toEqual({ ...header, size: bytes(encoded).length });
    expect(readHeader(bytes(encoded).slice(0, -1))).toBeUndefined();
  }
});

test("the ciphertext of RFC 9605", async () => {
  for (const [kid, counter, key, metadata, plaintext, ciphertext] of vectors("ciphertext")) {
    const context = await Context.derive(await importBaseKey(bytes(key)), BigInt(`0x${kid}`));
    expect(await context.seal(BigInt(`0x${counter}`), bytes(metadata), bytes(plaintext))).toEqual(
      bytes(ciphertext),
    );
    const header = readHeader(bytes(ciphertext));
    expect(header && (await context.open(header, bytes(metadata), bytes(ciphertext)))).toEqual(
      bytes(plaintext),
    );
  }
});

test("a frame opens only whole, and under its key", async () => {
  for (const [codec, frame, sealed] of vectors("frame")) {
    const [receiver, keys, video] = [new Receiver(), keysOf(2, 1), codec === "vp8"];
    for (const at of bytes(sealed).keys()) {
      const changed = bytes(sealed).map((byte, index) => (index === at ? byte ^ 0x10 : byte));
      expect(await receiver.open(keys, changed, video)).toBeUndefined();
    }
    expect(await receiver.open(keys, bytes(sealed), video)).toEqual(bytes(frame));
    expect(await receiver.open(keysOf(2), bytes(sealed), video)).toBeUndefined();
  }
});

test("senders that share a key share no nonce, even for frames that are encrypted at once", async () => {
  const sealing = Array.from({ length: 50 }, () => new Sender()).flatMap((sender) =>
    // A key that comes back must not bring its counters back.
    [keysOf(1), keysOf(2, 1), keysOf(1)].flatMap((keys) =>
      [1, 2, 3].map(() => sender.seal(keys, bytes("7801"), false)),
    ),
  );
  const headers = (await Promise.all(sealing)).map((sealed) => sealed?.subarray(1, -17).join());
  expect(new Set(headers).size).toBe(sealing.length);
});

test("with no key, nothing is sent", async () => {
  expect(await new Sender().seal(keysOf(), bytes("7801"), false)).toBeUndefined();
});

test("each block of redundant audio is converted by itself", async () => {
  const grow = async (block: Bytes) => (block[0] === 0xbb ? undefined : concat(block, [0xee]));
  const converted = (hex: string) => convertBlocks(bytes(hex.replaceAll(" ", "")), grow);
  expect(await converted("ef0f0002 6f a1a2 c1")).toEqual(bytes("ef0f00036fa1a2eec1ee"));
  // A late frame comes with empty blocks behind it.
  expect(await converted("ef0f0001 ef000000 6f a1")).toEqual(bytes("ef0f0002ef0000006fa1ee"));
  expect(await converted("ef0f0001 6f bb c1")).toEqual(bytes("6fc1ee"));
  expect(await converted(`ef0f03ff 6f ${"a1".repeat(1023)} c1`)).toEqual(bytes("6fc1ee"));
  for (const bad of ["ef0f0001 6f a1 bb", "ef0f0002 6f a1", "ef0f0000 6f", "ef0f", ""])
    expect(await converted(bad)).toBeUndefined();
});

test("whatever is done to a redundant payload, only authentic sound comes out of it", async () => {
  const [keys, sender, receiver] = [keysOf(1), new Sender(), new Receiver()];
  const payload = bytes("ef0f00026f78a178c1");
  const sealed = (await convertBlocks(payload, (block) => sender.seal(keys, block, false))) ?? bytes();
  const open = (data: Bytes) => convertBlocks(data, (block) => receiver.open(keys, block, false));
  expect(await open(sealed)).toEqual(payload);
  let seed = 1;
  const random = (below: number) => {
    seed = (seed * 48271) % (2 ** 31 - 1);
    return seed % below;
  };
  for (let round = 0; round < Number(process.env.FUZZ_ROUNDS ?? 2000); round++) {
    const changed = sealed.slice(0, random(4) ? undefined : random(sealed.length));
    for (let edits = random(3); edits >= 0; edits--)
      changed[random(random(2) ? 8 : sealed.length)] = random(256);
    const opened = await open(changed);
    if (opened) expect(Buffer.from(opened).toString("hex")).toMatch(/^([89a-f].{7})*[0-7].(78a1|78c1)+$/);
  }
});
