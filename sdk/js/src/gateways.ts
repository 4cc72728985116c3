import { LanternError } from "./errors.js";
import type { Handoff, Verdict } from "./gate/gate.js";
import { Error_Code } from "./gen/signalpb/room_pb.js";
import type { ServerMessage, Waiting } from "./gen/signalpb/signal_pb.js";
import { type Outgoing, Socket } from "./socket.js";
import { Spelling } from "./spelling.js";
import {
  backoffMs,
  darkBackoffMs,
  dialTimeoutMs,
  dialWaitLimitMs,
  joinProbes,
  joinProbingMs,
  lastBackoffMs,
  pongTimeoutFactor,
  quickDials,
  settledAfterMs,
  silenceMs,
} from "./timing.js";

export interface ControlGate {
  admit(epoch: bigint, handoff: Handoff | undefined, verdict: Verdict): void;
}

export interface GatewaysListener {
  /** The first message for a new connection. */
  greeting(probe: boolean): Outgoing;
  position(): bigint;
  /** Takes a message of the current connection that the epoch gate has let through. */
  message(message: ServerMessage, from: Connection): void;
  /** The current connection is over. `refused` says that the gateway turned it down. */
  released(refused: boolean): void;
  /** There is no connection that is attached and answers, or there is one again. */
  served(served: boolean): void;
  waiting(waiting: Waiting | undefined): void;
  /** Neither a request nor media waits for a gateway. */
  canWait(): boolean;
  /** The page has had a worker, and no longer reaches it. */
  dark(): boolean;
}

export interface Connection {
  readonly index: number;
  readonly began: number;
  readonly socket: Socket;
  /** It was made for a `TryElsewhere`, beside a connection that works. */
  probe: boolean;
  attached: boolean;
  /** It has brought `WaitingRoom`, so no roster is on its way. */
  guest?: boolean;
  waiting?: Waiting;
}

// With one address a dial is cut short by the next, so the first must allow for any link.
const assumedDialMs = 1500;
// A gateway that takes connections and then says nothing must not hold `connect` for ever.
const longestRosterMs = 40_000;
const turnedDown = [Error_Code.RESUME, Error_Code.UNAVAILABLE, Error_Code.FULL];

function settled({ attached, guest = false, began }: Connection): boolean {
  return (attached || guest) && performance.now() - began > settledAfterMs;
}

/** Gateways keeps one connection that works, and gives up a slow one only when another has answered. */
export class Gateways {
  /** Why the newest attempt to attach failed. */
  obstacle = new LanternError("unavailable", "the gateway did not answer the join");
  /** The end of the timeout of the last connection that followed a silent one. */
  slowUntil = Number.NEGATIVE_INFINITY;
  /** The gateway that most recently was sent the join, or attached the session. */
  lastUrl = "";
  #current: Connection | undefined;
  /** These have yet to answer. On a slow link the first is nearest to success, so only the second gives way. */
  #candidates: Connection[] = [];
  /** Until `start`, a connection that has opened waits here for its greeting. */
  #early: { connection?: Connection } | undefined = {};
  #next = 0;
  #redial: ReturnType<typeof setTimeout> | undefined;
  /** The next dial waits only to spare the gateways. */
  #spreading = false;
  /** `probedMs` is how long the refusals after the first took, each from its own dial. */
  #run = { failures: 0, refusals: 0, unanswered: 0, probedMs: 0 };
  /**
   * Counts the connections that were left for silence since one last answered a ping after attaching,
   * or was heard after it had settled, with no pong due.
   */
  #unproven = 0;
  #lastDialMs: number | undefined;

  constructor(
    private readonly urls: readonly string[],
    private readonly gate: ControlGate,
    private readonly listener: GatewaysListener,
  ) {
    this.#dial(false);
  }

  get socket(): Socket | undefined {
    return this.#current?.socket;
  }

  /** The current connection has a guest's place in the waiting room, and answers. */
  get inWaitingRoom(): boolean {
    return !!this.#current?.guest && !this.#inNeed;
  }

