import { checkChoice, checkLiveTrack, checkOptions } from "./arguments.js";
import { defaultCodec, supports } from "./codecs.js";
import { LanternError } from "./errors.js";
import type { Event } from "./gen/signalpb/room_pb.js";
import type { Demand, Playable } from "./gen/signalpb/signal_pb.js";
import { checkLimits, type SendLimits } from "./limits.js";
import type { Peer } from "./peer.js";
import { Outlet, type Publication } from "./publication.js";
import { isAudio, nameOf, wireCodecs, wireSources } from "./roster.js";
import type { Session } from "./session.js";
import type { Codec, Source, VideoCodec } from "./types.js";

export interface PublishOptions extends SendLimits {
  /** The default is `microphone` for an audio track and `camera` for a video track. `screen_audio` is sent in stereo. */
  source?: Source;
  /**
   * `vp9` and `av1` give way to `vp8` for as long as anybody in the room cannot play them.
   * The default is `vp9`, but `vp8` for a screen whose `contentHint` is not `motion`.
   */
  codec?: VideoCodec;
}

/** Publisher holds what this participant sends, and carries it over to each new connection. */
export class Publisher {
  encrypted = false;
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
    if (session.over) throw session.over;
    checkLiveTrack(track);
    checkOptions(options);
    checkChoice("options.source", options.source, Object.keys(wireSources));
    checkChoice("options.codec", options.codec, ["vp8", "h264", "vp9", "av1"]);
    const { maxBitrate, maxFramerate } = options;
    const limits = { maxBitrate, maxFramerate };
    checkLimits("options", limits, track.kind);
    const earlier = this.carrying(track);
    const source = options.source ?? earlier?.source ?? (track.kind === "audio" ? "microphone" : "camera");
    if (isAudio(source) !== (track.kind === "audio")) {
      throw new LanternError("invalid", `a ${source} cannot send a track of kind ${track.kind}`);
    }
    if (track.readyState === "ended") throw new LanternError("invalid", "the track has ended");
    const asked = isAudio(source) ? "opus" : options.codec;
    if (!supports(RTCRtpSender, asked ?? "vp8"))
      throw new LanternError("unsupported", `this browser cannot send ${asked ?? "vp8"}`);
    if (this.encrypted && (asked === "h264" || asked === "av1"))
      throw new LanternError(
        "invalid",
        `${asked === "h264" ? "H.264" : "AV1"} cannot be encrypted end to end; use vp8 or vp9`,
      );
    if (source === "screen") track.contentHint ||= "detail";
    if (source === "screen_audio") track.contentHint ||= "music";
    const codec = asked ?? earlier?.codec.best ?? defaultCodec(source, track.contentHint);
    if (earlier && (earlier.source !== source || earlier.codec.best !== codec))
      throw new LanternError(
        "invalid",
        `track is being sent already, as a ${earlier.source} in ${earlier.codec.best}`,
      );

    if (earlier && (maxBitrate || maxFramerate)) await earlier.setLimits(limits);
    const outlet = earlier ?? this.#add(session, track, source, codec, limits);
    await outlet.announced;
    return outlet;
  }

  /** The publication that sends a track, if there is one. */
  carrying(track: MediaStreamTrack): Outlet | undefined {
    return [...this.#outlets].find((outlet) => outlet.track === track);
  }

  /** The session is over, and its track ids with it. */
  detached(): void {
    this.#peer = undefined;
    for (const outlet of this.#outlets) {
      outlet.detach();
      outlet.codec.reset();
    }
  }

  /** Publishes everything again for a new participant, whose first connection is yet to come. */
  rejoined(session: Session): void {
    this.#nextMid = this.slots;
    for (const outlet of this.#outlets) outlet.announce(session, this.#nextMid++).catch(this.error);
  }

  connect(peer: Peer): void {
    this.#peer = peer;
    for (const outlet of this.#outlets) outlet.connect(peer);
  }

  demand({ track, layers, thumbnail }: Demand): void {
    this.#find(track)?.demand(layers, thumbnail);
  }

  playable({ codecs }: Playable): void {
    const playable = codecs.flatMap((codec) => nameOf(wireCodecs, codec) ?? []);
    for (const outlet of this.#outlets) outlet.codec.follow(playable);
  }

  rescued(): void {
    for (const outlet of this.#outlets) outlet.rescued();
  }

  /** A newcomer starts from the worker's last keyframe, and may have only the new key. */
  rekeyed(): void {
    for (const outlet of this.#outlets) outlet.forceKeyframe();
  }

  /** Takes every event in the feed's order, which a request's promise would not keep. */
  event(event: Event, own: boolean): void {
    const { kind } = event;
    if (kind.case === "published" && own)
      [...this.#outlets].find(({ mid }) => String(mid) === kind.value.mid)?.published(kind.value);
    if (kind.case === "muted" || kind.case === "unpublished") this.#find(kind.value.track)?.event(event, own);
  }

  close(): void {
    for (const outlet of this.#outlets) outlet.stop();
  }

  #add(session: Session, track: MediaStreamTrack, source: Source, codec: Codec, limits: SendLimits): Outlet {
    const outlet = new Outlet(track, source, codec, limits, {
      carrying: (other) => this.carrying(other),
      forget: () => this.#outlets.delete(outlet),
      renew: (current) => this.#start(outlet, current).catch(this.error),
      error: this.error,
      encrypted: this.encrypted,
    });
    outlet.announced = this.#start(outlet, session);
    return outlet;
  }

  #start(outlet: Outlet, session: Session): Promise<void> {
    this.#outlets.delete(outlet);
    this.#outlets.add(outlet);
    // Added slots take MIDs too.
    this.#nextMid = Math.max(this.#nextMid, this.#peer?.mids ?? 0);
    const announced = outlet.announce(session, this.#nextMid++);
    if (this.#peer) outlet.connect(this.#peer);
    return announced;
  }

  #find(track: number): Outlet | undefined {
    return [...this.#outlets].find((outlet) => outlet.id === track);
  }
}
