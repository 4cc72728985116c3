import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Server } from "node:net";

const loopback = "127.0.0.1";
/** The queue in front of a limited downlink, as in a home router. */
const queueMs = 200;

/** As in RFC 7983. */
export const isStun = (datagram: Buffer) => (datagram[0] ?? 0) < 4;

/** One TCP connection's steps that have yet to get through. */
interface Flow {
  stalled: boolean;
  held: (() => void)[];
  end(): void;
}

/** Line is one direction of a link. It sends datagrams one after another, from behind a queue. */
class Line {
  readonly #queue: { due: number; deliver(): void }[] = [];

  enqueue(bytes: number, bitrate: number, deliver: () => void): void {
    const now = performance.now();
    const headers = 28;
    const start = Math.max(now, this.#queue.at(-1)?.due ?? 0);
    if (start - now <= queueMs)
      this.#queue.push({ due: start + ((bytes + headers) * 8000) / bitrate, deliver });
  }

  /** Delivers the datagrams that had left the queue by a time. */
  drain(until: number): void {
    while (this.#queue[0] && this.#queue[0].due <= until) this.#queue.shift()?.deliver();
  }
}

/** Link is one browser's path to the workers, which a test can thin or cut. It acts as a NAT. */
export class Link {
  cut = false;
  downlinkBitrate = Number.POSITIVE_INFINITY;
  uplinkBitrate = Number.POSITIVE_INFINITY;
  /** Added to the downlink alone, which is enough to lengthen the round trip. */
  delayMs = 0;
  /** Added to that for every socket of the browser's but the newest, as when flows take different routes. */
  olderSocketsLagMs = 0;
  /** The share of the downlink's datagrams that are lost. */
  loss = 0;
  uplinkLoss = 0;
  /** The downlink saves datagrams up and delivers them this often, as a busy Wi-Fi network does. */
  burstMs = 0;
  /** The way to the gateways holds everything back, on new connections too. */
  signallingCut = false;
  /** New connections to a gateway fail at once. */
  refusing = false;
  /** How many more connections to a gateway are accepted and never answered. */
  deadEnds = 0;
  /** Nothing passes to or from the workers with these ports. */
  blockedPorts: number[] = [];
  /** Nothing passes to the worker with this port. */
  deafPort = 0;
  /** Picks downlink datagrams to lose. */
  drops: (datagram: Buffer) => boolean = () => false;
  /** Sees each datagram as the browser sends it. */
  onSent: (datagram: Buffer, workerPort: number) => void = () => {};
  readonly #sockets: (Socket | Server)[] = [];
  readonly #flows: Flow[] = [];
  readonly #browserPorts = new Set<number>();
  #deadPorts = new Set<number>();
  readonly #ports = new Map<number, number>();
  readonly #downlink = new Line();
  readonly #uplink = new Line();
  readonly #timer = setInterval(() => this.#drain(), 1);

  /** Returns the port that leads to a worker's. */
  async to(workerPort: number): Promise<number> {
    const known = this.#ports.get(workerPort);
    if (known) return known;
    const near = this.#open();
    const mappings = new Map<number, Socket>();
    near.on("message", (datagram, browser) => {
      if (this.#deadPorts.has(browser.port)) return;
      this.#browserPorts.add(browser.port);
      const far =
        mappings.get(browser.port) ??
        this.#open().on("message", (reply) => {
          if (
            this.blockedPorts.includes(workerPort) ||
            this.drops(reply) ||
            this.#deadPorts.has(browser.port)
          )
            return;
          const pass = () =>
            this.#enqueue(reply.length, () => near.send(reply, browser.port, browser.address));
          const lags = this.olderSocketsLagMs > 0 && browser.port !== [...this.#browserPorts].at(-1);
          if (lags) setTimeout(pass, this.olderSocketsLagMs);
          else pass();
        });
      mappings.set(browser.port, far);
      this.onSent(datagram, workerPort);
      const blocked = [...this.blockedPorts, this.deafPort].includes(workerPort);
      if (this.cut || blocked || Math.random() < this.uplinkLoss) return;
      this.#uplink.enqueue(datagram.length, this.uplinkBitrate, () =>
        far.send(datagram, workerPort, loopback),
      );
      this.#drain();
    });
    await once(near, "listening");
    this.#ports.set(workerPort, near.address().port);
    return near.address().port;
  }

  /** Returns the way to a gateway whose messages are as late as the downlink's datagrams. */
  async toGateway(gateway: string): Promise<string> {
    const url = new URL(gateway);
    const port = Number(url.port);
    const proxy = createServer({ noDelay: true }, (near) => {
      near.on("error", () => {});
      if (this.refusing) return void near.resetAndDestroy();
      if (this.deadEnds > 0) {
        this.deadEnds--;
        near.resume();
        return;
      }
      const far = connect({ port, host: loopback, noDelay: true }).on("error", () => {});
      const flow: Flow = { stalled: false, held: [], end: () => near.destroy() };
      const pass = (step: () => void) => flow.held.push(step) && this.#release(flow);
      this.#flows.push(flow);
      far.on("data", (bytes) => setTimeout(() => pass(() => near.write(bytes)), this.delayMs));
      far.on("close", () => setTimeout(() => pass(() => near.end()), this.delayMs));
      near.on("data", (bytes) => pass(() => far.write(bytes)));
      near.on("close", () => pass(() => far.end()));
    }).listen(0, loopback);
    this.#sockets.push(proxy);
    await once(proxy, "listening");
    url.port = String((proxy.address() as AddressInfo).port);
    return url.href;
  }

  /** Silences the open connections to gateways for good, as when their machine freezes. */
  stallGateways(): void {
    for (const flow of this.#flows) flow.stalled = true;
  }

  /** Ends the open connections to gateways, and lets no other be made. */
  refuseGateways(): void {
    this.refusing = true;
    for (const flow of this.#flows) flow.end();
  }

  /** Kills every socket that the browser has used so far, as a move from Wi-Fi to cable does. New ones work. */
  changeAddress(): void {
    this.#deadPorts = new Set(this.#browserPorts);
    this.stallGateways();
  }

  close(): void {
    clearInterval(this.#timer);
    for (const socket of this.#sockets) socket.close();
  }

  #release({ stalled, held }: Flow): void {
    if (!stalled && !this.signallingCut) for (const step of held.splice(0)) step();
  }

  #open(): Socket {
    const socket = createSocket({ type: "udp4", recvBufferSize: 1 << 20 }).bind(0, loopback);
    this.#sockets.push(socket);
    return socket;
  }

  #enqueue(bytes: number, deliver: () => void): void {
    if (this.cut || Math.random() < this.loss) return;
    this.#downlink.enqueue(bytes, this.downlinkBitrate, deliver);
    this.#drain();
  }

  #drain(): void {
    for (const flow of this.#flows) this.#release(flow);
    const now = performance.now();
    this.#uplink.drain(now);
    this.#downlink.drain(now - (now % this.burstMs || 0) - this.delayMs);
  }
}
