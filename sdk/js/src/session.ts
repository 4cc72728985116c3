import type { Checks } from "./checks.js";
import { deliver, sendBeacon } from "./courier.js";
import { fromWire, gone, LanternError } from "./errors.js";
import { type Connection, type ControlGate, Gateways } from "./gateways.js";
import { Error_Code, type Event, type Transport, type Error as WireError } from "./gen/signalpb/room_pb.js";
import type { Attached, Feed, Route, ServerMessage } from "./gen/signalpb/signal_pb.js";
import * as wire from "./gen/signalpb/signal_pb.js";
import { Move } from "./move.js";
import { NewestRoute } from "./posted.js";
import { type Change, type Pending, Requests } from "./requests.js";
import type { Outgoing } from "./socket.js";
import { beatIntervalMs, idleIntervalMs, silenceMs } from "./timing.js";
import type { Waiting } from "./types.js";
import { Vigil } from "./vigil.js";

/**
 * Whether a new session should take an ended one's place. `unvouched` means that the room was lost
 * while the participant was away, so nobody but the application knows if it had been removed.
 */
export type Rejoin = "no" | "yes" | "unvouched";

export interface SessionListener {
  attached(attached: Attached, epoch: bigint): void;
  /** The gateway is lost or silent and another is being tried, or it answers after all. */
  served(served: boolean): void;
  waiting(waiting: Waiting | undefined): void;
  /** A standby could nominate the browser with no gateway, and its media connection works. */
  needsNoGateway(): boolean;
  /** The page has had a worker, and no longer reaches it. */
  dark(): boolean;
  route(route: Route): void;
  event(event: Event): void;
  /** Any other message from the room's owner. */
  news(news: ServerMessage["kind"]): void;
  ended(error: LanternError, rejoin: Rejoin): void;
}

export interface SessionConfig {
  urls: readonly string[];
  gate: ControlGate;
  /** When the application, or a move, asked for this room, if that was before the session was made. */
  wantedAt?: number;
  /** The session that this one continues, after a `REJOIN`. */
  previous?: SessionId | undefined;
  /** The store of that session. */
  store?: bigint | undefined;
  /** A token that is refused is worth replacing, even if it is new. */
  renewsToken?: boolean;
  move?: Move | undefined;
}

/** A guest's has no participant. */
export interface SessionId {
  life: bigint;
  participant: number;
}

