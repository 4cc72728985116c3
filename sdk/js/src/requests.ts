import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { fromWire, LanternError } from "./errors.js";
import { ChangeSchema, type Event } from "./gen/signalpb/room_pb.js";
import type { Refusal, RequestSchema } from "./gen/signalpb/signal_pb.js";

export type Change = NonNullable<MessageInitShape<typeof ChangeSchema>["kind"]>;

export interface Pending {
  readonly counter: bigint;
  /** Resolves with the event that acknowledges the change. */
  readonly decided: Promise<Event>;
}

interface Entry {
  change: Change;
  sends: number;
  resolve(event: Event): void;
  reject(error: LanternError): void;
}

// Far above every limit of a room, and below what makes a gateway hang up.
const maxChange = 60 * 1024;

/** Says why a change must not be sent: the gateway would end the call, or every resend would throw. */
function objection(change: Change): LanternError | undefined {
  try {
    const { length } = toBinary(ChangeSchema, create(ChangeSchema, { kind: change }));
    return length > maxChange
      ? new LanternError("limit", `a change of ${length} bytes is too large`)
      : undefined;
  } catch (error) {
    return new LanternError("invalid", String(error));
  }
}

/** Requests keeps a participant's undecided changes, by the rules in docs/protocol.md. */
export class Requests {
  readonly #entries = new Map<bigint, Entry>();
  #counter = 0n;
  #attachment: number | undefined;

  constructor(private readonly send: (request: MessageInitShape<typeof RequestSchema>) => void) {}

  /** The connection is attached to the room. */
  get open(): boolean {
    return this.#attachment !== undefined;
  }

  /** Some request is undecided. */
  get pending(): boolean {
    return this.#entries.size > 0;
  }

  /** The highest that has been used. */
  get counter(): bigint {
    return this.#counter;
  }

  add(change: Change): Pending {
    const error = objection(change);
    if (error) return { counter: 0n, decided: Promise.reject(error) };
    const counter = ++this.#counter;
    const decided = new Promise<Event>((resolve, reject) => {
      const entry = { change, sends: 0, resolve, reject };
      this.#entries.set(counter, entry);
      this.#transmit(counter, entry);
    });
    return { counter, decided };
  }

  attached(attachment: number): void {
    this.#attachment = attachment;
    for (const [counter, entry] of this.#entries) this.#transmit(counter, entry);
  }

  /** Holds new requests back until the next attachment. */
  detached(): void {
    this.#attachment = undefined;
  }

  refused({ counter, error, final }: Refusal): void {
    const entry = this.#entries.get(counter);
    // Another copy of a repeated request may yet commit.
    if (!entry || (entry.sends !== 1 && !final)) return;
    this.#entries.delete(counter);
    entry.reject(fromWire(error));
  }

  /** Takes a feed event whose actor is this participant. */
  decided(event: Event): void {
    for (const [counter, entry] of this.#entries) {
      if (counter > event.counter) return;
      this.#entries.delete(counter);
      if (counter < event.counter)
        entry.reject(new LanternError("unavailable", "the change was lost on its way"));
      else if (event.kind.case === "rejected") entry.reject(fromWire(event.kind.value));
      else entry.resolve(event);
    }
  }

  abandon(error: LanternError): void {
    for (const entry of this.#entries.values()) entry.reject(error);
    this.#entries.clear();
  }

  #transmit(counter: bigint, entry: Entry): void {
    if (this.#attachment === undefined) return;
    const retry = entry.sends++ > 0;
    this.send({ counter, attachment: this.#attachment, retry, change: { kind: entry.change } });
  }
}
