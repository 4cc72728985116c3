import { backOff, LanternError } from "./errors.js";
import { type Encoding, planLayers } from "./layers.js";
import type { Peer } from "./peer.js";
import { wireCodecs, wireSources } from "./roster.js";
import type { Session } from "./session.js";
import type { Codec, Source } from "./types.js";

/** A track that this participant sends. */
export interface Publication {
  /** The track's id in the room. */
  readonly id: number;
  readonly source: Source;
  readonly track: MediaStreamTrack;
  readonly muted: boolean;
  /** It was unpublished: by the application, by a moderator, or because its track ended. */
  readonly stopped: boolean;
  /** Acts on the track at once. Resolves when the room knows, which waits through an outage. */
  setMuted(muted: boolean): Promise<void>;
  /** Sends another device's track in this one's place. The old track is left running. */
  replaceTrack(track: MediaStreamTrack): Promise<void>;
  /** Stops sending at once, and resolves when the room knows. The track is left running. */
  unpublish(): Promise<void>;
}

const allLayers = 0b111;

/** A browser ignores a keyframe request from the network for 300 ms after the last, but not one from the page. */
async function forceKeyframe(sender: RTCRtpSender): Promise<void> {
  const parameters = sender.getParameters();
  let understood = false;
  await sender.setParameters(parameters, {
    get encodingOptions() {
      understood = true;
      return parameters.encodings.map(() => ({ keyFrame: true }));
    },
  });
  if (understood) return;
  // Firefox does not read that option, but starts a stopped layer on a keyframe.
  for (const on of [false, true]) {
    const next = sender.getParameters();
    for (const [layer, each] of next.encodings.entries())
      each.active = on && !!parameters.encodings[layer]?.active;
    await sender.setParameters(next);
  }
}

