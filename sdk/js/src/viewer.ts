import { check, checkChoice, checkOptions } from "./arguments.js";
import { LanternError } from "./errors.js";
import { pickLayer } from "./layers.js";
import { supports } from "./peer.js";
import { type Carrying, Picture } from "./picture.js";
import { Playback } from "./playback.js";
import { isAudio } from "./roster.js";
import { talkerSlots } from "./sdp.js";
import type { Session } from "./session.js";
import { resizeSettleMs, Sight } from "./sight.js";
import { type Candidate, chooseTracks } from "./slots.js";
import { Subscriptions } from "./subscriptions.js";
import type { Track } from "./types.js";

export interface AttachOptions {
  /** The highest layer to receive, 0 being the smallest. The default follows the element's size. */
  layer?: number;
  /** Receives the track even while the element cannot be seen, as when it only feeds a canvas. */
  always?: boolean;
}

interface View extends AttachOptions {
  readonly track: number;
  readonly sight: Sight;
  readonly playback: Playback;
}

/** The gate's side of the video slots, which it counts after the talker slots. */
export interface SlotGate {
  expect(slot: number, track: number): void;
  requestKeyframe(slot: number): void;
}

// An element shows only the frames that come after it is given a stream, and a still picture sends few.
const firstFrameMs = 500;
const longestSettleMs = 1000;

/** Viewer points the video slots at the tracks whose elements can be seen, as `chooseTracks` ranks them. */
export class Viewer {
  readonly #views = new Map<HTMLVideoElement, View>();
  readonly #pictures: Picture[];
  readonly subscriptions: Subscriptions;
  #batching: ReturnType<typeof setTimeout> | undefined;
  #settling: ReturnType<typeof setTimeout> | undefined;
  #unsettledSince: number | undefined;

  constructor(
    private readonly slotCount: number,
    private readonly tracks: ReadonlyMap<number, Track>,
    private readonly gate: SlotGate,
    error: (error: unknown) => void,
    /** Takes the live tracks that can be seen and have no slot, after each update. */
    private readonly leftOut: (tracks: number[]) => void,
  ) {
    this.subscriptions = new Subscriptions(0, tracks, error);
    this.#pictures = Array.from(
      { length: slotCount },
      (_, index) => new Picture((track) => gate.expect(talkerSlots + index, track), this.#show),
    );
  }

  /** Starts afresh for a new participant. Track ids do not carry over, so no element stays attached. */
  joined(session: Session): void {
    for (const element of this.#views.keys()) this.#detach(element);
    this.subscriptions.joined(session, this.slotCount);
    for (const picture of this.#pictures) {
      picture.clear();
      picture.expect(0);
    }
  }

  connect(receivers: readonly RTCRtpReceiver[]): void {
    for (const [index, receiver] of receivers.entries()) this.#pictures[index]?.connect(receiver);
  }

  attach(track: Track, element: HTMLVideoElement, options: AttachOptions): () => void {
    checkOptions(options);
    const { layer, always } = options;
    checkChoice("options.always", always, [true, false]);
    check(layer === undefined || Number.isInteger(layer), "options.layer", "a whole number", layer);
    if (isAudio(track.source))
      throw new LanternError("invalid", "only video is attached: audio plays by itself");
    if (!supports(RTCRtpReceiver, track.codec)) {
      throw new LanternError("unsupported", `this browser cannot play ${track.codec}`);
    }
    this.#detach(element);
    const sight = new Sight(element, (resized) => (resized ? this.#updateSoon() : this.#updateNext()));
    const viewerCanPause = () => sight.floating || (element.controls && element.matches(":hover, :focus"));
    const view = {
      layer,
      always,
      track: track.id,
      sight,
      playback: new Playback(element, { viewerCanPause }),
    };
    this.#views.set(element, view);
    element.autoplay = element.muted = element.playsInline = true;
    this.#show();
    if (always) this.#updateSoon();
    return () => {
      if (this.#views.get(element) !== view) return;
      this.#detach(element);
      // Elements that take this one's place report their visibility within a frame or two.
      this.#updateSoon();
    };
  }

  carrying(index: number, carrying: Carrying): void {
    this.#pictures[index]?.carrying(carrying);
  }

  /** Works out the subscriptions again, and asks for those that differ. */
  readonly update = (): void => {
    const candidates: Candidate[] = [];
    for (const [element, view] of this.#views) {
      const track = this.tracks.get(view.track);
      if (!track) this.#detach(element);
      else if (view.always || view.sight.seen) candidates.push(candidate(track, view));
    }
    const { chosen, leftOut } = chooseTracks(this.subscriptions.choices, candidates);
    this.subscriptions.choose(chosen);
    for (const [index, { track }] of this.subscriptions.choices.entries())
      this.#pictures[index]?.expect(track);
    this.#show();
    this.subscriptions.ask();
    this.leftOut(leftOut);
  };

  close(): void {
    clearTimeout(this.#batching);
    clearTimeout(this.#settling);
    for (const element of this.#views.keys()) this.#detach(element);
    for (const picture of this.#pictures) picture.clear();
    this.subscriptions.close();
  }

  /** Elements that appear together report one by one, in any order, and must get slots in the order of attaching. */
  #updateNext(): void {
    clearTimeout(this.#batching);
    this.#batching = setTimeout(this.update);
  }

  #updateSoon(): void {
    clearTimeout(this.#settling);
    // Elements that never stop changing must not hold the update back for ever.
    this.#unsettledSince ??= performance.now();
    const settled = () => {
      this.#unsettledSince = undefined;
      this.update();
    };
    const overdue = performance.now() - this.#unsettledSince > longestSettleMs;
    this.#settling = setTimeout(settled, overdue ? 0 : resizeSettleMs);
  }

  /** Goes by the frames, since a slot plays its old track for a while after the room has granted a new one. */
  readonly #show = (): void => {
    for (const [element, view] of this.#views) {
      const showing = [...this.#pictures.keys()].filter((slot) => this.#pictures[slot]?.track === view.track);
      const slot =
        showing.find((each) => this.subscriptions.choices[each]?.track === view.track) ?? showing[0] ?? -1;
      const stream = this.#pictures[slot]?.stream ?? null;
      if (element.srcObject === stream) continue;
      element.srcObject = stream;
      // Browsers hold autoplay back for an element that is not on the page.
      if (stream) view.playback.play();
      const blank = () => element.srcObject === stream && element.readyState < element.HAVE_CURRENT_DATA;
      if (stream) setTimeout(() => blank() && this.gate.requestKeyframe(talkerSlots + slot), firstFrameMs);
    }
  };

  #detach(element: HTMLVideoElement): void {
    const view = this.#views.get(element);
    if (!view) return;
    view.sight.close();
    view.playback.close();
    this.#views.delete(element);
    element.srcObject = null;
  }
}

function candidate({ id, layers, source, muted }: Track, { layer, always, sight }: View): Candidate {
  const wanted = layer ?? pickLayer(layers, sight.sizeFor(layers.at(-1) ?? { width: 0, height: 0 }));
  return {
    track: id,
    layer: Math.max(0, Math.min(wanted, layers.length - 1)),
    screen: source === "screen",
    muted,
    // A page may hide a new screen until its first frame, which would never come while cameras fill the slots.
    transparent: !always && sight.transparent && (source !== "screen" || sight.hadPicture),
  };
}
