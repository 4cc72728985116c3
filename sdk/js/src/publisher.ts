import { backOff, LanternError } from "./errors.js";
import type { Event } from "./gen/signalpb/room_pb.js";
import type { Demand } from "./gen/signalpb/signal_pb.js";
import { type Peer, supports } from "./peer.js";
import { Outlet, type Publication } from "./publication.js";
import type { Session } from "./session.js";
import type { Source, VideoCodec } from "./types.js";

export interface PublishOptions {
  /** The default is `microphone` for an audio track and `camera` for a video track. */
  source?: Source;
  /** The default is `vp8`, which every browser can play. */
  codec?: VideoCodec;
}

/** Publisher holds what this participant sends, and carries it over to each new connection. */
export class Publisher {
  // In order of MID, which is how a new connection must add them.
  readonly #outlets = new Set<Outlet>();
  #peer: Peer | undefined;
  #nextMid: number;

  constructor(
    private readonly slots: number,
    private readonly error: (error: unknown) => void,
  ) {
    this.#nextMid = slots;
  }

  async publish(session: Session, track: MediaStreamTrack, options: PublishOptions): Promise<Publication> {
    const source = options.source ?? (track.kind === "audio" ? "microphone" : "camera");
    if ((source === "microphone") !== (track.kind === "audio")) {
      throw new LanternError("invalid", `a ${source} cannot send a track of kind ${track.kind}`);
    }
    if (track.readyState === "ended") throw new LanternError("invalid", "the track has ended");
    const codec = source === "microphone" ? "opus" : (options.codec ?? "vp8");
    if (!supports(RTCRtpSender, codec))
      throw new LanternError("unsupported", `this browser cannot send ${codec}`);
    if (source === "screen") track.contentHint ||= "detail";

    const outlet = new Outlet(track, source, codec, {
      forget: (o) => this.#outlets.delete(o),
      error: this.error,
    });
    this.#outlets.add(outlet);
    const announced = outlet.announce(session, this.#nextMid++);
    if (this.#peer) outlet.connect(this.#peer);
    try {
      await announced;
    } catch (error) {
      outlet.stop();
      throw error;
    }
    return outlet;
  }

  /** Publishes everything again for a new participant, whose first connection is yet to come. */
  rejoined(session: Session): void {
    this.#peer = undefined;
    this.#nextMid = this.slots;
    for (const outlet of this.#outlets) {
      const mid = this.#nextMid++;
      const announce = (): Promise<void> =>
        outlet.announce(session, mid).catch((e) => backOff(e).then(announce));
      announce().catch(this.error);
    }
  }

  connect(peer: Peer): void {
    this.#peer = peer;
    for (const outlet of this.#outlets) outlet.connect(peer);
  }

  demand({ track, layers }: Demand): void {
    this.#find(track)?.demand(layers);
  }

  forceKeyframes(): void {
    for (const outlet of this.#outlets) outlet.forceKeyframe();
  }

  /** Takes an event that somebody else caused. */
  event({ kind }: Event): void {
    if (kind.case === "muted") this.#find(kind.value.track)?.mutedByRoom(kind.value.muted);
    if (kind.case === "unpublished") {
      const outlet = this.#find(kind.value.track);
      if (outlet) outlet.id = 0;
      outlet?.stop();
    }
  }

  close(): void {
    for (const outlet of this.#outlets) outlet.stop();
  }

  #find(track: number): Outlet | undefined {
    return [...this.#outlets].find((outlet) => outlet.id === track);
  }
}
