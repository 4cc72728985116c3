/** A browser sends sound every 20 ms, so it has stood still if it sends nothing for this long. */
const stallMs = 60;

/** Uplink watches the SRTP that a browser sends, for less time than its sequence numbers take to wrap. */
export class Uplink {
  /** Packets that were sent again under the same index: byte for byte, and with other bytes. */
  repeated = 0;
  reused = 0;
  /** When the browser's last stall ended. */
  stalledAt = 0;
  #sentAt = Number.POSITIVE_INFINITY;
  readonly #tags = new Map<string, string>();

  note(datagram: Buffer): void {
    const [first = 0, type = 0] = datagram;
    if (first >> 6 !== 2 || (type >= 192 && type < 224)) return;
    const now = Date.now();
    if (now - this.#sentAt > stallMs) this.stalledAt = now;
    this.#sentAt = now;
    const index = `${datagram.readUInt32BE(8)} ${datagram.readUInt16BE(2)}`;
    const [earlier, tag] = [this.#tags.get(index), datagram.toString("hex", datagram.length - 10)];
    if (earlier === tag) this.repeated++;
    else if (earlier) this.reused++;
    this.#tags.set(index, tag);
  }
}
