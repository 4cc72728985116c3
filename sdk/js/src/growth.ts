import { backOff } from "./errors.js";
import type { SlotCounts } from "./sdp.js";
import type { Session } from "./session.js";

/** What a participant may have with the slots that it adds. */
export const mostSlots: SlotCounts = { videoSlots: 64, audioSlots: 32 };

/** A join can ask for 32 video slots. An application that may need more starts with few, and adds them as it does. */
export function videoSlotsAtJoin(most: number): number {
  return most <= 32 ? most : 9;
}

/** Each addition costs a negotiation, so video slots grow to the next square grid. */
export function nextGrid(tiles: number, most: number): number {
  return Math.min(Math.ceil(Math.sqrt(tiles)) ** 2, most);
}

/** Growth asks the room for more slots of one kind, one request at a time. They then come in a route. */
export class Growth {
  /** The last request was refused, so no slots are on their way. */
  refused = false;
  /** `count` is how many slots the room has agreed to. */
  #current: { session: Session; count: number; asking: boolean } | undefined;
  #wanted = 0;

  constructor(
    private readonly kind: keyof SlotCounts,
    /** Is told of each refusal, and given the error if no other try will follow. */
    private readonly onRefusal: (final?: unknown) => void,
  ) {}

  joined(session: Session, count: number): void {
    [this.#current, this.#wanted, this.refused] = [{ session, count, asking: false }, 0, false];
  }

  /** Forgets a final refusal, since a grant has changed or the room may have been upgraded. */
  retry(): void {
    if (!this.#current?.asking) this.refused = false;
  }

  async want(count: number): Promise<void> {
    this.#wanted = count;
    const current = this.#current;
    if (!current || current.asking || this.refused) return;
    const wait = backOff();
    const refused = (final?: unknown) => {
      if (current !== this.#current) return;
      this.refused = true;
      this.onRefusal(final);
    };
    current.asking = true;
    try {
      while (current === this.#current && this.#wanted > current.count) {
        const asked = this.#wanted;
        try {
          await current.session.request({ case: "growSlots", value: { [this.kind]: asked } }).decided;
          [current.count, this.refused] = [asked, false];
        } catch (error) {
          refused();
          await wait(error);
        }
      }
      if (current === this.#current) this.refused = false;
    } catch (error) {
      refused(error);
    } finally {
      current.asking = false;
    }
  }
}
