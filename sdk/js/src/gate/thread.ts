import { LanternError } from "../errors.js";
import type { CipherOptions } from "../sframe/cipher.js";
import type { Bytes } from "../sframe/sframe.js";
import { divert, frameAccess } from "./access.js";
import type { Handoff, Verdict } from "./gate.js";
import { PlayedWatcher } from "./played.js";
import { type KeyframeRequest, Valve } from "./valve.js";
import type { Finding, Order } from "./worker.js";

/** The text of worker.ts, put here by build.js. */
declare const GATE_WORKER: string;

export type Observation = Exclude<Finding, { kind: "verdict" }>;

/** GateThread is the page's end of the worker that holds the epoch gate. */
export class GateThread {
  readonly #url = URL.createObjectURL(new Blob([GATE_WORKER], { type: "text/javascript" }));
  readonly #worker = new Worker(this.#url, { name: "lantern gate" });
  readonly #asked = new Map<number, Verdict>();
  readonly #played =
    frameAccess() === "none"
      ? new PlayedWatcher((played) => this.#post({ kind: "played", played }))
      : undefined;
  #id = 0;
  /** Set in an encrypted call, before it has any sender or receiver. */
  cipher: CipherOptions | undefined;

  constructor(observe: (observation: Observation) => void, fail: (error: LanternError) => void) {
    // A worker that was not allowed to load gives no message.
    this.#worker.onerror = ({ message }) =>
      fail(new LanternError("unsupported", message || "the page's policy must allow `worker-src blob:`"));
    this.#worker.onmessage = ({ data }: MessageEvent<Finding>) => {
      if (data.kind !== "verdict") return observe(data);
      const verdict = this.#asked.get(data.id);
      this.#asked.delete(data.id);
      verdict?.(data.passed);
    };
  }

  /** Puts a control message to the gate. Verdicts come in the order of asking. */
  admit(epoch: bigint, handoff: Handoff | undefined, verdict: Verdict): void {
    const id = ++this.#id;
    this.#asked.set(id, verdict);
    this.#post({ kind: "admit", id, epoch, handoff });
  }

  /** Starts afresh for another room, which counts its own epochs. No frame passes from a receiver that was guarded before this has resolved. */
  reset(): Promise<unknown> {
    this.#played?.forget();
    this.#post({ kind: "reset" });
    return new Promise((resolve) => this.admit(0n, undefined, resolve));
  }

  /** Sends a slot's frames through the gate. */
  guard(receiver: RTCRtpReceiver, slot: number): void {
    divert(receiver, this.#worker, { slot, video: receiver.track.kind === "video", cipher: this.cipher });
    if (this.#played) this.#post({ kind: "unguarded", slot });
    this.#played?.watch(receiver, slot);
  }

  valve(sender: RTCRtpSender, needsKeyframe: KeyframeRequest): Valve {
    return new Valve(this.#worker, sender, needsKeyframe, this.cipher);
  }

  setKeys(keys: Bytes[]): void {
    this.#post({ kind: "keys", keys });
  }

  /** Names the track that a video slot is about to be asked for. It may change to no other. */
  expect(slot: number, track: number): void {
    this.#post({ kind: "expect", slot, track });
  }

  requestKeyframe(slot: number): void {
    this.#post({ kind: "keyframe", slot });
  }

  /** Says that a slot decodes nothing. If it has had frames since a crash, it asks for a keyframe until it gets one. */
  stuck(slot: number): void {
    this.#post({ kind: "stuck", slot });
  }

  /** A track was muted or has ended, so its silence is no handoff's doing. */
  stopped(track: number): void {
    this.#post({ kind: "stopped", track });
  }

  /**
   * Says whether nobody talks, so that a silence is no handoff's doing either. `complete` says that
   * everybody who might talk is back, so that this also holds of a silence that began with the handoff.
   */
  hushed(hushed: boolean, complete: boolean): void {
    this.#post({ kind: "hushed", hushed, complete });
  }

  /** Names the tracks whose publishers are away. One that never returns was not frozen by a handoff. */
  away(tracks: number[]): void {
    this.#post({ kind: "away", tracks });
  }

  #post(order: Order): void {
    this.#worker.postMessage(order);
  }

  close(): void {
    this.#played?.close();
    this.#worker.onmessage = null;
    this.#worker.terminate();
    URL.revokeObjectURL(this.#url);
  }
}
