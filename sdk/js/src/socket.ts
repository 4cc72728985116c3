import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { LanternError } from "./errors.js";
import { ClientMessageSchema, type ServerMessage, ServerMessageSchema } from "./gen/signalpb/signal_pb.js";

export type Outgoing = NonNullable<MessageInitShape<typeof ClientMessageSchema>["kind"]>;

export interface SocketListener {
  opened(): void;
  message(message: ServerMessage): void;
  /** The gateway closed the connection, or stopped answering. */
  lost(): void;
}

const openTimeoutMs = 3000;
const pingIntervalMs = 5000;
const idlePingIntervalMs = 1000;
const pongGraceMs = 300;

/** Completes a gateway's address, given with or without its path, as http(s) or ws(s). */
export function signalUrl(address: string): string {
  const url = URL.canParse(address) ? new URL(address.replace(/^http/i, "ws")) : undefined;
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
  readonly #socket: WebSocket;
  #pinger: ReturnType<typeof setInterval> | undefined;
  #deadline: ReturnType<typeof setTimeout> | undefined;
  #askedAt = performance.now();
  #roundTrip = 0;

  constructor(
    url: string,
    /** Stretches the wait for the first pong, so that a slow network is not taken for a row of dead gateways for ever. */
    private patience: number,
    private readonly listener: SocketListener,
  ) {
    this.#socket = new WebSocket(url);
    this.#socket.binaryType = "arraybuffer";
    this.#expect(openTimeoutMs);
    this.#socket.onclose = () => this.#lose();
    this.#socket.onopen = () => {
      this.#answered();
      this.#pinger = setInterval(() => this.ping(), pingIntervalMs);
      listener.opened();
    };
    this.#socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      const message = fromBinary(ServerMessageSchema, new Uint8Array(data));
      if (message.kind.case === "pong") {
        this.patience = 1;
        this.#answered();
      } else {
        // The pong may be queued behind a backlog.
        if (this.#deadline !== undefined) this.#expectPong();
        listener.message(message);
      }
    };
  }

  /** Drops the message if the connection is not open. */
  send(kind: Outgoing): void {
    if (this.#socket.readyState !== WebSocket.OPEN) return;
    this.#socket.send(toBinary(ClientMessageSchema, create(ClientMessageSchema, { kind })));
  }

  ping(): void {
    if (this.#deadline !== undefined || this.#socket.readyState !== WebSocket.OPEN) return;
    this.#askedAt = performance.now();
    this.send({ case: "ping", value: {} });
    this.#expectPong();
  }

  /** For while no media flows: nothing else would show that news of a handoff cannot get through. */
  pingIdle(): void {
    if (performance.now() - this.#askedAt >= idlePingIntervalMs) this.ping();
  }

  /** Ends the connection. The listener hears no more. */
  close(): void {
    clearInterval(this.#pinger);
    clearTimeout(this.#deadline);
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.#socket.close();
  }

  #expectPong(): void {
    this.#expect(pongGraceMs * this.patience + 2 * this.#roundTrip);
  }

  #expect(withinMs: number): void {
    clearTimeout(this.#deadline);
    // A busy page may have the answer queued behind the first timer, so a second one decides.
    this.#deadline = setTimeout(() => {
      this.#deadline = setTimeout(() => this.#lose(), 20);
    }, withinMs);
  }

  #answered(): void {
    clearTimeout(this.#deadline);
    this.#deadline = undefined;
    const sample = performance.now() - this.#askedAt;
    this.#roundTrip = this.#roundTrip ? (3 * this.#roundTrip + sample) / 4 : sample;
  }

  #lose(): void {
    this.close();
    this.listener.lost();
  }
}
