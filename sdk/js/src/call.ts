import { check, checkChoice, checkOptions, checkRange } from "./arguments.js";
import { watchDecoder } from "./decoding.js";
import { backOff, gone, LanternError } from "./errors.js";
import { GateThread, type Observation } from "./gate/thread.js";
import type { Event, Grants as WireGrants } from "./gen/signalpb/room_pb.js";
import type { Attached, Qualities, ServerMessage } from "./gen/signalpb/signal_pb.js";
import { Hearing, slotsForTalkers, spareAudioSlots } from "./hearing.js";
import { LipSync, mostBufferMs } from "./lipsync.js";
import { Media } from "./media.js";
import { draft, type Peer } from "./peer.js";
import { Presence } from "./presence.js";
import { Publisher } from "./publisher.js";
import { grantsOf, type Notice, Roster, reasonOf } from "./roster.js";
import { type SlotCounts, talkerSlots } from "./sdp.js";
import { type Rejoin, Session } from "./session.js";
import { signalUrl } from "./socket.js";
import { Speakers } from "./speakers.js";
import { Subscriptions } from "./subscriptions.js";
import { sleep, stallMs } from "./timing.js";
import { persistentToken } from "./token.js";
import type { ConnectOptions, Grants, Message, Owner, RoomEvents, State, Waiting } from "./types.js";
import { Viewer } from "./viewer.js";

export type Emit = <Name extends keyof RoomEvents>(name: Name, ...args: RoomEvents[Name]) => void;

const maxVideoSlots = 32;
const maxTalkers = 16;
const leaveTimeoutMs = 1000;

/** Call wires the parts together: it passes what the session hears to whichever part it concerns. */
export class Call {
  readonly roster = new Roster();
  readonly publisher: Publisher;
  readonly viewer: Viewer;
  readonly hearing: Hearing;
  readonly presence: Presence;
  readonly speakers: Speakers | undefined;
  session: Session | undefined;
  media: Media | undefined;
  state: State = "connecting";
  membership: { room: string; participant: number; grants: Grants } | undefined;
  owner: Owner | undefined;
  waiting: Waiting | undefined;
  /** Set from the end of one session until the application has been told the next one's roster. */
  rejoining = false;
  /** Set once the participant has asked to leave, so that its departure is no error. */
  #leaving: Promise<void> | undefined;
  readonly #urls: string[];
  readonly #slots: SlotCounts;
  readonly #audioSubscriptions: Subscriptions;
  readonly #gate: GateThread;
  readonly lipSync: LipSync;
  #receivers: readonly RTCRtpReceiver[] = [];
  #attached = false;

