import { type Carrying, Picture } from "./picture.js";
import { Playback } from "./playback.js";
import type { RemoteAudio } from "./types.js";

// The decoder fades from the last voice to the next, and Web Audio buffers its output.
const settleMs = 200;

interface Tap {
  readonly track: number;
  readonly output: MediaStreamAudioDestinationNode;
}

interface Slot {
  readonly receiver: RTCRtpReceiver;
  /** Knows whose sound the receiver puts out, as it does for a video slot. */
  readonly playing: Picture;
  source?: Source;
}

/**
 * Taps gives the application single people's sound. A slot changes hands, and a new connection has new
 * receivers, so each track that the application holds is fed through Web Audio from whichever slot has its sound.
 */
export class Taps {
  readonly #taps = new Set<Tap>();
  /** The audio slots that are filled by subscription. */
  readonly #slots = new Map<number, Slot>();
  #context: AudioContext | undefined;

  constructor(private readonly listener: { changed(): void; blocked(): void }) {}

  /** The ids of the tracks that the application holds. */
  get tracks(): Set<number> {
    return new Set([...this.#taps].map(({ track }) => track));
  }

  open(track: number): RemoteAudio {
    this.#context ??= this.#newContext();
    const tap: Tap = { track, output: this.#context.createMediaStreamDestination() };
    this.#taps.add(tap);
    this.#plug();
    this.listener.changed();
    const close = () => {
      if (this.#remove(tap)) this.listener.changed();
    };
    return { track: tap.output.stream.getTracks()[0] as MediaStreamTrack, close };
  }

  connect(index: number, receiver: RTCRtpReceiver): void {
    const playing = new Picture(
      () => {},
      () => this.#plug(),
      settleMs,
    );
    playing.connect(receiver);
    this.#slots.set(index, { receiver, playing });
  }

  /** Forgets the receivers of a connection that has been replaced. */
  disconnect(): void {
    for (const { playing, source } of this.#slots.values()) {
      playing.clear();
      source?.close();
    }
    this.#slots.clear();
  }

  carrying(index: number, { track, since }: Carrying): void {
    this.#slots.get(index)?.playing.carrying({ track, since, orders: 0 });
    this.#plug();
  }

  /** Ends what the application holds of a track that has left the room. */
  ended(track: number): void {
    for (const tap of [...this.#taps].filter((each) => each.track === track)) {
      const held = tap.output.stream.getTracks();
      this.#remove(tap);
      // A track that a script has stopped fires no event of its own.
      for (const each of held) each.dispatchEvent(new Event("ended"));
    }
  }

  resume(): void {
    this.#context?.resume();
  }

  close(): void {
    for (const track of this.tracks) this.ended(track);
    this.disconnect();
    this.#context?.close();
    this.#context = undefined;
  }

  #newContext(): AudioContext {
    const context = new AudioContext();
    // A context that waits for a click says so only by not starting.
    setTimeout(() => context.state === "suspended" && this.listener.blocked(), 1000);
    return context;
  }

  #remove(tap: Tap): boolean {
    if (!this.#taps.delete(tap)) return false;
    this.#plug();
    for (const track of tap.output.stream.getTracks()) track.stop();
    return true;
  }

  /** Connects each slot to the taps of its track, and to no others. A slot that its track has left is silent. */
  #plug(): void {
    if (!this.#context) return;
    for (const slot of this.#slots.values()) {
      slot.source ??= new Source(this.#context, slot.receiver.track);
      slot.source.feed(
        [...this.#taps].filter(({ track }) => track === slot.playing.track).map(({ output }) => output),
      );
    }
  }
}

/** Source is a receiver's sound in Web Audio. */
class Source {
  readonly #node: AudioNode;
  /** Chromium decodes a remote track only while an element plays it. */
  readonly #element = document.createElement("audio");
  readonly #playback = new Playback(this.#element);
  #outputs: AudioNode[] = [];

  constructor(context: AudioContext, track: MediaStreamTrack) {
    const srcObject = new MediaStream([track]);
    this.#node = context.createMediaStreamSource(srcObject);
    // A node that feeds nothing keeps the last sound that it had, and would give that to its next output.
    this.#node.connect(context.createMediaStreamDestination());
    Object.assign(this.#element, { muted: true, srcObject });
    this.#playback.play();
  }

  feed(outputs: AudioNode[]): void {
    for (const output of this.#outputs) if (!outputs.includes(output)) this.#node.disconnect(output);
    for (const output of outputs) this.#node.connect(output);
    this.#outputs = outputs;
  }

  close(): void {
    this.#node.disconnect();
    this.#playback.close();
    this.#element.srcObject = null;
  }
}