/** Session is one participant's signalling: it joins once, and resumes on any gateway after that. */
export class Session {
  /** The session ended since a gateway turned its token down. */
  tokenRefused = false;
  /** Set if the session has ended with a move. */
  endedBy: Move | undefined;
  readonly #secret = crypto.getRandomValues(new Uint8Array(32));
  readonly #requests = new Requests((value) => this.send({ case: "request", value }));
  readonly #gateways: Gateways;
  readonly #wantedAt: number;
  #admission: { token: string; transport: Transport } | undefined;
  #joinUnanswered = false;
  #joinRepeated = false;
  #tokenAt = 0;
  /** When the first join that may yet commit was sent. */
  #askedAt: number | undefined;
  /** Any epoch of the meeting, once the session is a guest's or a participant's. */
  #life = 0n;
  #store = 0n;
  #attachment: Attached | undefined;
  #position = 0n;
  readonly #newestRoute = new NewestRoute();
  /** The last that the owner has been told of. */
  #confirmedStandby = 0n;
  /** What the gateway has said, and what the listener was told. */
  #waiting: Waiting | undefined;
  #toldWaiting: Waiting | undefined;
  readonly #vigil = new Vigil(
    () => this.#gateways.inWaitingRoom,
    () => this.#tellWaiting(),
  );
  #over: LanternError | undefined;

  constructor(
    private readonly config: SessionConfig,
    private readonly listener: SessionListener,
  ) {
    this.#wantedAt = config.wantedAt ?? performance.now();
    this.#gateways = new Gateways(config.urls, config.gate, {
      greeting: (probe) => this.#greeting(probe),
      position: () => this.#position,
      message: (message, from) => this.#receive(message, from),
      released: (refused) => {
        this.#joinRepeated = true;
        this.#joinUnanswered ||= !refused;
        if (!this.#joinUnanswered) this.#askedAt = undefined;
        this.#requests.detached();
      },
      served: (served) => listener.served(served),
      waiting: (waiting) => this.#setWaiting(waiting),
      canWait: () => !this.#requests.pending && listener.needsNoGateway(),
      dark: () => listener.dark(),
    });
  }

  /** The session starts to dial when it is made, so the token and the certificate can be got meanwhile. */
  join(token: string, transport: Transport): void {
    this.#admission = { token, transport };
    this.#tokenAt = performance.now();
    this.#gateways.start();
  }

  /** A gateway has been sent a join that it did not refuse, so the participant may be in the room. */
  get greeted(): boolean {
    return this.answered || this.#askedAt !== undefined;
  }

  /** The room has taken the join as a participant's or a guest's. */
  get answered(): boolean {
    return this.#attachment !== undefined || this.#life !== 0n;
  }

  /** Why the session has ended, if it has. */
  get over(): LanternError | undefined {
    return this.#over;
  }

  /** The id of the store that keeps the call, or 0 until a gateway has said. Another cluster's gateways then pass the client over. */
  get store(): bigint {
    return this.#store || (this.config.store ?? 0n);
  }

  /** The last that the client was told of, which the next session continues. */
  get lastSession(): SessionId | undefined {
    const own = { life: this.#life, participant: this.#attachment?.participant ?? 0 };
    return this.#attachment ? own : (this.config.previous ?? (this.#life ? own : undefined));
  }

  /** Until when the connection may be bringing a large roster over a thin link. */
  get slowUntil(): number {
    return this.#gateways.slowUntil;
  }

  /** What has kept the participant out so far. */
  get obstacle(): LanternError {
    if (!this.#admission) return new LanternError("unavailable", "the token function did not return");
    return this.#waiting ? new LanternError("unavailable", this.#waiting.message) : this.#gateways.obstacle;
  }

  request(change: Change): Pending {
    if (this.#over) return { counter: 0n, decided: Promise.reject(this.#over) };
    const pending = this.#requests.add(change);
    this.#gateways.press();
    // It is the one request that a guest can make. The answer is the end of the session.
    if (change.case === "leave" && !change.value.participant && !this.#attachment && this.#life)
      this.send({ case: "request", value: { counter: pending.counter, change: { kind: change } } });
    const overdue = setTimeout(() => this.#gateways.socket?.pingPatiently(), silenceMs);
    const answered = () => clearTimeout(overdue);
    pending.decided.then(answered, answered);
    return pending;
  }

  /** Asks to leave, and has the gateway go on asking if the connection ends first. */
  leave(): Promise<Event> {
    const { decided } = this.request({ case: "leave", value: {} });
    this.send(this.#goodbye());
    return decided;
  }

  /** Call it before `close`, if the participant may still be in the room and will not be back. */
  depart(): void {
    this.#departBy((messages) => deliver(this.config.urls, messages));
  }

  /** Like `depart`, for a page that is going away and can open no connection. */
  departByBeacon(): void {
    this.#departBy((messages) => sendBeacon(this.#gateways.lastUrl, messages));
  }

  #departBy(courier: (messages: Outgoing[]) => void): void {
    if (!this.greeted || this.#over) return;
    const greeting = this.#greeting(false);
    this.send(this.#goodbye());
    courier([
      greeting.case === "join" ? { case: "withdrawal", value: greeting.value } : greeting,
      this.#goodbye(),
    ]);
  }

  #goodbye(): Outgoing {
    return { case: "goodbye", value: { counter: this.#requests.counter } };
  }

  /** Has the next ping carry a report of the ICE checks, or with nothing withdraws one that has yet to go. */
  reportAtBeat(checks: Checks | undefined): void {
    const { socket } = this.#gateways;
    if (socket) socket.checks = checks;
  }

  send(message: Outgoing): void {
    this.#gateways.socket?.send(message);
  }

  /** Sends a message that is not worth a wait, or drops it. */
  offer(message: Outgoing): void {
    if (this.#requests.open && !this.#gateways.socket?.backlogged) this.send(message);
  }

  get roundTripMs(): number {
    return this.#gateways.socket?.roundTripMs ?? 0;
  }

  /** The least that a round trip to the gateway has taken since a time. It is infinite until a ping has shown that. */
  lagSince(at: number): number {
    const { socket } = this.#gateways;
    if (!socket || socket.pongedSince(at)) return socket?.lagMs ?? 0;
    socket.pingPatiently();
    return Number.POSITIVE_INFINITY;
  }

  /** Checks at once that the gateway still answers, and looks for another if it does not. */
  probe(): void {
    this.#gateways.press();
    this.#gateways.socket?.ping();
  }

  /** Goes on over a new connection. */
  resume(): void {
    if (!this.#over) this.#gateways.hangUp();
  }

  hurry(): void {
    if (!this.#over) this.#gateways.hurry();
  }

  /** Probes if the gateway has been unheard for a time. `covered` says that a standby would need no gateway, and that nothing plays. */
  idle({ ms = idleIntervalMs, covered = false } = {}): void {
    if (!covered) this.#gateways.press();
    this.#gateways.socket?.pingIdle(ms, covered);
  }

  /** Ends the session without a word to the room or the listener. */
  close(reason: LanternError): void {
    this.#over ??= reason;
    this.#gateways.close();
    this.#vigil.stop();
    this.#requests.abandon(reason);
  }

  #greeting(probe: boolean): Outgoing {
    const [secret, life, store] = [this.#secret, this.#life, this.store];
    if (!this.#attachment) {
      this.#askedAt ??= performance.now();
      const { previous, move } = this.config;
      const ageMs = Math.floor(performance.now() - this.#askedAt);
      return {
        case: "join",
        value: {
          ...this.#admission,
          secret,
          life,
          store,
          ageMs,
          delayMs: Math.min(Math.floor(this.#askedAt - this.#wantedAt), 2 ** 32 - 1),
          retry: this.#joinUnanswered,
          ...(previous && { previous }),
          ...(move && { pass: move.pass, turnBack: move.turnBack }),
        },
      };
    }
    const { room, participant, ticket } = this.#attachment;
    const { ssrcs, transportSequence } = this.#newestRoute;
    const position = this.#position;
    return {
      case: "resume",
      value: { room, life, participant, secret, position, ticket, store, ssrcs, transportSequence, probe },
    };
  }

  #setWaiting(from: wire.Waiting | undefined): void {
    const reason = from?.reason === wire.Waiting_Reason.QUARANTINE ? "quarantine" : "outage";
    this.#waiting = from?.reason ? { reason, message: from.message, forMs: from.forMs } : undefined;
    this.#tellWaiting();
  }

  #tellWaiting(): void {
    const waiting = this.#waiting ?? this.#vigil.waiting;
    if (waiting === this.#toldWaiting) return;
    this.#toldWaiting = waiting;
    this.listener.waiting(waiting);
  }

  #receive({ epoch, kind, pass }: ServerMessage, from: Connection): void {
    switch (kind.case) {
      case "attached":
        this.#attached(kind.value, epoch);
        break;
      case "route":
        this.#route(kind.value);
        break;
      case "feed":
        this.#feed(kind.value);
        break;
      case "refusal":
        this.#requests.refused(kind.value);
        break;
      case "closed":
        if (pass.length) this.#moved(pass);
        // An owner knows who was removed, and a client that stayed attached would have been told.
        else this.#closed(kind.value, epoch !== 0n || from.attached || from.probe);
        break;
      case "waitingRoom":
        [this.#life, this.#store] = [epoch, kind.value.store || this.#store];
        this.#vigil.start();
        this.listener.news(kind);
        break;
      default:
        this.listener.news(kind);
    }
  }

  #attached(attached: Attached, epoch: bigint): void {
    if (this.#attachment && this.#life && attached.life && attached.life !== this.#life) {
      // Its ids name other people.
      this.#end(gone("ended"), "no");
      return;
    }
    [this.#attachment, this.#confirmedStandby] = [attached, attached.confirmedStandby];
    this.#store = attached.store || this.#store;
    if (attached.roster) [this.#position, this.#life] = [attached.roster.position, attached.roster.life];
    this.#requests.attached(attached.attachment);
    this.#vigil.stop();
    this.#tellWaiting();
    this.listener.attached(attached, epoch);
    if (attached.route && !this.#over) this.#route(attached.route);
    for (const event of attached.missed) if (!this.#over) this.listener.event(event);
  }

  #route(route: Route): void {
    if (!this.noteRoute(route)) return;
    this.listener.route(route);
    // That spares the owner from sending the route in the media too.
    if (route.standby && route.standby !== this.#confirmedStandby) {
      this.#confirmedStandby = route.standby;
      this.send({ case: "confirm", value: { standby: route.standby } });
    }
  }

  /** Keeps a route for the next resume, and tells whether it is news. A probe's first may be older than what the last connection brought meanwhile. */
  noteRoute(route: Route): boolean {
    return this.#newestRoute.merge(route);
  }

  #feed({ first, last, events }: Feed): void {
    // It is of a session that the client never heard of, and a `Closed` follows.
    if (!this.#attachment) return;
    if (first > this.#position + 1n) {
      this.#gateways.hangUp();
      return;
    }
    // A probe's feed repeats what the last connection brought meanwhile.
    const fresh = events.filter(({ position }) => position > this.#position);
    if (last > this.#position) this.#position = last;
    for (const event of fresh) {
      if (this.#over) return;
      if (event.actor === this.#attachment?.participant) this.#requests.decided(event);
      this.listener.event(event);
    }
  }

  #closed(reason: WireError, vouched: boolean): void {
    const error = fromWire(reason);
    if (error.code === "unavailable" || (error.code === "full" && !this.config.move?.refusedBy(error))) {
      this.#gateways.obstacle = error;
      this.#gateways.hangUp(reason.code !== Error_Code.RESUME, error.retryAfterMs);
      return;
    }
    // The token may have expired on the way, and the next session asks for another. One that is
    // refused straight after another is bad for some other reason.
    const aged = this.#joinRepeated || performance.now() - this.#tokenAt > beatIntervalMs;
    this.tokenRefused = reason.code === Error_Code.UNAUTHENTICATED;
    if (this.tokenRefused && (aged || this.config.renewsToken)) this.#end(error, "yes");
    else this.#end(error, reason.code !== Error_Code.REJOIN ? "no" : vouched ? "yes" : "unvouched");
  }

  #moved(pass: Uint8Array): void {
    this.endedBy = new Move(pass);
    this.#end(new LanternError("gone", "you were moved"), "yes");
  }

  #end(error: LanternError, rejoin: Rejoin): void {
    this.close(error);
    this.listener.ended(error, rejoin);
  }
}
