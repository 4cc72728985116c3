// SFrame (RFC 9605), with the cipher suite AES_128_GCM_SHA256_128. internal/sframe does the same in Go.

export type Bytes = Uint8Array<ArrayBuffer>;

/** Names the key and the nonce of one ciphertext (section 4.3). */
export interface Header {
  readonly kid: bigint;
  readonly counter: bigint;
}

const suite = 4;
/** The bit of a header's four-bit field which says that the rest is a length, and not the value. */
const extended = 8;

export function concat(...parts: ArrayLike<number>[]): Bytes {
  const all = new Uint8Array(parts.reduce((size, { length }) => size + length, 0));
  let at = 0;
  for (const part of parts) {
    all.set(part, at);
    at += part.length;
  }
  return all;
}

function bigEndian(value: bigint): Bytes {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, value);
  return bytes;
}

export function writeHeader({ kid, counter }: Header): Bytes {
  let config = 0;
  const values = [kid, counter].map((value) => {
    const all = bigEndian(value);
    const bytes = value < extended ? [] : all.subarray(all.findIndex((byte) => byte !== 0));
    config = (config << 4) | (value < extended ? Number(value) : extended | (bytes.length - 1));
    return bytes;
  });
  return concat([config], ...values);
}

/** Reads the header at the start of a ciphertext, unless it is cut short. */
export function readHeader(bytes: Bytes): (Header & { size: number }) | undefined {
  const [config = 0] = bytes;
  let size = 1;
  const read = (field: number) => {
    if (field < extended) return BigInt(field);
    const start = size;
    size += field - extended + 1;
    return bytes.subarray(start, size).reduce((value, byte) => (value << 8n) | BigInt(byte), 0n);
  };
  const [kid, counter] = [read(config >> 4), read(config & 0xf)];
  return size <= bytes.length ? { kid, counter, size } : undefined;
}

export function importBaseKey(bytes: Bytes): Promise<CryptoKey> {
  return crypto.subtle.importKey("raw", bytes, "HKDF", false, ["deriveBits"]);
}

export function derive(
  baseKey: CryptoKey,
  size: number,
  label: string,
  suffix: ArrayLike<number> = [],
): Promise<ArrayBuffer> {
  const info = concat(new TextEncoder().encode(label), suffix);
  return crypto.subtle.deriveBits(
    { name: "HKDF", hash: "SHA-256", salt: new Uint8Array(), info },
    baseKey,
    8 * size,
  );
}

/** Context has the key and the salt of one KID (section 4.4.2). */
export class Context {
  private constructor(
    private readonly kid: bigint,
    private readonly key: CryptoKey,
    private readonly salt: ArrayBuffer,
  ) {}

  static async derive(baseKey: CryptoKey, kid: bigint): Promise<Context> {
    const suffix = concat(bigEndian(kid), [0, suite]);
    const [key, salt] = await Promise.all([
      derive(baseKey, 16, "SFrame 1.0 Secret key ", suffix),
      derive(baseKey, 12, "SFrame 1.0 Secret salt ", suffix),
    ]);
    return new Context(
      kid,
      await crypto.subtle.importKey("raw", key, "AES-GCM", false, ["encrypt", "decrypt"]),
      salt,
    );
  }

  async seal(counter: bigint, metadata: Bytes, plaintext: Bytes): Promise<Bytes> {
    const header = writeHeader({ kid: this.kid, counter });
    const sealed = await crypto.subtle.encrypt(
      this.#parameters(counter, header, metadata),
      this.key,
      plaintext,
    );
    return concat(header, new Uint8Array(sealed));
  }

  /** Rejects if the ciphertext, which has that header, is not authentic. */
  async open(
    { counter, size }: Header & { size: number },
    metadata: Bytes,
    ciphertext: Bytes,
  ): Promise<Bytes> {
    const parameters = this.#parameters(counter, ciphertext.subarray(0, size), metadata);
    return new Uint8Array(await crypto.subtle.decrypt(parameters, this.key, ciphertext.subarray(size)));
  }

  #parameters(counter: bigint, header: Bytes, metadata: Bytes): AesGcmParams {
    const iv = new DataView(this.salt.slice(0));
    iv.setBigUint64(4, iv.getBigUint64(4) ^ counter);
    return { name: "AES-GCM", iv, additionalData: concat(header, metadata) };
  }
}
