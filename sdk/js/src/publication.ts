import { checkLiveTrack, checkType } from "./arguments.js";
import { CodecChoice, hasCodec, ratesFor, setCodec } from "./codecs.js";
import { beginSketch, captureNow, forceKeyframe, restart, sketched, sketchScale } from "./encoder.js";
import { backOff, LanternError } from "./errors.js";
import { Encryption, type Event, type Track } from "./gen/signalpb/room_pb.js";
import { type Encoding, fitLayers, outgrows, planLayers, shrinkLowest } from "./layers.js";
import { checkLimits, limitLayers, mostFrames, type SendLimits } from "./limits.js";
import type { Peer } from "./peer.js";
import { mayStandStill } from "./repeater.js";
import type { Change } from "./requests.js";
import { wireCodecs, wireSources } from "./roster.js";
import type { Session } from "./session.js";
import { Silence } from "./silence.js";
import type { Codec, Source } from "./types.js";
import { Upright } from "./upright.js";

/** A track that this participant sends. */
export interface Publication {
  /** The track's id in the room. It changes at a rejoin, and when a camera grows to need more or far larger layers. */
  readonly id: number;
  readonly source: Source;
  readonly track: MediaStreamTrack;
  readonly muted: boolean;
  /** It was unpublished: by the application, by a moderator, or because its track ended. */
  readonly stopped: boolean;
  /** Acts on the track at once. Resolves when the room knows, which waits through an outage. */
  setMuted(muted: boolean): Promise<void>;
  /** Replaces the limits on the track's bitrate and frame rate. It acts at once, also in an outage. */
  setLimits(limits: SendLimits): Promise<void>;
  /** Sends another device's track in this one's place. The old track is left running. */
  replaceTrack(track: MediaStreamTrack): Promise<void>;
  /** Stops sending at once, and resolves when the room knows. The track is left running. */
  unpublish(): Promise<void>;
}

const allLayers = 0b111;
// A track fires no event when its size changes, as after `applyConstraints` or a turn of a phone.
const sizeCheckMs = 500;

interface OutletOwner {
  carrying(track: MediaStreamTrack): Outlet | undefined;
  forget(): void;
  /** Announces the outlet under a new MID, and gives it a new sender. */
  renew(session: Session): void;
  error(error: unknown): void;
  readonly encrypted: boolean;
}

