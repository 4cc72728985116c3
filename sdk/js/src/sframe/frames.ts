// What RFC 9605 leaves to an application. docs/encryption.md has the format.
import { type Bytes, Context, concat, derive, importBaseKey, readHeader } from "./sframe.js";

/** An application's keys. The first encrypts, and all of them decrypt. */
export type Keys = Promise<{ fingerprint: bigint; baseKey: CryptoKey }[]>;

export function importKeys(keys: readonly Bytes[]): Keys {
  return Promise.all(
    keys.map(async (key) => {
      const baseKey = await importBaseKey(key);
      const fingerprint = new DataView(await derive(baseKey, 4, "lantern key fingerprint")).getUint32(0);
      return { fingerprint: BigInt(fingerprint), baseKey };
    }),
  );
}

/**
 * Splits off the start of a frame, which stays readable and is only authenticated. A worker needs an Opus packet's
 * duration (RFC 6716, section 3.1), and a browser a VP8 frame's type and a keyframe's size (RFC 6386, section 9.1).
 */
function split(frame: Bytes, video: boolean): [clear: Bytes, rest: Bytes] | [] {
  const [first = 0] = frame;
  const size = video ? (first & 1 ? 3 : 10) : (first & 3) === 3 ? 2 : 1;
  return size > frame.length ? [] : [frame.subarray(0, size), frame.subarray(size)];
}

/**
 * Sender encrypts the frames of one track, over all its layers.
 *
 * Everybody in a room may have the same key, and nobody can be trusted to hand out numbers. So
 * a Sender draws the low half of its KID, which gives it an AES key of its own, and its first counter.
 */
export class Sender {
  #state: { keys: Keys; context: Promise<Context | undefined>; counter: bigint } | undefined;

  /** Resolves with nothing for a frame that is shorter than its codec's header. */
  async seal(keys: Keys, frame: Bytes, video: boolean): Promise<Bytes | undefined> {
    if (this.#state?.keys !== keys) {
      const [id = 0n, start = 0n] = crypto.getRandomValues(new BigUint64Array(2));
      const context = keys.then(
        ([first]) => first && Context.derive(first.baseKey, (first.fingerprint << 32n) | (id >> 32n)),
      );
      // It starts in the lower half, and so never wraps.
      this.#state = { keys, context, counter: start >> 1n };
    }
    const counter = ++this.#state.counter;
    const [[clear, rest], context] = [split(frame, video), await this.#state.context];
    return clear && rest && context && concat(clear, await context.seal(counter, clear, rest));
  }
}

/** Receiver decrypts the frames of one slot, and is quickest while they are from one Sender. */
export class Receiver {
  #state: { keys: Keys; kid: bigint; context: Promise<Context | undefined> } | undefined;

  /** Resolves with nothing if the frame is not authentic under any of the keys. */
  async open(keys: Keys, frame: Bytes, video: boolean): Promise<Bytes | undefined> {
    const [clear, ciphertext] = split(frame, video);
    const header = ciphertext && readHeader(ciphertext);
    if (!clear || !header) return undefined;
    const { kid } = header;
    if (this.#state?.keys !== keys || this.#state.kid !== kid) {
      const context = keys.then((all) => {
        const key = all.find(({ fingerprint }) => fingerprint === kid >> 32n);
        return key && Context.derive(key.baseKey, kid);
      });
      this.#state = { keys, kid, context };
    }
    return (await this.#state.context)?.open(header, clear, ciphertext).then(
      (plaintext) => concat(clear, plaintext),
      () => undefined,
    );
  }
}
