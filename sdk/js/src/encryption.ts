import { check, typeOf } from "./arguments.js";
import { LanternError } from "./errors.js";
import { frameAccess } from "./gate/access.js";
import { type Transport, Encryption as WireEncryption } from "./gen/signalpb/room_pb.js";
import type { Bytes } from "./sframe/sframe.js";
import type { ConnectOptions, Participant, Track, Undecryptable } from "./types.js";

const keyBytes = 32;
const mostKeys = 256;

const explanations: Record<Undecryptable, string> = {
  wrong_key: "is encrypted under a key that this page does not have",
  no_key: "is encrypted end to end, and this page has no key for it",
  unencrypted: "is not encrypted, so it is not played in this encrypted call",
};

/** Checks and copies keys. No error repeats what it was given, which may be a secret. */
function copyKeys(keys: readonly Uint8Array[] | undefined): Bytes[] {
  const usable = (key: Uint8Array) =>
    typeOf(key) === "Uint8Array" && key.length === keyBytes && key.some(Boolean);
  if (!Array.isArray(keys) || !keys.length || keys.length > mostKeys || !Array.from(keys).every(usable)) {
    const wanted = `an array of 1 to ${mostKeys} keys, each a Uint8Array of ${keyBytes} random bytes`;
    throw new LanternError("invalid", `encryptionKeys must be ${wanted}`);
  }
  return keys.map((key) => new Uint8Array(key));
}

/** The keys among a room's options. An option that is undefined or misspelt must not make a call in the clear. */
export function keysIn(options: ConnectOptions): Bytes[] | undefined {
  for (const name of Object.keys(options))
    check(
      name === "encryptionKeys" || !/crypt|e2ee/i.test(name),
      "the option for keys",
      "encryptionKeys",
      name,
    );
  return "encryptionKeys" in options ? copyKeys(options.encryptionKeys) : undefined;
}

/** Makes a transport one for an encrypted call, or throws if this browser cannot have one. */
export function encryptTransport(transport: Transport): void {
  if (frameAccess() === "none")
    throw new LanternError("unsupported", "this browser cannot encrypt end to end; update it");
  if (!crypto.subtle)
    throw new LanternError("unsupported", "only a page that is served over HTTPS can encrypt end to end");
  transport.encryption = WireEncryption.SFRAME;
  // Safari does not always tell a frame's payload type, which shows whether it is redundant audio.
  if (navigator.vendor.startsWith("Apple")) transport.redPayloadType = 0;
}

interface Listener {
  /** Passes keys to the gate's worker. */
  keys(keys: Bytes[]): void;
  /** Frames are now encrypted under another key than before. */
  rekeyed(): void;
  undecryptable(tracks: ReadonlyMap<number, Undecryptable>): void;
  error(error: LanternError): void;
}

/** Encryption is the page's side of end-to-end encryption: it changes keys, and knows which tracks are not played for lack of one. */
export class Encryption {
  undecryptable: ReadonlyMap<number, Undecryptable> = new Map();
  /** The tracks whose frames the gate's worker drops. */
  readonly #failing = new Set<number>();
  #keys: Bytes[] | undefined;

  constructor(
    keys: Bytes[] | undefined,
    private readonly roster: {
      participants: ReadonlyMap<number, Participant>;
      tracks: ReadonlyMap<number, Track>;
    },
    private readonly listener: Listener,
  ) {
    this.#keys = keys;
  }

  get on(): boolean {
    return this.#keys !== undefined;
  }

  setKeys(keys: readonly Uint8Array[]): void {
    if (!this.#keys)
      throw new LanternError("invalid", "only a Room that was made with encryptionKeys can change them");
    const [before] = this.#keys;
    this.#keys = copyKeys(keys);
    this.listener.keys(this.#keys);
    if (before?.join() !== this.#keys[0]?.join()) this.listener.rekeyed();
  }

  /** Call it at each join. Being given keys, the gate's worker forgets what it knew of the last session's tracks. */
  joining(): void {
    if (this.#keys) this.listener.keys(this.#keys);
  }

  /** Whether a worker would send this page a track. */
  readonly receives = ({ encryption }: Track): boolean => !encryption || (encryption === "sframe" && this.on);

  /** Takes the word of the gate's worker on a track's frames. */
  note(track: number, decrypts: boolean): void {
    if (decrypts) this.#failing.delete(track);
    else this.#failing.add(track);
    this.update();
  }

  /** Call it when tracks have come or gone. */
  update(): void {
    const [before, now] = [this.undecryptable, new Map<number, Undecryptable>()];
    for (const track of this.roster.tracks.values()) {
      if (!this.receives(track)) now.set(track.id, "no_key");
      else if (this.#failing.has(track.id)) now.set(track.id, track.encryption ? "wrong_key" : "unencrypted");
    }
    const [id = 0, why] = [...now].find(([id]) => !before.has(id)) ?? [];
    if (!why && now.size === before.size) return;
    this.undecryptable = now;
    this.listener.undecryptable(now);
    const track = this.roster.tracks.get(id);
    // One error stands for all the tracks that have the same trouble.
    if (!why || !track || [...before.values()].includes(why)) return;
    const { name, identity } = this.roster.participants.get(track.participant) ?? {};
    const what = `the ${track.source.replace("_", " ")} of ${name || identity}`;
    this.listener.error(new LanternError("undecryptable", `${what} ${explanations[why]}`));
  }
}
