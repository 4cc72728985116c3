import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import type { Checks } from "./checks.js";
import { LanternError } from "./errors.js";
import { ClientMessageSchema, type ServerMessage, ServerMessageSchema } from "./gen/signalpb/signal_pb.js";
import { beatIntervalMs, dialTimeoutMs, idleIntervalMs, keepAliveMs, silenceMs } from "./timing.js";

export type Outgoing = NonNullable<MessageInitShape<typeof ClientMessageSchema>["kind"]>;

export interface SocketListener {
  opened(): void;
  /** How far the feed has been read, which each message says. */
  position(): bigint;
  message(message: ServerMessage): void;
  pong(): void;
  /** A pong is overdue, or the gateway has been heard again. */
  silent(silent: boolean): void;
  /** The connection has closed, or never opened. */
  lost(why: string): void;
}

// A busy page may have a pong queued behind the timer that waits for it, so a second timer decides.
const queuedPongMs = 20;
// A page counts even what it sent a moment ago as buffered.
const backlogBytes = 8192;

// Safari has had `URL.canParse` only since version 17.
function parse(address: string): URL | undefined {
  try {
    return new URL(address.replace(/^http/i, "ws"));
  } catch {
    return undefined;
  }
}

/** Completes a gateway's address, given with or without its path, as http(s) or ws(s). */
export function signalUrl(address: string): string {
  const url = parse(address);
  if (!url || !/^wss?:$/.test(url.protocol)) {
    throw new LanternError(
      "invalid",
      `"${address}" is not a gateway's address, such as wss://meet.example.com`,
    );
  }
  if (!url.pathname.endsWith("/v1/signal")) url.pathname = `${url.pathname.replace(/\/$/, "")}/v1/signal`;
  url.hash = "";
  return url.href;
}

/** Socket is one connection to one gateway, with the pings that show whether it is alive. */
export class Socket {
  silent = false;
  /** Stretches the wait for a pong. */
  timeoutFactor = 1;
  /** The next ping carries these, and goes out no later than a beat after the last. */
  checks: Checks | undefined;
  /** The gateway's last word on how its clients should dial if it is lost. */
  redialSpreadMs = 0;
  #socket: WebSocket | undefined;
  #expiry = setTimeout(() => this.#lose("no gateway answers"), dialTimeoutMs);
  #pinger: ReturnType<typeof setTimeout> | undefined;
  #pongDue: ReturnType<typeof setTimeout> | undefined;
  #askedAt = performance.now();
  #heardAt = this.#askedAt;
  #spokeAt = this.#askedAt;
  #roundTrip = 0;
  #lastTrip = 0;
  /** When the last ping that was answered was sent. */
  #pongedAt = Number.NEGATIVE_INFINITY;
  /** What the pong that is due may take. */
  #timeoutMs = silenceMs;
  /** The last pong, or else the dial, was late. */
  #slow = false;

  /** The last ping's, or else a guess from the dial. */
  get roundTripMs(): number {
    return this.#lastTrip || this.#roundTrip;
  }

  constructor(
    url: string,
    private readonly listener: SocketListener,
  ) {
    try {
      this.#socket = new WebSocket(url);
    } catch (cause) {
      // A secure page may not open ws://, for one.
      clearTimeout(this.#expiry);
      this.#expiry = setTimeout(() => this.#lose(`the browser refuses the gateway (${cause})`));
      return;
    }
    this.#socket.binaryType = "arraybuffer";
    let opened = false;
    this.#socket.onclose = () => this.#lose(opened ? "the gateway hung up" : "no gateway answers");
    this.#socket.onopen = () => {
      opened = true;
      // A dial takes two round trips or more.
      this.#roundTrip = (performance.now() - this.#askedAt) / 2;
      this.#slow = this.#roundTrip > silenceMs;
      listener.opened();
    };
    this.#socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) =>
      this.#receive(fromBinary(ServerMessageSchema, new Uint8Array(data)));
  }

