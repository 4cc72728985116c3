import { fromWire, LanternError } from "./errors.js";
import type { Verdict } from "./gate/gate.js";
import { Error_Code, type Event, type Transport, type Error as WireError } from "./gen/signalpb/room_pb.js";
import type { Attached, Demand, Feed, Route, ServerMessage } from "./gen/signalpb/signal_pb.js";
import { type Change, type Pending, Requests } from "./requests.js";
import { type Outgoing, Socket } from "./socket.js";

export interface SessionListener {
  attached(attached: Attached, epoch: bigint): void;
  /** The gateway is lost, and another is being tried. */
  detached(): void;
  route(route: Route): void;
  event(event: Event): void;
  talkers(tracks: number[]): void;
  paused(tracks: number[]): void;
  demand(demand: Demand): void;
  /** The session is over. With `rejoin`, a new one should take its place. */
  ended(error: LanternError, rejoin: boolean): void;
}

export interface SessionConfig {
  urls: readonly string[];
  token: string;
  transport: Transport;
  gate: { admit(epoch: bigint, abrupt: boolean, verdict: Verdict): void };
}

// A roster of 3,000 can hold a pong up for seconds, so patience doubles with each round of failures.
const maxDoublings = 4;

/** Session is one participant's signalling: it joins once, and resumes on any gateway after that. */
export class Session {
  /** Why the newest attempt to attach failed. */
  obstacle = new LanternError("unavailable", "the gateway did not answer the join");
  readonly #secret = crypto.getRandomValues(new Uint8Array(32));
  readonly #requests = new Requests((value) => this.send({ case: "request", value }));
  #socket: Socket | undefined;
  #redial: ReturnType<typeof setTimeout> | undefined;
  #gateway = 0;
  #failures = 0;
  #joinUnanswered = false;
  #seat: Attached | undefined;
  #position = 0n;
  #newestRoute: Route | undefined;
  #over: LanternError | undefined;

  constructor(
    private readonly config: SessionConfig,
    private readonly listener: SessionListener,
  ) {
    this.#dial();
  }

  request(change: Change): Pending {
    return this.#over ? { counter: 0n, decided: Promise.reject(this.#over) } : this.#requests.add(change);
  }

  send(message: Outgoing): void {
    this.#socket?.send(message);
  }

  /** Checks at once that the gateway still answers, and moves to another if it does not. */
  probe(): void {
    this.#socket?.ping();
  }

  /** Probes about once a second, for as long as it keeps being called. */
  idle(): void {
    this.#socket?.pingIdle();
  }

  /** Ends the session without a word to the room or the listener. */
  close(reason: LanternError): void {
    this.#over ??= reason;
    this.#hangUp();
    this.#requests.abandon(reason);
  }

  #dial(): void {
    const { urls } = this.config;
    const url = urls[this.#gateway++ % urls.length] ?? "";
    let joining = false;
    // The gate may hold a message for a moment. What it lets through counts only if the
    // connection is still the current one, since a Resume has it all sent again.
    const inTurn = (epoch: bigint, abrupt: boolean, act: Verdict) =>
      this.config.gate.admit(epoch, abrupt, (passed) => this.#socket === socket && act(passed));
    const patience = 2 ** Math.min(Math.floor(this.#failures / urls.length), maxDoublings);
    const socket: Socket = new Socket(url, patience, {
      opened: () => {
        joining = !this.#seat;
        socket.send(this.#greeting());
      },
      message: (message) => {
        const { epoch, kind } = message;
        // A feed with no events tells the application nothing, so a stale one may still count.
        const harmless = kind.case === "feed" && !kind.value.events.length;
        inTurn(epoch, kind.case === "attached" && !kind.value.seamless, (passed) => {
          if (passed || harmless) this.#receive(message);
        });
      },
      lost: () =>
        inTurn(0n, false, () => {
          this.#joinUnanswered ||= joining;
          this.obstacle = new LanternError("unavailable", `no gateway answers at ${url}`);
          this.#retry(0);
        }),
    });
    this.#socket = socket;
  }

  #greeting(): Outgoing {
    const secret = this.#secret;
    if (!this.#seat) {
      const { token, transport } = this.config;
      return { case: "join", value: { token, secret, transport, retry: this.#joinUnanswered } };
    }
    const { room, participant, ticket } = this.#seat;
    const { ssrcs, transportSequence } = this.#newestRoute ?? {};
    const position = this.#position;
    return {
      case: "resume",
      value: { room, participant, secret, position, ticket, ssrcs, transportSequence },
    };
  }

  #hangUp(): void {
    clearTimeout(this.#redial);
    this.#socket?.close();
    this.#socket = undefined;
    this.#requests.detached();
  }

  /** Tries each gateway in turn with no delay, and slows down once all have failed. */
  #retry(atLeastMs: number): void {
    this.#hangUp();
    const rounds = Math.floor(this.#failures++ / this.config.urls.length);
    const delay = Math.max(atLeastMs, rounds && Math.min(2000, 50 * 2 ** rounds));
    this.#redial = setTimeout(() => this.#dial(), delay * (1 + Math.random() / 2));
    this.listener.detached();
  }

  #receive({ epoch, kind }: ServerMessage): void {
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
      case "talkers":
        this.listener.talkers(kind.value.tracks);
        break;
      case "paused":
        this.listener.paused(kind.value.tracks);
        break;
      case "demand":
        this.listener.demand(kind.value);
        break;
      case "closed":
        this.#closed(kind.value);
        break;
    }
  }

  #attached(attached: Attached, epoch: bigint): void {
    this.#seat = attached;
    this.#failures = 0;
    if (attached.roster) this.#position = attached.roster.position;
    this.#requests.attached(attached.attachment);
    this.listener.attached(attached, epoch);
    if (attached.route && !this.#over) this.#route(attached.route);
  }

  #route(route: Route): void {
    this.#newestRoute = route;
    this.listener.route(route);
  }

  #feed({ first, last, events }: Feed): void {
    // The gate dropped an old owner's last feed. A resume fetches it from the new one.
    if (first !== this.#position + 1n) {
      this.#retry(0);
      return;
    }
    this.#position = last;
    for (const event of events) {
      if (this.#over) return;
      if (event.actor === this.#seat?.participant) this.#requests.decided(event);
      this.listener.event(event);
    }
  }

  #closed(reason: WireError): void {
    const error = fromWire(reason);
    if (error.code === "unavailable" || error.code === "full") {
      this.obstacle = error;
      this.#retry(reason.retryAfterMs);
      return;
    }
    this.close(error);
    this.listener.ended(error, reason.code === Error_Code.REJOIN);
  }
}