/** Outlet is a Publication's inside. It outlives peer connections, and sessions too. */
export class Outlet implements Publication {
  id = 0;
  muted: boolean;
  stopped = false;
  mid = 0;
  readonly codec: CodecChoice;
  /** Settles when the room has first accepted or refused the track. */
  announced: Promise<void> = Promise.resolve();
  /** What the room was told, and what suits the present track. If that is more, the track is being replaced. */
  #layers: Encoding[];
  #sending: Encoding[];
  #session: Session | undefined;
  #accepted = false;
  /** The counter of this object's newest request. */
  #asked = 0n;
  /** The last refusal of an unmute, which answers every call that was waiting for it. */
  #unmuteRefusal: unknown;
  readonly #sizeCheck: ReturnType<typeof setInterval> | undefined;
  #link: { peer: Peer; mid: number } | undefined;
  #upright: Upright | undefined;
  #silence: Silence | undefined;
  /** Those who wait for the next session, or for the publication's end. */
  #awaitingSession: (() => void)[] = [];
  #demand = allLayers;
  #thumbnail = 0;
  #sketching = false;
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
    codec: Codec,
    private limits: SendLimits,
    private readonly owner: OutletOwner,
  ) {
    this.codec = new CodecChoice(codec, source, () => this.#tune());
    // A track reports no size until its first frame, and the layers are only a guide to viewers.
    const { width, height } = track.getSettings();
    const size = width && height ? { width, height } : { width: 640, height: 360 };
    this.#layers = planLayers(source, size, track.contentHint);
    this.#sending = this.#layers;
    this.muted = !track.enabled;
    if (source === "camera") this.#sizeCheck = setInterval(() => this.#followSize(), sizeCheckMs);
    this.#hold();
  }

  /** Asks a session's room to accept the track. Nothing is sent before it has. */
  announce(session: Session, mid: number): Promise<void> {
    [this.#session, this.mid, this.#demand, this.#asked] = [session, mid, allLayers, 0n];
    this.#thumbnail = 0;
    if (this.#outgrown) this.#layers = this.#sending;
    this.#wakeWaiters();
    return this.#tell();
  }

  /** The room no longer has the track. */
  detach(): void {
    [this.#session, this.id] = [undefined, 0];
  }

  published({ id, muted }: Track): void {
    [this.id, this.#mutedInRoom, this.#accepted] = [id, muted, true];
    this.#tune();
  }

  /** Takes an event about this track. `own` says that its actor is this participant. */
  event({ kind, counter }: Event, own: boolean): void {
    const asked = own && counter === this.#asked;
    if (kind.case === "muted") {
      this.#mutedInRoom = kind.value.muted;
      // A moderator can mute a track, but never opens one.
      if (!asked) this.setMuted(kind.value.muted || this.muted).catch(this.owner.error);
    } else if (asked && this.#session) {
      // Neither a sender nor a room's track can gain a layer, so both are replaced.
      this.id = 0;
      this.#unlink();
      this.owner.renew(this.#session);
    } else {
      this.detach();
      this.stop();
    }
  }

  connect(peer: Peer): void {
    this.#link = { peer, mid: this.mid };
    const stereo = this.source === "screen_audio";
    const codecs = [this.codec.base, ...this.codec.better];
    peer
      .addSender(
        this.mid,
        codecs,
        this.#layers,
        stereo,
        (wanted) => (wanted === "sketch" ? this.#sketch().catch(this.#report) : this.forceKeyframe(wanted)),
        this.source === "camera",
      )
      .then(() => {
        this.#tune();
      });
  }

  async setMuted(muted: boolean): Promise<void> {
    checkType("muted", muted, "boolean");
    if (!muted) this.#checkRunning();
    // The track may belong to a later publication by now.
    if (this.stopped) return;
    this.#applyMuted(muted);
    const earlier = this.#unmuteRefusal;
    await this.#tell();
    if (muted) return;
    // In a rejoin it is the next session's room that allows an unmute, or refuses it.
    while (!this.#session && !this.stopped) {
      await new Promise<void>((resolve) => this.#awaitingSession.push(resolve));
      await this.#tell();
      if (this.stopped)
        throw new LanternError("gone", "the publication stopped before the room had it again");
    }
    if (this.muted && this.#unmuteRefusal !== earlier) throw this.#unmuteRefusal;
  }

  #wakeWaiters(): void {
    for (const wake of this.#awaitingSession.splice(0)) wake();
  }

  #refuseUnmute(error: unknown): void {
    this.#unmuteRefusal = error;
    this.#applyMuted(true);
  }

  #applyMuted(muted: boolean): void {
    this.muted = muted;
    this.track.enabled = !muted;
    if (muted) this.#link?.peer.shut(this.#link.mid);
    this.#upright?.toggled();
    this.#tune();
  }

  async setLimits(limits: SendLimits): Promise<void> {
    checkLimits("limits", limits, this.track.kind);
    this.#checkRunning();
    this.limits = { ...limits };
    await this.#tune();
  }

  async replaceTrack(track: MediaStreamTrack): Promise<void> {
    checkLiveTrack(track);
    this.#checkRunning();
    if ((this.owner.carrying(track) ?? this) !== this)
      throw new LanternError("invalid", "track is being sent already, by another publication");
    if (track.kind !== this.track.kind) {
      throw new LanternError("invalid", `a ${this.source} cannot send a track of kind ${track.kind}`);
    }
    this.#letGo();
    track.enabled = !this.muted;
    this.track = track;
    this.#hold();
    this.#followSize();
    await this.#tune().catch((cause) => {
      if (!this.stopped) throw new LanternError("unsupported", `the browser refuses the track: ${cause}`);
    });
  }

  unpublish(): Promise<void> {
    this.stop();
    return this.#tell();
  }

  /** Stops sending, and tells nobody. */
  stop(): void {
    if (this.stopped) return;
    this.stopped = true;
    this.#link?.peer.shut(this.#link.mid);
    clearInterval(this.#sizeCheck);
    this.codec.reset();
    this.#letGo();
    this.owner.forget();
    this.#wakeWaiters();
    this.#tune();
    this.#link?.peer.removeSender(this.#link.mid);
  }

  demand(layers: number, thumbnail: number): void {
    [this.#demand, this.#thumbnail] = [layers, thumbnail];
    this.#tune();
  }

  /** Follows a crash. Its successor cannot resume H.264 or AV1, and asks for a keyframe. A screen's is too large to make twice. */
  rescued(): void {
    const screen = this.source === "screen";
    if (!screen && ["h264", "av1"].includes(this.codec.sent)) this.forceKeyframe();
    else this.#link?.peer.valve(this.#link.mid)?.rescued(screen);
  }

  /** Sends a screen anew: first small, since a dense page at full size takes about two seconds, and then whole. */
  async #sketch(): Promise<void> {
    if (!this.#link || this.stopped || this.#sketching) return;
    const { peer, mid } = this.#link;
    let made: Promise<void> | undefined;
    this.#sketching = true;
    try {
      await peer.adjust(mid, async (sender) => {
        await beginSketch(sender);
        made = sketched(sender);
      });
      await made;
    } finally {
      this.#sketching = false;
      await this.#tune();
      await peer.adjust(mid, async (sender) => captureNow(sender));
    }
  }

  forceKeyframe(layers: readonly boolean[] = []): void {
    if (!this.#link || this.codec.base === "opus") return;
    const { peer, mid } = this.#link;
    const force = (sender: RTCRtpSender) => forceKeyframe(sender, layers);
    if (!this.stopped) peer.adjust(mid, this.source === "screen" ? restart : force).catch(this.#report);
  }

  #hold(): void {
    this.track.addEventListener("ended", this.#ended);
    const repeats = mayStandStill(this.track, this.source === "screen");
    const watched = this.source === "camera" || repeats;
    this.#upright = watched ? new Upright(this.track, repeats, () => this.#tune()) : undefined;
    this.#silence = this.codec.base === "opus" ? new Silence(this.track, () => this.#tune()) : undefined;
  }

  #letGo(): void {
    this.track.removeEventListener("ended", this.#ended);
    this.#upright?.close();
    this.#silence?.close();
  }

  /** Chromium would drop the largest layers of a smaller picture, and a larger one needs more of them. */
  #followSize(): void {
    const { width, height } = this.track.getSettings();
    if (!width || !height || !this.id || !this.#session) return;
    const whole = planLayers(this.source, { width, height }, this.track.contentHint);
    const plan = outgrows(whole, this.#layers) ? whole : fitLayers(whole, this.#layers);
    if (JSON.stringify(plan) === JSON.stringify(this.#sending)) return;
    this.#sending = plan;
    this.#tune();
    if (this.#outgrown) this.#tell().catch(this.owner.error);
  }

  get #outgrown(): boolean {
    return outgrows(this.#sending, this.#layers);
  }

  #unlink(): void {
    this.#link?.peer.removeSender(this.#link.mid);
    this.#link = undefined;
  }

  #checkRunning(): void {
    if (this.stopped) throw new LanternError("invalid", "the publication has stopped");
  }

  /** Brings the sender in line with this object. Calls queue. */
  #tune(): Promise<void> {
    const step = async () => {
      if (!this.#link) return;
      const { peer, mid } = this.#link;
      const track = this.id && !this.stopped ? ((this.#upright ?? this.#silence)?.track ?? this.track) : null;
      // Chromium sets each layer's state from an answer, which repeats the state at its offer.
      const adjust = () => peer.adjust(mid, (sender) => this.#switchLayers(sender)).catch(this.#report);
      // Otherwise the first frames could be of VP8, which costs a keyframe, and a recording a file.
      if (track && this.codec.sent !== this.codec.base && peer.isIdle(mid)) await adjust();
      await peer.send(mid, track, this.muted || this.stopped);
      if (track) adjust();
    };
    const tuned = this.#tuning.then(step);
    this.#tuning = tuned.catch(this.#report);
    return tuned;
  }

  async #switchLayers(sender: RTCRtpSender): Promise<void> {
    const parameters = sender.getParameters();
    const before = JSON.stringify(parameters.encodings);
    if (this.codec.better.length) setCodec(parameters, this.codec.sent);
    const limited = limitLayers(ratesFor(this.codec.sent, this.#sending), this.limits.maxBitrate);
    const layers = shrinkLowest(limited, this.#thumbnail);
    for (const [index, encoding] of parameters.encodings.entries()) {
      const layer = layers[index];
      if (layer) encoding.maxBitrate = layer.bitrate;
      if (this.codec.base === "opus") continue;
      // The largest layer that is sent also serves those who want a larger one.
      const wanted = index === layers.length - 1 ? this.#demand >> index : this.#demand & (1 << index);
      encoding.active = layer !== undefined && !this.muted && wanted !== 0;
      const { scale = 1 } = layer ?? this.#sending[index] ?? {};
      encoding.scaleResolutionDownBy = this.#sketching ? sketchScale : scale;
      // Chromium holds a layer with no rate of its own to that of the others.
      encoding.maxFramerate = Math.min(
        this.limits.maxFramerate ?? mostFrames,
        layer?.framerate ?? mostFrames,
      );
    }
    if (JSON.stringify(parameters.encodings) !== before) await sender.setParameters(parameters);
    if (this.codec.better.length && !hasCodec(sender)) this.codec.giveUp();
  }

  /** What the room has yet to be told. */
  #difference(): Change | undefined {
    const { id: track, muted } = this;
    if (track && (this.stopped || this.#outgrown)) return { case: "unpublish", value: { track } };
    if (this.stopped) return undefined;
    if (track) return muted === this.#mutedInRoom ? undefined : { case: "mute", value: { track, muted } };
    const [source, codec] = [wireSources[this.source], wireCodecs[this.codec.base]];
    const betterCodecs = this.codec.better.map((better) => wireCodecs[better]);
    // A layer that the limit leaves out is announced all the same, since the limit may rise.
    const limited = limitLayers(this.#layers, this.limits.maxBitrate);
    const layers = this.#layers.map((layer, index) => limited[index] ?? layer);
    const encryption = this.owner.encrypted ? Encryption.SFRAME : Encryption.NONE;
    return {
      case: "publish",
      value: { source, codec, betterCodecs, encryption, mid: String(this.mid), layers, muted },
    };
  }

  /** Brings the room in line with this object, one request at a time, asking again if refused. */
  #tell(): Promise<void> {
    const step = async () => {
      const wait = backOff();
      for (let change = this.#difference(); change && this.#session; change = this.#difference()) {
        await this.#ask(this.#session, change, wait);
      }
    };
    this.#telling = this.#telling.then(step, step);
    return this.#telling;
  }

  async #ask(session: Session, change: Change, wait: (error: unknown) => Promise<void>): Promise<void> {
    try {
      const { counter, decided } = session.request(change);
      this.#asked = counter;
      const { kind } = await decided;
      // The publisher passes no events to a stopped outlet.
      if (this.stopped && kind.case === "published") this.published(kind.value);
      if (kind.case === "unpublished" && this.stopped) this.detach();
    } catch (error) {
      const code = error instanceof LanternError && error.code;
      const ended = code === "not_found" || (code === "gone" && change.case === "unpublish");
      // A moderator's lasting mute holds here too.
      if (code === "forbidden" && change.case === "mute" && this.#mutedInRoom && !this.stopped)
        this.#refuseUnmute(error);
      if (ended && this.stopped) this.detach();
      // The request is moot if the track has gone from the room, or has a new session to go to.
      if (this.#accepted && session !== this.#session) return;
      // The grant went while this was away. The room keeps a microphone or a camera without one, muted.
      const kept = this.#accepted && ["microphone", "camera"].includes(this.source);
      if (kept && code === "forbidden" && change.case === "publish" && !change.value.muted && !this.stopped)
        return this.#refuseUnmute(error);
      // The application hears of a first refusal, and may try again. Later requests are this object's own.
      await (this.#accepted ? wait(error) : Promise.reject(error)).catch((final) => {
        if (change.case === "publish") this.stop();
        throw final;
      });
    }
  }
}
