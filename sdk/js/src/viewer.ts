import { check, checkChoice, checkOptions } from "./arguments.js";
import { supports } from "./codecs.js";
import { LanternError } from "./errors.js";
import { Growth, nextGrid } from "./growth.js";
import { pickLayerOrThumbnail } from "./layers.js";
import { type Carrying, Picture } from "./picture.js";
import { Playback } from "./playback.js";
import { isAudio } from "./roster.js";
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
  /** What it needed at the last update, if anything. */
  wanted?: Candidate | undefined;
}

/** The gate's side of the video slots. */
export interface SlotGate {
  expect(slot: number, track: number): void;
  requestKeyframe(slot: number): void;
}

// An element shows only the frames that come after it is given a stream, and a still picture sends few.
const firstFrameMs = 500;
const longestSettleMs = 1000;
const overdueMs = 2000;

/** Viewer points the video slots at the tracks whose elements can be seen, as `chooseTracks` ranks them. */
export class Viewer {
  readonly #views = new Map<HTMLVideoElement, View>();
  /** By the slot's place among a route's SSRCs. */
  readonly #pictures = new Map<number, Picture>();
  /** The slot that shows each track. */
  readonly #showing = new Map<number, number>();
  readonly subscriptions: Subscriptions;
  readonly growth = new Growth("videoSlots", () => this.update());
  #batching: ReturnType<typeof setTimeout> | undefined;
  #settling: ReturnType<typeof setTimeout> | undefined;
  #awaiting: ReturnType<typeof setTimeout> | undefined;
  /** By track. */
  #awaitedSince = new Map<number, number>();
  #unsettledSince: number | undefined;

  constructor(
    private readonly mostSlots: number,
    private readonly tracks: ReadonlyMap<number, Track>,
    private readonly gate: SlotGate,
    error: (error: unknown) => void,
    /** Takes the live tracks that can be seen and have no slot, after each update. */
    private readonly leftOut: (tracks: number[]) => void,
    private readonly paused: (track: number) => boolean,
  ) {
    this.subscriptions = new Subscriptions(tracks, error);
  }

  /** Starts afresh for a new participant. Track ids do not carry over, so no element stays attached. */
  joined(session: Session, slots: readonly number[]): void {
    for (const element of this.#views.keys()) this.#detach(element);
    this.subscriptions.joined(session, slots);
    this.growth.joined(session, slots.length);
    for (const picture of this.#pictures.values()) {
      picture.clear();
      picture.expect(0);
    }
  }

  connect(slot: number, receiver: RTCRtpReceiver): void {
    this.#picture(slot).connect(receiver);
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

  carrying(slot: number, carrying: Carrying): void {
    this.#pictures.get(slot)?.carrying(carrying);
  }

  /** The unmuted cameras that have a slot. */
  get cameras(): number[] {
    const tracks = this.subscriptions.choices.flatMap(({ track }) => this.tracks.get(track) ?? []);
    return tracks.filter(({ source, muted }) => source === "camera" && !muted).map(({ id }) => id);
  }

  readonly lastFrame = (track: number): number | undefined =>
    this.#pictures.get(this.#showing.get(track) ?? -1)?.lastFrame;

  /** Works out the subscriptions again, and asks for those that differ. */
  readonly update = (): void => {
    const candidates: Candidate[] = [];
    for (const [element, view] of this.#views) {
      const track = this.tracks.get(view.track);
      if (!track) this.#detach(element);
      view.wanted = track && this.#wanted(track, view);
      if (view.wanted) candidates.push(view.wanted);
    }
    const { chosen, leftOut } = chooseTracks(this.subscriptions.choices, candidates);
    this.subscriptions.choose(chosen);
    for (const [slot, track] of this.subscriptions.tracksBySlot) this.#picture(slot).expect(track);
    this.#show();
    this.subscriptions.ask();
    const slots = this.subscriptions.choices.length;
    this.growth.want(leftOut.length && nextGrid(slots + leftOut.length, this.mostSlots));
    this.#tellLeftOut(leftOut);
  };

  #wanted(track: Track, view: View): Candidate | undefined {
    // A page may hide a track because it is paused. Were it then no longer wanted, it would no longer be paused.
    if (view.wanted && this.paused(track.id) && view.sight.collapsed)
      return { ...view.wanted, muted: track.muted };
    return view.always || view.sight.seen ? candidate(track, view) : undefined;
  }

  /** Call it when the paused tracks have changed. An element that stays hidden after its pause needs no video. */
  pausesChanged(): void {
    if ([...this.#views.values()].some(({ wanted, always, sight }) => wanted && !always && !sight.seen))
      this.#updateSoon();
  }

  /** A track whose slot is on its way counts only once that is overdue, as in a store outage. */
  #tellLeftOut(unchosen: number[]): void {
    const now = performance.now();
    const coming = this.growth.refused ? 0 : this.mostSlots - this.subscriptions.choices.length;
    const awaited = [
      ...this.subscriptions.awaited.filter((id) => !this.tracks.get(id)?.muted),
      ...unchosen.slice(0, coming),
    ];
    this.#awaitedSince = new Map(awaited.map((track) => [track, this.#awaitedSince.get(track) ?? now]));
    clearTimeout(this.#awaiting);
    if (awaited.length) this.#awaiting = setTimeout(() => this.#tellLeftOut(unchosen), overdueMs / 10);
    const overdue = awaited.filter((track) => now - (this.#awaitedSince.get(track) ?? now) >= overdueMs);
    this.leftOut([...overdue, ...unchosen.slice(coming)]);
  }

  close(): void {
    clearTimeout(this.#awaiting);
    clearTimeout(this.#batching);
    clearTimeout(this.#settling);
    for (const element of this.#views.keys()) this.#detach(element);
    for (const picture of this.#pictures.values()) picture.clear();
    this.subscriptions.close();
  }

  #picture(slot: number): Picture {
    const picture =
      this.#pictures.get(slot) ?? new Picture((track) => this.gate.expect(slot, track), this.#show);
    this.#pictures.set(slot, picture);
    return picture;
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
    const slots = this.#showing;
    slots.clear();
    for (const [slot, chosen] of this.subscriptions.tracksBySlot) {
      const { track } = this.#picture(slot);
      if (track === chosen || !slots.has(track)) slots.set(track, slot);
    }
    for (const [element, view] of this.#views) {
      const slot = slots.get(view.track) ?? -1;
      const stream = this.#pictures.get(slot)?.stream ?? null;
      if (element.srcObject === stream) continue;
      element.srcObject = stream;
      // Browsers hold autoplay back for an element that is not on the page.
      if (stream) view.playback.play();
      const blank = () => element.srcObject === stream && element.readyState < element.HAVE_CURRENT_DATA;
      if (stream) setTimeout(() => blank() && this.gate.requestKeyframe(slot), firstFrameMs);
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
  const fitting = () => pickLayerOrThumbnail(layers, sight.sizeFor(layers.at(-1) ?? { width: 0, height: 0 }));
  return {
    track: id,
    layer: layer === undefined ? fitting() : Math.max(0, Math.min(layer, layers.length - 1)),
    screen: source === "screen",
    muted,
    // A page may hide a new screen until its first frame, which would never come while cameras fill the slots.
    transparent: !always && sight.transparent && (source !== "screen" || sight.hadPicture),
  };
}
