import { fromBinary } from "@bufbuild/protobuf";
import { check, checkChoice, checkOptions, checkRange } from "./arguments.js";
import { watchDecoder } from "./decoding.js";
import { Encryption, encryptTransport, keysIn } from "./encryption.js";
import { backOff, gone, LanternError } from "./errors.js";
import { isRelayed } from "./fallback.js";
import { frameAccess } from "./gate/access.js";
import { GateThread, type Observation } from "./gate/thread.js";
import type { Event, Grants as WireGrants } from "./gen/signalpb/room_pb.js";
import {
  type Attached,
  type Qualities,
  type Route,
  type ServerMessage,
  ServerMessageSchema,
  type Talkers,
} from "./gen/signalpb/signal_pb.js";
import { Growth, mostSlots, videoSlotsAtJoin } from "./growth.js";
import { Hearing, slotsForTalkers, spareAudioSlots } from "./hearing.js";
import { LipSync, mostBufferMs } from "./lipsync.js";
import { Media } from "./media.js";
import type { Move } from "./move.js";
import { draft, type Peer } from "./peer.js";
import { Presence } from "./presence.js";
import { Publisher } from "./publisher.js";
import { grantsOf, type Notice, Roster, reasonOf } from "./roster.js";
import { type SlotCounts, talkerSlots } from "./sdp.js";
import { type Rejoin, Session } from "./session.js";
import { signalUrl } from "./socket.js";
import { Speakers } from "./speakers.js";
import { Subscriptions } from "./subscriptions.js";
import { FailedOwners, overrules } from "./succession.js";
import { Summarizer } from "./summary.js";
import { Taps } from "./taps.js";
import { sleep, stallMs } from "./timing.js";
import { firstToken, persistentToken } from "./token.js";
import type { ConnectOptions, Grants, Message, Owner, RoomEvents, State, Waiting } from "./types.js";
import { Viewer } from "./viewer.js";

export type Emit = <Name extends keyof RoomEvents>(name: Name, ...args: RoomEvents[Name]) => void;

const maxTalkers = 16;
const leaveTimeoutMs = 1000;

/** Call wires the parts together: it passes what the session hears to whichever part it concerns. */
export class Call {
  readonly roster = new Roster();
  readonly encryption: Encryption;
  readonly publisher: Publisher;
  readonly viewer: Viewer;
  readonly hearing: Hearing;
  readonly taps = new Taps({
    changed: () => this.hearing.update(),
    blocked: () => this.emit("audioBlocked"),
  });
  readonly presence: Presence;
  readonly speakers: Speakers | undefined;
  session: Session | undefined;
  media: Media | undefined;
  summarizer: Summarizer | undefined;
  state: State = "connecting";
  membership: { room: string; participant: number; grants: Grants } | undefined;
  moveTargets: readonly string[] = [];
  owner: Owner | undefined;
  waiting: Waiting | undefined;
  /** The id of the participant who was last the loudest, or 0. */
  loudest = 0;
  /** Set from the end of one session until the application has been told the next one's roster. */
  rejoining = false;
  /** Set once the participant has asked to leave, so that its departure is no error. */
  #leaving: Promise<void> | undefined;
  readonly #listening = new AbortController();
  readonly #urls: string[];
  readonly #slots: SlotCounts;
  readonly #audioSubscriptions: Subscriptions;
  readonly #failedOwners = new FailedOwners();
  readonly #gate: GateThread;
  readonly lipSync: LipSync;
  #receivers: readonly RTCRtpReceiver[] = [];
  #talkers: Talkers | undefined;
  #attached = false;
  #move: Move | undefined;
  #wantedAt = 0;

