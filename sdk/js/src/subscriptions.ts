import { backOff } from "./errors.js";
import type { Session } from "./session.js";
import { assignSlots, type Choice, empty } from "./slots.js";
import type { Track } from "./types.js";

interface Slot {
  /** What the room's log has. */
  granted: Choice;
  asking: boolean;
}

/** Subscriptions keeps a run of slots pointed at the tracks that are wanted, one request at a time for each. */
export class Subscriptions {
  choices: readonly Choice[] = [];
  #session: Session | undefined;
  #slots: Slot[] = [];
  #allowed = true;
  #clearings = 0;

  constructor(
    private readonly firstSlot: number,
    private readonly tracks: ReadonlyMap<number, Track>,
    private readonly error: (error: unknown) => void,
  ) {}

  /** Starts with empty slots, as a new participant does. */
  joined(session: Session, count: number): void {
    this.#session = session;
    this.choices = Array(count).fill(empty);
    this.#slots = this.choices.map((granted) => ({ granted, asking: false }));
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
    this.choices = assignSlots(this.choices, this.#allowed ? wanted : new Map());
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
        const value = { slot: this.firstSlot + index, ...choice };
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
