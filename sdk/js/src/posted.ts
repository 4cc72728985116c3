// What a page must remember, to follow a successor whose log is behind, with no signalling.
import type { Route } from "./gen/signalpb/signal_pb.js";
import { talkerSlots } from "./sdp.js";

/** Returns the later of two transport-wide sequence numbers. 0 stands for none. */
export function laterSequence(a: number, b: number): number {
  return !a || (b && ((b - a) | 0) > 0) ? b : a;
}

/** NewestRoute has the highest numbers that any route has given the present transport. Routes come by two paths, and so in any order. */
export class NewestRoute {
  ssrcs: number[] = [];
  transportSequence = 0;
  #transport = 0n;

  /** Notes a route, and raises its numbers to the highest so far. Returns false if it is for an earlier transport. */
  merge(route: Route): boolean {
    if (route.transport < this.#transport) return false;
    if (route.transport > this.#transport) {
      this.#transport = route.transport;
      this.ssrcs = [];
      this.transportSequence = 0;
    }
    this.transportSequence = laterSequence(this.transportSequence, route.transportSequence);
    route.transportSequence = this.transportSequence;
    for (const [slot, ssrc] of route.ssrcs.entries()) {
      const newest = Math.max(ssrc, this.ssrcs[slot] ?? 0);
      this.ssrcs[slot] = newest;
      route.ssrcs[slot] = newest;
      // An owner that names an SSRC which the page has left must hear of the newest, or that slot stays silent.
      if (newest > ssrc) route.confirm = true;
    }
    return true;
  }
}

/**
 * LeftSsrcs knows which SSRC of a talker slot a successor is sure to post its routes on. In a store outage
 * slots change SSRC unlogged, once each. So the log has the last change, or else the SSRC from before it.
 */
export class LeftSsrcs {
  readonly #newest: number[] = [];
  readonly #changed = new Set<number>();
  #last: { slot: number; ssrc: number } | undefined;

  /** `previous` is the route that the page followed until now. */
  note({ ssrcs, confirm }: Route, previous?: Route): void {
    // A successor that has reached the page there has the same log as the next one may have.
    const kept = confirm && this.#last && previous?.ssrcs[this.#last.slot] === this.#last.ssrc;
    for (const [slot, ssrc] of ssrcs.slice(0, talkerSlots).entries()) {
      const before = this.#newest[slot] ?? ssrc;
      this.#newest[slot] = Math.max(before, ssrc);
      if (ssrc <= before) continue;
      this.#changed.add(slot);
      if (!kept) this.#last = { slot, ssrc: before };
    }
  }

  /** Returns the route with its last change undone, unless it has such an SSRC already. */
  stepBack(route: Route): Route | undefined {
    const last = this.#last;
    if (!last || this.#changed.size < talkerSlots || route.ssrcs[last.slot] === last.ssrc) return undefined;
    const ssrcs = route.ssrcs.map((ssrc, slot) => (slot === last.slot ? last.ssrc : ssrc));
    return { ...route, ssrcs, confirm: false };
  }
}
