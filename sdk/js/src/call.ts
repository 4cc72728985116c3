import { LanternError } from "./errors.js";
import { GateThread, type Observation } from "./gate/thread.js";
import type { Event } from "./gen/signalpb/room_pb.js";
import type { Attached } from "./gen/signalpb/signal_pb.js";
import { LipSync } from "./lipsync.js";
import { Media } from "./media.js";
import { draft, type Peer } from "./peer.js";
import { Publisher } from "./publisher.js";
import { type Notice, Roster } from "./roster.js";
import { audioSlots } from "./sdp.js";
import { Session } from "./session.js";
import { signalUrl } from "./socket.js";
import { Speakers } from "./speakers.js";
import type { ConnectOptions, Grants, LeaveReason, Owner, RoomEvents, State } from "./types.js";
import { Viewer } from "./viewer.js";

export type Emit = <Name extends keyof RoomEvents>(name: Name, ...args: RoomEvents[Name]) => void;

const maxVideoSlots = 32;

const farewells: Record<LeaveReason, string> = {
  left: "you left the room",
  removed: "you were removed from the room",
  replaced: "you joined the room from somewhere else",
  timed_out: "you were disconnected for too long",
};

/** Call wires the parts together: it passes what the session hears to whichever part it concerns. */
export class Call {
  readonly roster = new Roster();
  readonly publisher: Publisher;
  readonly viewer: Viewer;
  readonly speakers: Speakers | undefined;
  session: Session | undefined;
  media: Media | undefined;
  state: State = "connecting";
  seat: { room: string; participant: number; grants: Grants } | undefined;
  owner: Owner | undefined;
  paused: ReadonlySet<number> = new Set();
  /** The participant has asked to leave, so its departure is no error. */
  leaving = false;
  readonly #urls: string[];
  readonly #videoSlots: number;
  readonly #gate: GateThread;
  readonly #lipSync = new LipSync(this.roster.tracks);
  #attached = false;