  /** Lets the connection outlive the time that a dial is given. */
  keep(): void {
    clearTimeout(this.#expiry);
    this.#heardAt = this.#spokeAt = performance.now();
    this.#beat();
  }

  /** Drops the message if the connection is not open. */
  send(kind: Outgoing): void {
    if (this.#socket?.readyState !== WebSocket.OPEN) return;
    this.#spokeAt = performance.now();
    const message = create(ClientMessageSchema, { kind, position: this.listener.position() });
    this.#socket.send(toBinary(ClientMessageSchema, message));
  }

  /** Earlier messages have yet to leave. */
  get backlogged(): boolean {
    return (this.#socket?.bufferedAmount ?? 0) > backlogBytes;
  }

  /** A pong is due. */
  get pinged(): boolean {
    return this.#pongDue !== undefined;
  }

  /** How long the last pong took, or the one that is due if that is longer. */
  get lagMs(): number {
    return Math.max(this.#lastTrip, this.pinged ? performance.now() - this.#askedAt : 0);
  }

  /** The last ping was for a client that may be missing a handoff, or has yet to be served. */
  get hurried(): boolean {
    return this.#timeoutMs <= silenceMs;
  }

  /** Tells whether a ping that left at a time, or later, has been answered. */
  pongedSince(at: number): boolean {
    return this.#pongedAt >= at;
  }

  ping(timeoutMs = silenceMs): void {
    if (this.#pongDue === undefined) this.#ask(timeoutMs);
    else if (timeoutMs < this.#timeoutMs) {
      this.#timeoutMs = timeoutMs;
      if (!this.silent) this.#awaitPong();
    }
  }

  /** For when no media waits. Leaving a jam would throw away what is on its way, and add to the jam. */
  pingPatiently(): void {
    this.ping(this.#slow ? beatIntervalMs : idleIntervalMs);
  }

  /** For while the worker is unheard: nothing else would show that news of a handoff cannot get through. */
  pingIdle(unheardMs: number, patiently: boolean): void {
    if (performance.now() - this.#heardAt < unheardMs) return;
    if (patiently) this.pingPatiently();
    else this.ping();
  }

  /** Ends the connection. The listener hears no more. */
  close(): void {
    clearTimeout(this.#pinger);
    clearTimeout(this.#expiry);
    clearTimeout(this.#pongDue);
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
    this.#socket = undefined;
  }

  /** The gateway closes a connection that says nothing, so routine pings go out even while a pong is due. */
  #beat(): void {
    // Only a pong shows that a jam is over.
    const wantsPong = this.checks || (this.#slow && this.#pongDue === undefined);
    const since = wantsPong ? Math.min(this.#heardAt, this.#askedAt) : this.#heardAt;
    const wait = Math.min(since + beatIntervalMs, this.#spokeAt + keepAliveMs) - performance.now();
    if (wait <= 0) this.#ask(beatIntervalMs);
    this.#pinger = setTimeout(() => this.#beat(), wait > 0 ? Math.ceil(wait) : beatIntervalMs);
  }

  #ask(timeoutMs: number): void {
    if (!this.#socket) return;
    this.send({ case: "ping", value: { checks: this.checks } });
    this.checks = undefined;
    if (this.#pongDue !== undefined) return;
    [this.#askedAt, this.#timeoutMs] = [performance.now(), timeoutMs];
    this.#awaitPong();
  }

  #awaitPong(): void {
    const overdue = () => {
      this.#pongDue = setTimeout(() => this.#setSilent(true), queuedPongMs);
    };
    const timeoutMs = Math.max(silenceMs * this.timeoutFactor, this.#timeoutMs);
    clearTimeout(this.#pongDue);
    this.#pongDue = setTimeout(overdue, timeoutMs + 2 * this.#roundTrip);
  }

  #receive(message: ServerMessage): void {
    this.#heardAt = performance.now();
    const { kind } = message;
    const pong = kind.case === "pong";
    if (kind.case === "pong" || kind.case === "attached")
      this.redialSpreadMs = Math.min(kind.value.redialSpreadMs, beatIntervalMs);
    if (this.#pongDue !== undefined && pong) {
      clearTimeout(this.#pongDue);
      this.#pongDue = undefined;
      [this.#lastTrip, this.#pongedAt] = [performance.now() - this.#askedAt, this.#askedAt];
      this.#slow = this.#lastTrip > silenceMs;
      // A slow answer lengthens the next wait, so a busy gateway is not sent more dials.
      this.#roundTrip += (Math.min(this.#lastTrip, beatIntervalMs) - this.#roundTrip) / 4;
      // A prompt one shows that to be over.
      this.#roundTrip = Math.min(this.#roundTrip, 2 * this.#lastTrip);
    } else if (this.#pongDue !== undefined) {
      // The pong may be queued behind a backlog.
      this.#awaitPong();
    }
    this.#setSilent(false);
    if (pong) this.listener.pong();
    else if (this.#socket) this.listener.message(message);
  }

  #setSilent(silent: boolean): void {
    if (silent === this.silent) return;
    this.silent = silent;
    this.listener.silent(silent);
  }

  #lose(why: string): void {
    this.close();
    this.listener.lost(why);
  }
}
