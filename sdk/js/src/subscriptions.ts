import { backOff } from "./errors.js";
import { wireLayer } from "./layers.js";
import { talkerSlots } from "./sdp.js";
import type { Session } from "./session.js";
import { assignSlots, type Choice, empty } from "./slots.js";
import type { Track } from "./types.js";

interface Slot {
  /** Its place among a route's SSRCs. */
  readonly number: number;
  /** What the room's log has. */
  granted: Choice;
  asking: boolean;
}

/** Subscriptions keeps the slots of one kind pointed at the tracks that are wanted, one request at a time for each. */
export class Subscriptions {
  choices: readonly Choice[] = [];
  /** Tells the tracks that the room would refuse from the others. */
  receives = (_: Track) => true;
  #session: Session | undefined;
  #slots: Slot[] = [];
  #allowed = true;
  #clearings = 0;

  constructor(
    private readonly tracks: ReadonlyMap<number, Track>,
    private readonly error: (error: unknown) => void,
  ) {}

  /** Starts with empty slots, as a new participant does. */
  joined(session: Session, slots: readonly number[]): void {
    [this.#session, this.choices, this.#slots] = [session, [], []];
    this.grow(slots);
  }

  /** Takes all of its slots, by their places among a route's SSRCs. */
  grow(slots: readonly number[]): void {
    const added = slots.slice(this.#slots.length);
    this.choices = [...this.choices, ...added.map(() => empty)];
    this.#slots.push(...added.map((number) => ({ number, granted: empty, asking: false })));
  }

  /** Each slot's place among a route's SSRCs, and the track that is chosen for it. */
  get tracksBySlot(): Map<number, number> {
    return new Map(this.#slots.map(({ number }, index) => [number, this.choices[index]?.track ?? 0]));
  }

  /** The chosen tracks that the room has yet to grant. */
  get awaited(): number[] {
    return this.choices
      .filter(({ track }, index) => track && track !== this.#slots[index]?.granted.track)
      .map(({ track }) => track);
  }

  /** Follows the subscribe grant. The room clears the slots of somebody who loses it. */
  allow(allowed: boolean): void {
    this.#allowed = allowed;
    if (allowed) return;
    this.#clearings++;
    for (const slot of this.#slots) slot.granted = empty;
  }

  /** Gives slots to tracks, each at a layer, in order of priority. */
  choose(wanted: ReadonlyMap<number, number>): void {
    const allowed = [...wanted].filter(([id]) => {
      const track = this.tracks.get(id);
      return this.#allowed && (!track || this.receives(track));
    });
    this.choices = assignSlots(this.choices, new Map(allowed));
  }

  /** Asks for the choices that the room does not have yet. */
  ask(): void {
    for (const [index, slot] of this.#slots.entries()) {
      // The room clears the slots of a track that has ended.
      if (!this.tracks.has(slot.granted.track)) slot.granted = empty;
      if (!slot.asking) this.#ask(index, slot).catch(this.error);
    }
  }

  close(): void {
    this.#slots = [];
  }

  async #ask(index: number, slot: Slot): Promise<void> {
    slot.asking = true;
    const wait = backOff();
    try {
      while (this.#session && this.#slots[index] === slot) {
        const choice = this.choices[index] ?? empty;
        if (choice.track === slot.granted.track && choice.layer === slot.granted.layer) return;
        const value = { slot: slot.number - talkerSlots, track: choice.track, ...wireLayer(choice.layer) };
        const { decided } = this.#session.request({ case: "subscribe", value });
        const clearings = this.#clearings;
        // A refusal is moot once the choice has changed, as it does when the track ends first, or the grant has.
        const moot = () => this.choices[index]?.track !== choice.track || clearings !== this.#clearings;
        if (!(await decided.catch((error) => (moot() ? undefined : wait(error))))) continue;
        // The slot may have been cleared before this request or after it, so one more must settle that.
        const granted = clearings === this.#clearings ? choice : { ...choice, layer: Number.NaN };
        slot.granted = this.#allowed ? granted : empty;
      }
    } finally {
      slot.asking = false;
    }
  }
}
