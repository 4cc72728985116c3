import { backOff, LanternError } from "./errors.js";
import { pickLayer } from "./layers.js";
import { supports } from "./peer.js";
import type { Session } from "./session.js";
import { assignSlots, type Choice, empty } from "./slots.js";
import type { Track } from "./types.js";

export interface AttachOptions {
  /** The highest layer to receive, 0 being the smallest. The default follows the element's size. */
  layer?: number;
}

interface View extends AttachOptions {
  readonly track: number;
  onScreen: boolean;
}

interface Slot {
  /** What the room's log has. */
  granted: Choice;
  asking: boolean;
  /** The track whose frames are arriving, which lags behind `granted`. */
  carrying: number;
  stream?: MediaStream;
}

// Layout changes come in bursts, and each change of layer costs the publisher a keyframe.
const resizeSettleMs = 200;

/** Viewer points the video slots at the tracks whose elements can be seen. */
export class Viewer {
  readonly #views = new Map<HTMLVideoElement, View>();
  #session: Session | undefined;
  #slots: Slot[] = [];
  #choices: Choice[] = [];
  #settling: ReturnType<typeof setTimeout> | undefined;
  readonly #sizes = new ResizeObserver(() => {
    clearTimeout(this.#settling);
    this.#settling = setTimeout(this.update, resizeSettleMs);
  });
  readonly #visibility = new IntersectionObserver((entries) => {
    for (const { target, isIntersecting } of entries) {
      const view = this.#views.get(target as HTMLVideoElement);
      if (view) view.onScreen = isIntersecting;
    }
    this.update();
  });

  constructor(
    private readonly slotCount: number,
    private readonly tracks: ReadonlyMap<number, Track>,
    private readonly error: (error: unknown) => void,
  ) {
    document.addEventListener("visibilitychange", this.update);
  }

  /** Starts afresh for a new participant. Track ids do not carry over, so no element stays attached. */
  joined(session: Session): void {
    for (const element of this.#views.keys()) this.#detach(element);
    this.#session = session;
    this.#choices = Array(this.slotCount).fill(empty);
    this.#slots = this.#choices.map((granted) => ({ granted, asking: false, carrying: 0 }));
  }

  connect(receivers: readonly RTCRtpReceiver[]): void {
    for (const [index, slot] of this.#slots.entries()) {
      slot.stream = new MediaStream(receivers.slice(index, index + 1).map(({ track }) => track));
    }
  }

  attach(track: Track, element: HTMLVideoElement, options: AttachOptions): () => void {
    if (track.source === "microphone")
      throw new LanternError("invalid", "only video is attached: audio plays by itself");
    if (!supports(RTCRtpReceiver, track.codec)) {
      throw new LanternError("unsupported", `this browser cannot play ${track.codec}`);
    }
    this.#detach(element);
    const view = { ...options, track: track.id, onScreen: false };
    this.#views.set(element, view);
    element.autoplay = element.muted = element.playsInline = true;
    this.#sizes.observe(element);
    this.#visibility.observe(element);
    this.#show();
    return () => {
      if (this.#views.get(element) !== view) return;
      this.#detach(element);
      // Elements that take this one's place report their visibility within a frame or two.
      clearTimeout(this.#settling);
      this.#settling = setTimeout(this.update, resizeSettleMs);
    };
  }

  carrying(index: number, track: number): void {
    const slot = this.#slots[index];
    if (slot) slot.carrying = track;
    this.#show();
  }

  /** Works out the subscriptions again, and asks for those that differ. */
  readonly update = (): void => {
    const wanted = new Map<number, number>();
    for (const [element, view] of this.#views) {
      const track = this.tracks.get(view.track);
      if (!track) this.#detach(element);
      else if (document.pictureInPictureElement === element || (view.onScreen && !document.hidden)) {
        wanted.set(track.id, Math.max(wanted.get(track.id) ?? 0, layerFor(track, element, view)));
      }
    }
    this.#choices = assignSlots(this.#choices, wanted);
    for (const [index, slot] of this.#slots.entries()) {
      // The room clears the slots of a track that has ended.
      if (!this.tracks.has(slot.granted.track)) slot.granted = empty;
      if (!slot.asking) this.#ask(index, slot).catch(this.error);
    }
    this.#show();
  };

  close(): void {
    clearTimeout(this.#settling);
    document.removeEventListener("visibilitychange", this.update);
    for (const element of this.#views.keys()) this.#detach(element);
    this.#slots = [];
  }

  async #ask(index: number, slot: Slot): Promise<void> {
    slot.asking = true;
    try {
      while (this.#session && this.#slots[index] === slot) {
        const choice = this.#choices[index] ?? empty;
        if (choice.track === slot.granted.track && choice.layer === slot.granted.layer) return;
        const { decided } = this.#session.request({ case: "subscribe", value: { slot: index, ...choice } });
        // A refusal is moot once the choice has changed, as it does when the track ends first.
        const moot = () => this.#choices[index]?.track !== choice.track;
        if (await decided.catch((error) => (moot() ? undefined : backOff(error)))) slot.granted = choice;
      }
    } finally {
      slot.asking = false;
    }
  }

  /** Goes by the frames, since a slot carries its old track until the room has granted the new one. */
  #show(): void {
    for (const [element, view] of this.#views) {
      const slots = this.#slots.filter((slot) => slot.carrying === view.track);
      const current = slots.find((slot) => this.#choices[this.#slots.indexOf(slot)]?.track === view.track);
      const stream = (current ?? slots[0])?.stream ?? null;
      if (element.srcObject !== stream) element.srcObject = stream;
    }
  }

  #detach(element: HTMLVideoElement): void {
    if (!this.#views.delete(element)) return;
    this.#sizes.unobserve(element);
    this.#visibility.unobserve(element);
    element.srcObject = null;
  }
}

function layerFor(track: Track, element: HTMLVideoElement, { layer }: View): number {
  if (layer !== undefined) return Math.max(0, Math.min(layer, track.layers.length - 1));
  // Past two device pixels to a CSS pixel, moving pictures look no sharper.
  const density = Math.min(devicePixelRatio, 2);
  return pickLayer(track.layers, {
    width: element.clientWidth * density,
    height: element.clientHeight * density,
  });
}