  constructor(
    private readonly options: ConnectOptions,
    private readonly emit: Emit,
  ) {
    checkOptions(options);
    this.#urls = [options.url].flat().map(signalUrl);
    if (!this.#urls.length) throw new LanternError("invalid", "no gateway's address was given");
    const { token, videoSlots = 9, talkers = talkerSlots, playAudio = true, bufferMs = 0 } = options;
    check(["string", "function"].includes(typeof token), "token", "a string or a function", token);
    checkRange("videoSlots", videoSlots, 0, maxVideoSlots);
    checkRange("talkers", talkers, talkerSlots, maxTalkers);
    checkChoice("playAudio", playAudio, [true, false]);
    checkChoice("iceTransportPolicy", options.iceTransportPolicy, ["all", "relay"]);
    checkRange("bufferMs", bufferMs, 0, mostBufferMs);
    this.lipSync = new LipSync(this.roster.tracks, bufferMs);
    const audioSlots = playAudio ? slotsForTalkers(talkers) + spareAudioSlots : 0;
    this.#slots = { videoSlots, audioSlots };
    this.#gate = new GateThread((observation) => this.#observe(observation), this.#fail);
    this.publisher = new Publisher(talkerSlots + videoSlots + audioSlots, this.#warn);
    this.viewer = new Viewer(videoSlots, this.roster.tracks, this.#gate, this.#warn, (tracks) =>
      this.presence.setPaused("slots", tracks),
    );
    this.#audioSubscriptions = new Subscriptions(videoSlots, this.roster.tracks, this.#warn);
    this.hearing = new Hearing(this.roster, talkers, this.#audioSubscriptions);
    this.presence = new Presence(emit);
    const sounding = Array.from(
      { length: talkerSlots + audioSlots },
      (_, n) => n + (n < talkerSlots ? 0 : videoSlots),
    );
    this.speakers = playAudio ? new Speakers(this.roster, sounding, () => emit("audioBlocked")) : undefined;
    addEventListener("online", this.#online);
    addEventListener("pagehide", this.#pageHidden);
  }

  /** Begins a session as a new participant. The outcome comes as a `roster` or a `closed` event. */
  async join(again = false): Promise<void> {
    const { token: source, iceTransportPolicy = "all" } = this.options;
    const session: Session = new Session(
      {
        urls: this.#urls,
        gate: this.#gate,
        previous: this.session?.lastStay,
        store: this.session?.store,
        renewsToken: typeof source === "function" && !this.session?.tokenRefused,
      },
      {
        attached: (attached, epoch) => this.#attach(session, attached, epoch),
        served: (served) => this.#setAttached(served),
        waiting: (waiting) => this.#setWaiting(waiting),
        route: (route) => media.route(route),
        event: (event) => this.#event(event),
        news: (news) => this.#news(news),
        ended: (error, rejoin) => this.#ended(error, rejoin),
      },
    );
    this.session = session;
    const [blueprint, token] = await Promise.all([
      draft(this.#slots),
      typeof source !== "function" ? source : again ? persistentToken(source, () => !session.over) : source(),
    ]);
    if (this.state === "closed") return;
    check(typeof token === "string", "what the token function returns", "a string", token);
    const media = new Media(session, blueprint, iceTransportPolicy, {
      peer: (peer) => this.#connect(peer),
      valve: (...args) => this.#gate.valve(...args),
      stateChanged: () => this.#setAttached(this.#attached),
      served: () => this.#attached,
      rescued: () => {
        this.publisher.rescued();
        this.#gate.rescued();
      },
      error: this.#warn,
      failed: this.#fail,
    });
    this.media = media;
    this.publisher.rejoined(session);
    session.join(token, blueprint.transport);
  }

  leave(): Promise<void> {
    this.media?.close();
    const { session } = this;
    const told = () => Promise.race([session?.greeted && sayGoodbye(session), sleep(leaveTimeoutMs)]);
    this.#leaving ??= told().then(() => {
      session?.depart();
      this.close(undefined);
    });
    return this.#leaving;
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
    this.lipSync.close();
    this.#gate.close();
    removeEventListener("online", this.#online);
    removeEventListener("pagehide", this.#pageHidden);
    this.presence.setCutOff(true);
    this.emit("state", "closed");
    this.emit("closed", this.#leaving ? undefined : error);
  }

  readonly #online = (): void => {
    this.session?.hurry();
    this.media?.suspectNetwork();
  };

  readonly #pageHidden = (): void => {
    if (this.session) this.leave();
    this.session?.departByBeacon();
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
    if (rejoin === "no" || this.#leaving) {
      this.close(why.code === "gone" ? gone("lost", why.message) : why);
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
      if (this.rejoining) this.emit("rejoining", why);
      // A listener may have left by now.
      if (this.state === "closed" || this.#leaving) return;
      this.join(true).catch((cause) => this.close(gone("lost", `cannot join again: ${cause}`)));
    }
  }

  #setWaiting(waiting: Waiting | undefined): void {
    if (waiting === this.waiting || this.state === "closed") return;
    this.waiting = waiting;
    this.emit("waiting", waiting);
  }

  #attach(session: Session, attached: Attached, epoch: bigint): void {
    if (this.#leaving) return;
    const before = this.owner;
    this.owner = { worker: attached.worker, epoch };
    this.media?.attached(epoch, attached.seamless, attached.attachment === 1);
    if (attached.roster) {
      const { room, participant, route } = attached;
      this.membership = { room, participant, grants: grantsOf() };
      this.hearing.self = participant;
      this.viewer.joined(session);
      // An older room gives no audio slots beyond the talkers'.
      this.#audioSubscriptions.joined(
        session,
        Math.max((route?.ssrcs.length ?? 0) - talkerSlots - this.#slots.videoSlots, 0),
      );
      const notices = this.roster.load(attached.roster);
      this.#setGrants(attached.grants);
      // The last stay's departures come first, and a request made from one of them has the old ids.
      const departures = notices.filter(([name]) => name === "left" || name === "unpublished");
      this.#announce(departures);
      this.rejoining = false;
      this.#announce(notices.slice(departures.length));
    }
    if (before && before.epoch !== epoch) this.emit("handoff", this.owner, attached.seamless);
    this.presence.clear();
    this.#setAttached(true);
  }

  #setGrants(from: WireGrants | undefined): void {
    const grants = grantsOf(from);
    if (this.membership) this.membership.grants = grants;
    for (const each of [this.viewer.subscriptions, this.#audioSubscriptions]) each.allow(grants.subscribe);
    this.viewer.update();
    this.hearing.update();
    if (!grants.moderate) this.presence.setGuests([]);
  }

  #news({ case: kind, value }: ServerMessage["kind"]): void {
    if (kind === "talkers") {
      this.hearing.talking(value.tracks);
      this.#gate.hushed(!value.tracks.length, value.complete);
      this.emit("talkers", this.#speakersOf(value.tracks));
    } else if (kind === "paused") this.presence.setPaused("bandwidth", value.tracks);
    else if (kind === "guests") this.presence.setGuests(value.guests);
    else if (kind === "qualities") this.#setQualities(value);
    else if (kind === "demand") this.publisher.demand(value);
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
    for (const [slot, receiver] of peer.receivers.entries()) this.#gate.guard(receiver, slot);
    this.speakers?.connect(peer.receivers);
    this.viewer.connect(peer.receivers.slice(talkerSlots, talkerSlots + this.#slots.videoSlots));
    this.#receivers = peer.receivers;
    this.lipSync.connect(peer.receivers);
    this.publisher.connect(peer);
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
    if (kind.case === "left" && kind.value.participant === self) this.close(gone(reasonOf(kind.value)));
    if (kind.case === "ended") this.close(gone("ended"));
    if (kind.case === "message") this.emit("message", messageOf(event.actor, kind.value));
  }

  #announce(notices: Notice[]): void {
    if (notices.some(([name]) => name === "published")) this.speakers?.applyVolumes();
    for (const [name, ...args] of notices) this.emit(name, ...(args as RoomEvents[typeof name]));
  }

  #speakersOf(tracks: number[]): number[] {
    return [...new Set(tracks.flatMap((id) => this.roster.tracks.get(id)?.participant ?? []))];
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
        this.viewer.carrying(observation.slot - talkerSlots, observation);
        break;
      case "unidentified":
        this.media?.needTrailers();
        break;
      case "flowing":
        this.media?.flowing();
        this.session?.hurry();
        break;
      case "stalled":
        this.session?.idle(stallMs);
        break;
      case "quiet":
        if (observation.first) this.session?.probe();
        else if (!this.media?.heard) this.session?.idle();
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