  constructor(
    private readonly options: ConnectOptions,
    private readonly emit: Emit,
  ) {
    this.#urls = [options.url].flat().map(signalUrl);
    if (!this.#urls.length) throw new LanternError("invalid", "no gateway's address was given");
    this.#videoSlots = options.videoSlots ?? 9;
    if (!Number.isInteger(this.#videoSlots) || this.#videoSlots < 0 || this.#videoSlots > maxVideoSlots) {
      throw new LanternError(
        "invalid",
        `videoSlots must be from 0 to ${maxVideoSlots}, not ${this.#videoSlots}`,
      );
    }
    this.#gate = new GateThread(
      (observation) => this.#observe(observation),
      (error) => this.close(error),
    );
    this.publisher = new Publisher(audioSlots + this.#videoSlots, this.#warn);
    this.viewer = new Viewer(this.#videoSlots, this.roster.tracks, this.#warn);
    this.speakers = options.playAudio === false ? undefined : new Speakers(() => emit("audioBlocked"));
  }

  /** Begins a session as a new participant. The outcome comes as a `roster` or a `closed` event. */
  async join(): Promise<void> {
    const { token: source, iceTransportPolicy = "all" } = this.options;
    const [blueprint, token] = await Promise.all([
      draft(this.#videoSlots),
      typeof source === "function" ? source() : source,
    ]);
    if (this.state === "closed") return;
    const session: Session = new Session(
      { urls: this.#urls, token, transport: blueprint.transport, gate: this.#gate },
      {
        attached: (attached, epoch) => this.#attach(session, attached, epoch),
        detached: () => this.#setAttached(false),
        route: (route) => media.route(route),
        event: (event) => this.#event(event),
        talkers: (tracks) => this.emit("talkers", this.#speakersOf(tracks)),
        paused: (tracks) => this.#setPaused(tracks),
        demand: (demand) => this.publisher.demand(demand),
        ended: (error, rejoin) => (rejoin && !this.leaving ? this.#rejoin() : this.close(error)),
      },
    );
    const media = new Media(session, blueprint, iceTransportPolicy, {
      peer: (peer) => this.#connect(peer),
      stateChanged: () => this.#setAttached(this.#attached),
      rescued: () => this.publisher.forceKeyframes(),
      error: this.#warn,
    });
    [this.session, this.media] = [session, media];
    this.publisher.rejoined(session);
  }

  close(error: LanternError | undefined): void {
    if (this.state === "closed") return;
    this.state = "closed";
    this.session?.close(error ?? new LanternError("gone", farewells.left));
    this.media?.close();
    this.publisher.close();
    this.viewer.close();
    this.speakers?.close();
    this.#lipSync.close();
    this.#gate.close();
    this.emit("state", "closed");
    this.emit("closed", this.leaving ? undefined : error);
  }

  readonly #warn = (cause: unknown): void => {
    const error = cause instanceof LanternError ? cause : new LanternError("unsupported", String(cause));
    // Work that the end of a session cut short is no news of its own.
    if (this.state !== "closed" && error.code !== "gone") this.emit("error", error);
  };

  #rejoin(): void {
    this.media?.close();
    this.#setAttached(false);
    this.join().catch((cause) => this.close(new LanternError("gone", `cannot join again: ${cause}`)));
  }

  #attach(session: Session, attached: Attached, epoch: bigint): void {
    const before = this.owner;
    this.owner = { worker: attached.worker, epoch };
    this.media?.attached(epoch, attached.seamless);
    if (attached.roster) {
      const { publish = false, subscribe = false, moderate = false } = attached.grants ?? {};
      const { room, participant } = attached;
      this.seat = { room, participant, grants: { publish, subscribe, moderate } };
      this.viewer.joined(session);
      this.#announce(this.roster.load(attached.roster));
    }
    if (before && before.epoch !== epoch) this.emit("handoff", this.owner, attached.seamless);
    this.#setPaused([]);
    this.#setAttached(true);
  }

  #setPaused(tracks: number[]): void {
    if (!tracks.length && !this.paused.size) return;
    this.paused = new Set(tracks);
    this.emit("paused", this.paused);
  }

  #connect(peer: Peer): void {
    for (const [slot, receiver] of peer.receivers.entries()) this.#gate.guard(receiver, slot);
    this.speakers?.connect(peer.receivers);
    this.viewer.connect(peer.receivers.slice(audioSlots));
    this.#lipSync.connect(peer.receivers);
    this.publisher.connect(peer);
  }

  #setAttached(attached: boolean): void {
    this.#attached = attached;
    const down = this.state === "connecting" ? "connecting" : "reconnecting";
    const state = attached && this.media?.connected ? "connected" : down;
    if (this.state === state || this.state === "closed") return;
    this.state = state;
    this.emit("state", state);
  }

  #event(event: Event): void {
    const self = this.seat?.participant;
    if (event.actor !== self) this.publisher.event(event);
    const notices = this.roster.apply(event);
    if (notices.some(([name]) => name === "unpublished")) this.viewer.update();
    this.#announce(notices);
    for (const notice of notices) {
      if (notice[0] === "left" && notice[1].id === self)
        this.close(new LanternError("gone", farewells[notice[2]]));
    }
    const { kind } = event;
    if (kind.case === "ended") this.close(new LanternError("gone", "the meeting has ended"));
    if (kind.case === "message") {
      this.emit("message", { from: event.actor, topic: kind.value.topic, data: kind.value.data });
    }
  }

  #announce(notices: Notice[]): void {
    for (const [name, ...args] of notices) this.emit(name, ...(args as RoomEvents[typeof name]));
  }

  #speakersOf(tracks: number[]): number[] {
    return [...new Set(tracks.flatMap((id) => this.roster.tracks.get(id)?.participant ?? []))];
  }

  #observe(observation: Observation): void {
    switch (observation.kind) {
      case "carrying":
        this.#lipSync.carrying(observation.slot, observation.track);
        if (observation.slot >= audioSlots)
          this.viewer.carrying(observation.slot - audioSlots, observation.track);
        break;
      case "quiet":
        if (observation.first) this.session?.probe();
        else this.session?.idle();
        this.media?.checkReach();
        break;
      case "gap": {
        const { epoch, audioMs = 0, videoMs = 0 } = observation.gap;
        this.session?.send({ case: "report", value: { epoch, gapMs: Math.max(audioMs, videoMs) } });
        this.emit("gap", observation.gap);
      }
    }
  }
}