  constructor(
    private readonly options: ConnectOptions,
    private readonly emit: Emit,
  ) {
    checkOptions(options);
    this.encryption = new Encryption(keysIn(options), this.roster, {
      keys: (keys) => this.#gate.setKeys(keys),
      rekeyed: () => this.publisher.rekeyed(),
      undecryptable: (tracks) => emit("undecryptable", tracks),
      error: this.#warn,
    });
    this.#urls = [options.url].flat().map(signalUrl);
    if (!this.#urls.length) throw new LanternError("invalid", "no gateway's address was given");
    const {
      token,
      videoSlots: mostTiles = mostSlots.videoSlots,
      talkers = talkerSlots,
      playAudio = true,
      bufferMs = 0,
    } = options;
    check(["string", "function"].includes(typeof token), "token", "a string or a function", token);
    checkRange("videoSlots", mostTiles, 0, mostSlots.videoSlots);
    checkRange("talkers", talkers, talkerSlots, maxTalkers);
    checkChoice("playAudio", playAudio, [true, false]);
    checkChoice("iceTransportPolicy", options.iceTransportPolicy, ["all", "relay"]);
    checkRange("bufferMs", bufferMs, 0, mostBufferMs);
    this.lipSync = new LipSync(this.roster.tracks, bufferMs);
    const audioSlots = playAudio ? slotsForTalkers(talkers) + spareAudioSlots : 0;
    const videoSlots = videoSlotsAtJoin(mostTiles);
    this.#slots = { videoSlots, audioSlots };
    this.#gate = new GateThread((observation) => this.#observe(observation), this.#fail);
    this.publisher = new Publisher(talkerSlots + videoSlots + audioSlots, this.#warn);
    this.viewer = new Viewer(
      mostTiles,
      this.roster.tracks,
      this.#gate,
      this.#warn,
      (tracks) => {
        this.summarizer?.freezes.watch(this.viewer.cameras, performance.now());
        this.presence.setPaused("slots", tracks);
      },
      (track) => this.presence.paused.has(track),
    );
    this.#audioSubscriptions = new Subscriptions(this.roster.tracks, this.#warn);
    const growth = new Growth("audioSlots", (final) => final && this.#warn(final));
    const tapped = () => this.taps.tracks;
    this.hearing = new Hearing(this.roster, talkers, this.#audioSubscriptions, audioSlots, tapped, growth);
    this.presence = new Presence(emit, () => this.viewer.pausesChanged());
    const sounding = Array.from(
      { length: talkerSlots + audioSlots },
      (_, n) => n + (n < talkerSlots ? 0 : videoSlots),
    );
    this.speakers = playAudio ? new Speakers(this.roster, sounding, () => emit("audioBlocked")) : undefined;
    this.viewer.subscriptions.receives = this.#audioSubscriptions.receives = this.encryption.receives;
    const { signal } = this.#listening;
    addEventListener("online", this.#online, { signal });
    // Firefox aborts the script that is running when a tab's process is told to end, so each goodbye has its own listener.
    addEventListener("pagehide", () => this.session && this.leave(), { signal });
    addEventListener("pagehide", () => this.session?.departByBeacon(), { signal });
  }

  /** Begins a session as a new participant. The outcome comes as a `roster` or a `closed` event. */
  async join(again = false): Promise<void> {
    const { token: source, iceTransportPolicy = "all" } = this.options;
    const moving = this.#move?.arrived === false;
    if (!again) this.#wantedAt = performance.now();
    const session: Session = new Session(
      {
        urls: this.#urls,
        gate: this.#gate,
        wantedAt: this.#wantedAt,
        previous: moving ? undefined : this.session?.lastSession,
        move: this.#move,
        store: this.session?.store,
        renewsToken: typeof source === "function" && !this.session?.tokenRefused,
      },
      {
        attached: (attached, epoch) => this.#attach(session, attached, epoch),
        served: (served) => {
          const returned = served && !this.#attached;
          this.#setAttached(served);
          if (returned) this.summarizer?.ask();
        },
        waiting: (waiting) => this.#setWaiting(waiting),
        route: (route) => {
          // A page that is to use only TURN must not show a worker its address.
          if (iceTransportPolicy === "all") this.#failedOwners.note(route);
          if (this.#accepts(route)) media.route(route);
        },
        needsNoGateway: () => media.covered && media.connected,
        dark: () => !!this.media?.peer?.secured && !this.media.connected,
        event: (event) => this.#event(event),
        news: (news) => this.#news(news),
        ended: (error, rejoin) => this.#ended(error, rejoin),
      },
    );
    this.session = session;
    this.summarizer?.close();
    this.summarizer = new Summarizer(session, () => this.#attached, this.viewer.lastFrame);
    const ask = () =>
      typeof source !== "function"
        ? source
        : again
          ? persistentToken(source, () => !session.over)
          : firstToken(source);
    const [blueprint, token] = await Promise.all([
      draft(this.#slots),
      moving ? "" : ask(),
      moving && this.#gate.reset(),
    ]);
    if (this.state === "closed") return;
    check(typeof token === "string", "what the token function returns", "a string", token);
    if (this.encryption.on) {
      encryptTransport(blueprint.transport);
      this.#gate.cipher = { red: blueprint.transport.redPayloadType };
      this.publisher.encrypted = true;
      this.encryption.joining();
    }
    const media = new Media(session, blueprint, iceTransportPolicy, {
      peer: (peer) => this.#connect(peer),
      adding: (peer, first) => this.#connectSlots(peer, first),
      added: (peer) => this.#useSlots(peer),
      valve: (...args) => this.#gate.valve(...args),
      stateChanged: () => this.#setAttached(this.#attached),
      served: () => this.#attached,
      rescued: () => this.publisher.rescued(),
      error: this.#warn,
      failed: this.#fail,
    });
    this.media = media;
    this.publisher.rejoined(session);
    session.join(token, blueprint.transport);
  }

  leave(): Promise<void> {
    this.summarizer?.freezes.watch([], performance.now());
    this.media?.close();
    const { session } = this;
    const told = () => Promise.race([session?.greeted && sayGoodbye(session), sleep(leaveTimeoutMs)]);
    this.#leaving ??= told().then(() => {
      session?.depart();
      this.close(undefined);
    });
    return this.#leaving;
  }

  /** Stops waiting for the join. Only one that cannot commit any more is called refused. */
  giveUp(): void {
    const { session } = this;
    if (!session?.greeted) this.close(session?.obstacle);
    else this.#fail(new LanternError("gone", `the join got no answer: ${session.obstacle.message}`));
  }

  close(error: LanternError | undefined): void {
    if (this.state === "closed") return;
    [this.state, this.rejoining, this.waiting] = ["closed", false, undefined];
    this.session?.close(error ?? gone("left"));
    this.media?.close();
    this.publisher.close();
    this.viewer.close();
    this.#audioSubscriptions.close();
    this.speakers?.close();
    this.taps.close();
    this.summarizer?.close();
    this.lipSync.close();
    this.#gate.close();
    this.#listening.abort();
    this.presence.setCutOff(true);
    this.emit("state", "closed");
    this.emit("closed", this.#leaving ? undefined : error);
  }

  readonly #online = (): void => {
    this.session?.hurry();
    this.media?.suspectNetwork();
  };

  /** This browser cannot go on, and the others must not wait for it. */
  readonly #fail = (error: LanternError): void => {
    this.session?.depart();
    this.close(error);
  };

  readonly #warn = (cause: unknown): void => {
    const error = cause instanceof LanternError ? cause : new LanternError("unsupported", String(cause));
    // Work that the end of a session cut short is no news of its own.
    if (this.state !== "closed" && error.code !== "gone") this.emit("error", error);
  };

  #ended(why: LanternError, rejoin: Rejoin): void {
    const turnsBack = this.#move?.turnsBackAt(why);
    this.#move = this.session?.endedBy ?? this.#move;
    if (turnsBack || this.session?.endedBy) this.#wantedAt = performance.now();
    if (turnsBack) this.#warn(new LanternError(why.code, `the move has failed: ${why.message}`));
    // No token can make up for a pass.
    const passRefused = this.#move?.arrived === false && why.code === "unauthenticated";
    if ((rejoin === "no" && !turnsBack) || passRefused || this.#leaving) {
      this.close(why);
    } else if (rejoin === "unvouched" && this.membership && typeof this.options.token !== "function") {
      this.close(gone("lost", `${why.message}, and the SDK joins again only with a token function`));
    } else {
      this.rejoining = this.membership !== undefined;
      this.media?.close();
      this.publisher.detached();
      this.#setWaiting(undefined);
      this.#setAttached(false);
      // The ids are about to mean other people, and a joiner is told nothing of a silent room.
      if (this.hearing.forget()) this.emit("talkers", []);
      this.#talkers = undefined;
      this.#setLoudest(0);
      if (this.rejoining) this.emit("rejoining", why);
      // A listener may have left by now.
      if (this.state === "closed" || this.#leaving) return;
      this.join(true).catch((cause) => this.close(gone("lost", `cannot join again: ${cause}`)));
    }
  }

  /** Ends the call if nothing on a route would keep old epochs from this browser. */
  #accepts(route: Route | undefined): boolean {
    if (!route || isRelayed(route) || frameAccess() !== "none") return true;
    const why = "this browser can join only through a relay, and the service has none; update the browser";
    this.#fail(new LanternError("unsupported", why));
    return false;
  }

  #setWaiting(waiting: Waiting | undefined): void {
    if (waiting === this.waiting || this.state === "closed") return;
    this.waiting = waiting;
    this.emit("waiting", waiting);
  }

  #attach(session: Session, attached: Attached, epoch: bigint): void {
    if (this.#leaving || !this.#accepts(attached.route)) return;
    if (attached.roster && this.encryption.on && !attached.encryption) {
      this.#fail(
        new LanternError("invalid", "end-to-end encryption is possible only after 'lantern upgrade finish'"),
      );
      return;
    }
    const from = this.#move?.arrived === false ? this.membership?.room : undefined;
    if (this.#move) this.#move.arrived = true;
    const before = from ? undefined : this.owner;
    this.owner = { worker: attached.worker, epoch };
    this.media?.attached(epoch, attached.seamless, attached.attachment === 1);
    if (attached.roster) {
      const { room, participant, route } = attached;
      this.membership = { room, participant, grants: grantsOf() };
      this.hearing.self = participant;
      const { videoSlots: length } = this.#slots;
      this.viewer.joined(
        session,
        Array.from({ length }, (_, n) => talkerSlots + n),
      );
      // An older room gives no audio slots beyond the talkers'.
      const audioSlots = [...(route?.ssrcs.keys() ?? [])].slice(talkerSlots + length);
      this.#audioSubscriptions.joined(session, audioSlots);
      this.hearing.growth.joined(session, audioSlots.length);
      const notices = this.roster.load(attached.roster);
      this.#setGrants(attached.grants);
      // The last session's departures come first, and a request made from one of them has the old ids.
      const departures = notices.filter(([name]) => name === "left" || name === "unpublished");
      this.#announce(departures);
      this.rejoining = false;
      this.#announce(notices.slice(departures.length));
      if (from && !this.#move?.turnBack) this.emit("moved", room, from);
    }
    if (before && before.epoch !== epoch) this.emit("handoff", this.owner, attached.seamless);
    this.presence.clear();
    if (this.viewer.growth.refused || this.hearing.growth.refused) this.#resubscribe();
    this.#setAttached(true);
    this.summarizer?.attached();
  }

  #setGrants(from: WireGrants | undefined): void {
    const grants = grantsOf(from);
    if (this.membership) this.membership.grants = grants;
    this.moveTargets = from?.moderate ? from.moveTo : [];
    for (const each of [this.viewer.subscriptions, this.#audioSubscriptions]) each.allow(grants.subscribe);
    this.#resubscribe();
    if (!grants.moderate) this.presence.setGuests([]);
  }

  #resubscribe(): void {
    for (const part of [this.viewer, this.hearing]) {
      part.growth.retry();
      part.update();
    }
  }

  #tellTalkers(news: Talkers): void {
    const last = this.#talkers;
    this.#talkers = news;
    const onlyLoudest = news.loudest !== last?.loudest && news.tracks.join() === last?.tracks.join();
    if (!onlyLoudest) this.emit("talkers", this.#speakersOf(news.tracks));
    this.#setLoudest(this.roster.tracks.get(news.loudest)?.participant ?? this.loudest);
  }

  #setLoudest(id: number): void {
    if (id === this.loudest) return;
    this.loudest = id;
    this.emit("loudest", this.roster.participants.get(id));
  }

  #news({ case: kind, value }: ServerMessage["kind"]): void {
    if (kind === "talkers") {
      this.hearing.talking(value.tracks);
      this.#gate.hushed(!value.tracks.length, value.complete);
      this.#tellTalkers(value);
    } else if (kind === "paused") this.presence.setPaused("bandwidth", value.tracks);
    else if (kind === "summary") this.summarizer?.answer(value);
    else if (kind === "guests") this.presence.setGuests(value.guests);
    else if (kind === "qualities") this.#setQualities(value);
    else if (kind === "demand") this.publisher.demand(value);
    else if (kind === "playable") this.publisher.playable(value);
    else if (kind === "lossy") this.emit("lossy", messageOf(value.from, value));
    else if (kind === "waitingRoom") this.emit("waitingRoom");
  }

  #setQualities(news: Qualities): void {
    this.presence.setQualities(news);
    const tracks = [...this.roster.tracks.values()];
    const gone = tracks.filter(({ participant }) => this.presence.quality(participant, []) === "away");
    this.#gate.away(gone.map(({ id }) => id));
  }

