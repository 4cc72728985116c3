// End-to-end encryption, as the gate's worker applies it to a browser's frames.
import type { Frame } from "../gate/access.js";
import { importKeys, type Keys, Receiver, Sender } from "./frames.js";
import { type Convert, convertBlocks } from "./red.js";
import type { Bytes } from "./sframe.js";

/** Comes with the frames of every sender and receiver in an encrypted call, so that none can get ahead of it. */
export interface CipherOptions {
  /** The payload type of redundant audio, or 0. */
  readonly red: number;
}

/** How long a track's frames must fail before the application is told. People change keys at slightly different times. */
const undecryptableAfterMs = 500;

/** Changes a frame's data, and resolves with whether that succeeded. */
async function convertFrame(frame: Frame, { red }: CipherOptions, convert: Convert): Promise<boolean> {
  const data = new Uint8Array(frame.data);
  const redundant = red !== 0 && !isVideo(frame) && frame.getMetadata().payloadType === red;
  const converted = await (redundant ? convertBlocks(data, convert) : convert(data));
  if (converted) frame.data = converted.buffer;
  return converted !== undefined;
}

const isVideo = (frame: Frame) => "type" in frame;

/** Cipher holds a call's keys. Until it has been given some, it lets no frame through. */
export class Cipher {
  #keys: Keys = Promise.resolve([]);
  /** By track, the runs of frames that could not be decrypted. */
  readonly #failures = new Map<number, { since: number; told: boolean }>();

  constructor(private readonly tell: (track: number, decrypts: boolean) => void) {}

  setKeys(keys: readonly Bytes[]): void {
    this.#keys = importKeys(keys);
    // A track that is silent now would otherwise stay accused.
    for (const track of this.#failures.keys()) this.#note(track, true);
  }

  encrypter(options: CipherOptions): TransformStream<Frame, Frame> {
    const sender = new Sender();
    return new TransformStream({
      transform: async (frame, controller) => {
        if (await convertFrame(frame, options, (data) => sender.seal(this.#keys, data, isVideo(frame))))
          controller.enqueue(frame);
      },
    });
  }

  /**
   * Returns the function that decrypts one slot's frames, and says in their order whether it could. It does
   * not make its caller wait, since Chromium drops the frames of a burst if more than 60 are unread.
   */
  decrypter(
    options: CipherOptions,
  ): (frame: Frame, track: number, done: (decrypted: boolean) => void) => void {
    const receiver = new Receiver();
    let earlier = Promise.resolve();
    return (frame, track, done) => {
      const converting = convertFrame(frame, options, (data) =>
        receiver.open(this.#keys, data, isVideo(frame)),
      );
      const finish = async () => {
        const decrypted = await converting;
        this.#note(track, decrypted);
        done(decrypted);
      };
      earlier = earlier.then(finish).catch(reportError);
    };
  }

  #note(track: number, decrypted: boolean): void {
    const failure = this.#failures.get(track);
    if (decrypted) {
      this.#failures.delete(track);
      if (failure?.told) this.tell(track, true);
    } else if (!failure) {
      this.#failures.set(track, { since: performance.now(), told: false });
    } else if (!failure.told && performance.now() - failure.since >= undecryptableAfterMs) {
      failure.told = true;
      this.tell(track, false);
    }
  }
}