  /** The greeting is ready. The first dial has not waited for that. */
  start(): void {
    const waiting = this.#early?.connection;
    this.#early = undefined;
    if (waiting && this.#candidates.includes(waiting)) this.#greet(waiting);
  }

  /** Ends the current connection, and dials another: at once, unless it was refused or told to wait. */
  hangUp(refused = false, retryAfterMs = 0, passedOn = false): void {
    this.#settle();
    if (refused && this.#run.refusals && this.#current)
      this.#run.probedMs += performance.now() - this.#current.began;
    this.#release(refused);
    const waitMs = refused || retryAfterMs ? backoffMs(++this.#run.refusals, retryAfterMs) : this.#pause();
    this.#dialAfter(passedOn ? 0 : waitMs);
    this.listener.waiting(undefined);
    this.listener.served(false);
  }

  /** The network seems to work again, so past failures are no reason to wait. */
  hurry(): void {
    this.#current?.socket.ping();
    if (!this.#inNeed || this.#run.failures + this.#run.unanswered <= 2) return;
    this.#run = { ...this.#run, failures: 0, unanswered: 0 };
    this.#dialAfter(backoffMs(1));
  }

  /** Something waits for a gateway, so a dial that was put off to spare them goes now. */
  press(): void {
    if (this.#spreading) this.#dialAfter(0);
  }

  close(): void {
    this.#release(false);
    this.#stopDialling(() => true);
  }

  get #inNeed(): boolean {
    return !this.#current || this.#current.socket.silent;
  }

  /**
   * Whether a join would still rather try another gateway than be refused. The time lost on gateways
   * that never answer does not count, since it is just then that others are full.
   */
  #probing({ began }: Connection): boolean {
    const { refusals, probedMs } = this.#run;
    return !refusals || (refusals < joinProbes && probedMs + performance.now() - began < joinProbingMs);
  }

  /** Counts a failure. Each gateway gets one try without a wait. */
  #pause(): number {
    const beyond = ++this.#run.failures - this.urls.length;
    return beyond > 0 ? backoffMs(beyond, 0, this.listener.dark() ? darkBackoffMs : lastBackoffMs) : 0;
  }

  #settle(): void {
    if (this.#current && settled(this.#current))
      this.#run = { failures: 0, refusals: 0, unanswered: 0, probedMs: 0 };
  }

  #dialAfter(ms: number): void {
    this.#spreading = false;
    clearTimeout(this.#redial);
    this.#redial = setTimeout(() => this.#dial(false), ms);
  }

  #stopDialling(unwanted: (candidate: Connection) => boolean): void {
    this.#spreading = false;
    clearTimeout(this.#redial);
    this.#abandon(unwanted);
  }

  #abandon(unwanted: (candidate: Connection, place: number) => boolean): void {
    const dropped = this.#candidates.filter(unwanted);
    this.#candidates = this.#candidates.filter((each) => !dropped.includes(each));
    for (const { socket } of dropped) socket.close();
  }

  #dial(probe: boolean): void {
    const { length } = this.urls;
    const avoided = probe ? this.#current : this.#candidates[0];
    const index = (this.#next + Number(this.#next === avoided?.index)) % length;
    this.#next = (index + 1) % length;
    // A browser holds a handshake back until the last one to that server is over (RFC 6455, section 4.1).
    this.#abandon((each, place) => place > 0 || each.index === index);
    if (!probe) {
      const lastDialMs = this.#lastDialMs ?? (length > 1 ? 0 : assumedDialMs);
      const patient = this.#current
        ? !this.#current.socket.hurried
        : this.#run.failures > 0 && this.listener.canWait();
      this.#run.unanswered = Math.max(this.#run.unanswered + 1, patient ? quickDials : 0);
      this.#dialAfter(dialWaitLimitMs(this.#run.unanswered, lastDialMs));
    }
    const url = this.urls[index] ?? "";
    const spelling = Spelling.of(url);
    const address = spelling.next();
    const socket = new Socket(address, {
      opened: () => {
        spelling.opened(address);
        this.#opened(connection);
      },
      position: () => this.listener.position(),
      message: (message) => this.#admit(connection, message),
      pong: () => {
        if (connection.attached || connection.guest) [this.#unproven, socket.timeoutFactor] = [0, 1];
      },
      silent: (silent) => connection === this.#current && this.#silent(connection, silent),
      lost: (why) => {
        spelling.failed(address);
        // The gate may still hold this connection's last messages.
        this.gate.admit(0n, undefined, () => this.#lost(connection, `${why} at ${url}`));
      },
    });
    const connection: Connection = { index, began: performance.now(), socket, probe, attached: false };
    this.#candidates.push(connection);
  }

  #opened(connection: Connection): void {
    this.#lastDialMs = performance.now() - connection.began;
    if (this.#early) {
      this.#early.connection = connection;
      this.#stopDialling((each) => each !== connection);
    } else {
      this.#greet(connection);
    }
  }

  #greet(connection: Connection): void {
    if (this.#inNeed) {
      connection.probe = false;
      this.#adopt(connection);
    }
    const greeting = this.listener.greeting(connection.probe);
    if (greeting.case === "join") {
      greeting.value.probe = this.#probing(connection);
      this.lastUrl = this.urls[connection.index] ?? "";
    }
    connection.socket.send(greeting);
  }

  #adopt(connection: Connection): void {
    if (this.#current?.socket.silent) {
      const waitMs = silenceMs * pongTimeoutFactor(++this.#unproven);
      if (waitMs < longestRosterMs) this.slowUntil = performance.now() + waitMs;
    }
    connection.socket.timeoutFactor = pongTimeoutFactor(this.#unproven);
    this.#release(false);
    this.#candidates = this.#candidates.filter((each) => each !== connection);
    this.#stopDialling(() => true);
    [this.#current, this.#next] = [connection, (connection.index + 1) % this.urls.length];
    connection.socket.keep();
    this.listener.waiting(connection.waiting);
  }

  #release(refused: boolean): void {
    if (!this.#current) return;
    this.#current.socket.close();
    this.#current = undefined;
    this.listener.released(refused);
  }

  #silent(connection: Connection, silent: boolean): void {
    if (silent) {
      this.#settle();
      this.#next = (connection.index + 1) % this.urls.length;
      this.#dialAfter(this.#pause());
    } else {
      this.#stopDialling(({ probe }) => !probe);
    }
    this.listener.served(connection.attached && !silent);
  }

  #lost(connection: Connection, why: string): void {
    const dialled = this.#candidates.includes(connection);
    this.#abandon((each) => each === connection);
    if (dialled ? connection.probe : connection !== this.#current) return;
    this.obstacle = new LanternError("unavailable", why);
    if (dialled) {
      // A refusal is an answer. A dial that timed out still makes the next ones rarer.
      const timedOut = performance.now() - connection.began >= dialTimeoutMs;
      if (!timedOut) this.#run.unanswered = Math.max(this.#run.unanswered - 1, 0);
      this.#dialAfter(this.#pause());
    } else {
      this.hangUp();
      this.#spread(connection.socket.redialSpreadMs);
    }
  }

  /** A crash tells all of a gateway's clients at once. If they dialled together, they would jam the gateways that are left. */
  #spread(withinMs: number): void {
    if (!withinMs || this.#run.failures > this.urls.length || !this.listener.canWait()) return;
    this.#dialAfter(Math.random() * withinMs);
    this.#spreading = true;
  }

  #admit(connection: Connection, message: ServerMessage): void {
    const { epoch, kind } = message;
    // A feed with no events tells the application nothing, so a stale one may still count.
    const harmless = kind.case === "feed" && !kind.value.events.length;
    const handoff = kind.case !== "attached" ? undefined : kind.value.seamless ? "drain" : "crash";
    this.gate.admit(epoch, handoff, (passed) => {
      if (kind.case === "waiting") connection.waiting = kind.value;
      else if (kind.case !== "tryElsewhere" && this.#candidates.includes(connection)) {
        if (passed && !(kind.case === "closed" && turnedDown.includes(kind.value.code)))
          this.#adopt(connection);
        else this.#abandon((each) => each === connection);
      }
      // What came on a connection that has been given up comes again after the resume.
      if (connection !== this.#current) return;
      if (passed || harmless) this.#receive(connection, message);
      else if (kind.case === "attached" || kind.case === "feed") this.hangUp();
    });
  }

  #receive(connection: Connection, message: ServerMessage): void {
    const { kind } = message;
    if (settled(connection) && !connection.socket.pinged)
      [this.#unproven, connection.socket.timeoutFactor] = [0, 1];
    if (kind.case === "waiting") this.listener.waiting(kind.value);
    else if (kind.case === "tryElsewhere") this.#tryElsewhere();
    else {
      connection.attached ||= kind.case === "attached";
      if (kind.case === "attached") this.lastUrl = this.urls[connection.index] ?? "";
      connection.guest ||= kind.case === "waitingRoom";
      this.listener.message(message, connection);
    }
  }

  /** Makes one attempt at another gateway. The gateway paces these. */
  #tryElsewhere(): void {
    if (this.listener.greeting(true).case === "join") {
      // That is as good as a refusal for this connection's join, which reached no worker.
      this.obstacle = new LanternError("unavailable", "the gateway cannot reach the store");
      this.hangUp(true, 0, this.#run.refusals < joinProbes);
      return;
    }
    const age = performance.now() - (this.#candidates.at(-1)?.began ?? Number.NEGATIVE_INFINITY);
    if (age >= dialWaitLimitMs(1, this.#lastDialMs ?? 0)) this.#dial(true);
  }
}