  #connect(peer: Peer): void {
    this.taps.disconnect();
    this.#connectSlots(peer, 0);
    this.publisher.connect(peer);
  }

  #connectSlots({ receivers }: Peer, first: number): void {
    for (const [slot, receiver] of [...receivers.entries()].slice(first)) {
      this.#gate.guard(receiver, slot);
      if (receiver.track.kind === "video") this.viewer.connect(slot, receiver);
      else if (slot >= talkerSlots) this.taps.connect(slot, receiver);
    }
    this.speakers?.connect(receivers, first);
    this.#receivers = receivers;
    this.lipSync.connect(receivers, first);
  }

  #useSlots({ receivers }: Peer): void {
    const slots = (kind: string) =>
      [...receivers.keys()].filter((slot) => slot >= talkerSlots && receivers[slot]?.track.kind === kind);
    this.viewer.subscriptions.grow(slots("video"));
    this.#audioSubscriptions.grow(slots("audio"));
    this.#resubscribe();
  }

  #setAttached(attached: boolean): void {
    this.#attached = attached;
    this.presence.setCutOff(!attached);
    const down = this.state === "connecting" ? "connecting" : "reconnecting";
    const state = attached && this.media?.connected ? "connected" : down;
    if (this.state === state || this.state === "closed") return;
    this.state = state;
    this.emit("state", state);
  }

  #event(event: Event): void {
    // Somebody who left during a join was given no roster.
    if (!this.membership || this.rejoining) return;
    const self = this.membership.participant;
    if (overrules(event, (track) => this.roster.tracks.get(track)?.participant)) this.#failedOwners.tell();
    this.publisher.event(event, event.actor === self);
    const notices = this.roster.apply(event);
    for (const [name, track] of notices) {
      if (name === "unpublished" || (name === "muted" && track.muted)) this.#gate.stopped(track.id);
    }
    const { kind } = event;
    if (kind.case === "granted" && kind.value.participant === self) this.#setGrants(kind.value.grants);
    if (notices.some(([name]) => name === "unpublished" || name === "muted")) this.viewer.update();
    if (notices.some(([name]) => ["published", "unpublished", "muted"].includes(name))) this.hearing.update();
    this.#announce(notices);
    const reason = kind.case === "left" && kind.value.participant === self && reasonOf(kind.value);
    // A move's pass comes with the end of the session.
    if (reason && reason !== "moved") this.close(gone(reason));
    if (kind.case === "ended") this.close(gone("ended"));
    if (kind.case === "message") this.emit("message", messageOf(event.actor, kind.value));
  }

  #announce(notices: Notice[]): void {
    if (notices.some(([name]) => name === "published")) this.speakers?.applyVolumes();
    for (const [name, track] of notices) if (name === "unpublished") this.taps.ended(track.id);
    if (!this.roster.participants.has(this.loudest)) this.#setLoudest(0);
    if (notices.some(([name]) => name === "published" || name === "unpublished")) this.encryption.update();
    for (const [name, ...args] of notices) this.emit(name, ...(args as RoomEvents[typeof name]));
  }

  #speakersOf(tracks: number[]): number[] {
    return [...new Set(tracks.flatMap((id) => this.roster.tracks.get(id)?.participant ?? []))];
  }

  /**
   * With signalling, a route that came in the media may be older than the last that came that way.
   * But its standbys are only a hint, and a frozen gateway passes for a good one for seconds.
   */
  #posted({ epoch, kind }: ServerMessage): void {
    if (kind.case !== "route") return;
    if (this.#attached && epoch <= (this.owner?.epoch ?? 0n)) {
      this.media?.postedStandbys(kind.value);
      return;
    }
    this.session?.noteRoute(kind.value);
    this.media?.posted(epoch, kind.value);
    const { playable, demands } = kind.value;
    if (playable) this.publisher.playable(playable);
    for (const demand of demands) this.publisher.demand(demand);
  }

  #observe(observation: Observation): void {
    switch (observation.kind) {
      case "moved": {
        const receiver = this.#receivers[observation.slot];
        if (receiver) watchDecoder(receiver, () => this.#gate.stuck(observation.slot));
        break;
      }
      case "carrying":
        this.lipSync.carrying(observation.slot, observation.track);
        this.speakers?.carrying(observation.slot, observation.track);
        this.taps.carrying(observation.slot, observation);
        this.viewer.carrying(observation.slot, observation);
        break;
      case "unidentified":
        this.media?.needTrailers();
        break;
      case "keyframe":
        this.media?.requestKeyframe(observation.slot);
        break;
      case "decryption":
        this.encryption.note(observation.track, observation.decrypts);
        break;
      case "posted":
        this.#posted(fromBinary(ServerMessageSchema, new Uint8Array(observation.message)));
        break;
      case "flowing":
        this.media?.flowing();
        this.session?.hurry();
        break;
      case "stalled":
        this.session?.idle({ ms: stallMs });
        this.media?.stalled();
        break;
      case "quiet":
        if (observation.first) this.session?.probe();
        else if (!this.media?.heard) this.session?.idle({ covered: this.media?.patient });
        this.media?.checkReach(observation.first);
        break;
      case "gap": {
        const { epoch, audioMs = 0, videoMs = 0 } = observation.gap;
        this.session?.send({ case: "report", value: { epoch, gapMs: Math.max(audioMs, videoMs) } });
        this.emit("gap", observation.gap);
      }
    }
  }
}

function messageOf(
  from: number,
  { topic, data, to }: { topic: string; data: Uint8Array; to: number },
): Message {
  return { from, topic, data, private: to !== 0, ...(to !== 0 && { to }) };
}

/** Asks to leave until the room agrees, or the session is over. */
async function sayGoodbye(session: Session): Promise<void> {
  const wait = backOff();
  try {
    while (!(await session.leave().catch(wait)));
  } catch {
    // The participant is out either way.
  }
}