/** Outlet is a Publication's inside. It outlives peer connections, and sessions too. */
export class Outlet implements Publication {
  id = 0;
  muted: boolean;
  stopped = false;
  /** What the room was told, and what suits the present track. That may be fewer. */
  readonly #layers: Encoding[];
  #sending: Encoding[];
  #session: Session | undefined;
  #mid = 0;
  #link: { peer: Peer; transceiver: RTCRtpTransceiver } | undefined;
  #demand = allLayers;
  #mutedInRoom = false;
  #telling: Promise<void> = Promise.resolve();
  #tuning: Promise<void> = Promise.resolve();
  readonly #report = (error: unknown) => {
    if (!this.stopped) this.owner.error(error);
  };
  readonly #ended = () => this.unpublish().catch(this.owner.error);

  constructor(
    public track: MediaStreamTrack,
    readonly source: Source,
    private readonly codec: Codec,
    private readonly owner: { forget(outlet: Outlet): void; error(error: unknown): void },
  ) {
    // A track reports no size until its first frame, and the layers are only a guide to viewers.
    const { width, height } = track.getSettings();
    this.#layers = planLayers(source, width && height ? { width, height } : { width: 640, height: 360 });
    this.#sending = this.#layers;
    this.muted = !track.enabled;
    track.addEventListener("ended", this.#ended);
  }

  /** Asks a session's room to accept the track. Nothing is sent before it has. */
  async announce(session: Session, mid: number): Promise<void> {
    [this.#session, this.#mid, this.id, this.#mutedInRoom] = [session, mid, 0, this.muted];
    this.#demand = allLayers;
    const value = {
      source: wireSources[this.source],
      codec: wireCodecs[this.codec],
      mid: String(mid),
      layers: this.#layers,
      muted: this.muted,
    };
    const { kind } = await session.request({ case: "publish", value }).decided;
    if (kind.case === "published") this.id = kind.value.id;
    this.#tune();
    // The application may have changed its mind meanwhile.
    this.#tell().catch(this.owner.error);
  }

  connect(peer: Peer): void {
    this.#link = { peer, transceiver: peer.addSender(this.#mid, this.codec, this.#layers) };
    // A call that was under way when the last connection closed never settles.
    this.#tuning = Promise.resolve();
    this.#tune();
  }

  setMuted(muted: boolean): Promise<void> {
    this.muted = muted;
    this.track.enabled = !muted;
    this.#tune();
    return this.#tell();
  }

  /** Takes a change that somebody else made. A moderator can mute a track, but never opens one. */
  mutedByRoom(muted: boolean): void {
    this.#mutedInRoom = muted;
    this.setMuted(muted || this.muted).catch(this.owner.error);
  }

  async replaceTrack(track: MediaStreamTrack): Promise<void> {
    if (track.kind !== this.track.kind) {
      throw new LanternError("invalid", `a ${this.source} cannot send a track of kind ${track.kind}`);
    }
    this.track.removeEventListener("ended", this.#ended);
    track.addEventListener("ended", this.#ended);
    track.enabled = !this.muted;
    this.track = track;
    // Chromium would drop the largest layers of a smaller picture, and leave only scaled-down ones.
    const { width, height } = track.getSettings();
    if (width && height)
      this.#sending = planLayers(this.source, { width, height }).slice(-this.#layers.length);
    await this.#tune();
  }

  unpublish(): Promise<void> {
    this.stop();
    return this.#tell();
  }

  /** Stops sending, and tells nobody. */
  stop(): void {
    if (this.stopped) return;
    this.stopped = true;
    this.track.removeEventListener("ended", this.#ended);
    this.owner.forget(this);
    this.#tune();
    this.#link?.peer.removeSender(this.#link.transceiver);
  }

  demand(layers: number): void {
    this.#demand = layers;
    this.#tune();
  }

  forceKeyframe(): void {
    if (!this.#link || this.codec === "opus") return;
    const { peer, transceiver } = this.#link;
    if (!this.stopped) peer.whenStable(() => forceKeyframe(transceiver.sender)).catch(this.#report);
  }

  /** Brings the sender in line with this object. Calls queue. */
  #tune(): Promise<void> {
    const step = async () => {
      if (!this.#link || this.#link.peer.connection.signalingState === "closed") return;
      const { peer, transceiver } = this.#link;
      const { sender } = transceiver;
      const track = this.id && !this.stopped ? this.track : null;
      if (sender.track !== track) await sender.replaceTrack(track);
      // Chromium sets each layer's state from an answer, which repeats the state at its offer.
      if (track && this.codec !== "opus")
        peer.whenStable(() => this.#switchLayers(sender)).catch(this.#report);
    };
    this.#tuning = this.#tuning.then(step).catch(this.#report);
    return this.#tuning;
  }

  async #switchLayers(sender: RTCRtpSender): Promise<void> {
    const parameters = sender.getParameters();
    const before = JSON.stringify(parameters.encodings);
    for (const [index, encoding] of parameters.encodings.entries()) {
      const layer = this.#sending[index];
      encoding.active = layer !== undefined && !this.muted && (this.#demand & (1 << index)) !== 0;
      encoding.scaleResolutionDownBy = layer?.scale ?? 1;
      if (layer) encoding.maxBitrate = layer.bitrate;
    }
    if (JSON.stringify(parameters.encodings) !== before) await sender.setParameters(parameters);
  }

  /** Brings the room in line with this object, one request at a time, asking again if refused. */
  #tell(): Promise<void> {
    const step = async () => {
      while (this.#session && this.id && (this.stopped || this.muted !== this.#mutedInRoom)) {
        const { id: track, muted, stopped } = this;
        const { decided } = this.#session.request(
          stopped ? { case: "unpublish", value: { track } } : { case: "mute", value: { track, muted } },
        );
        if (!(await decided.catch(backOff))) continue;
        if (stopped) this.id = 0;
        this.#mutedInRoom = muted;
      }
    };
    this.#telling = this.#telling.then(step, step);
    return this.#telling;
  }
}
