/** What a video slot is pointed at. Track 0 is nothing. */
export interface Choice {
  readonly track: number;
  /** Those below 0 are thumbnails. */
  readonly layer: number;
}

export const empty: Choice = { track: 0, layer: 0 };

/**
 * Gives each wanted track a slot, at the wanted layer. A track stays in the slot that it has, since
 * a move costs a keyframe. If slots run out, the tracks that come last in `wanted` wait.
 */
export function assignSlots(slots: readonly Choice[], wanted: ReadonlyMap<number, number>): Choice[] {
  const waiting = [...wanted.keys()].filter((track) => !slots.some((slot) => slot.track === track));
  return slots.map((slot) => {
    const track = wanted.has(slot.track) ? slot.track : waiting.shift();
    return track === undefined ? empty : { track, layer: wanted.get(track) ?? 0 };
  });
}

/** A track that some element can show. */
export interface Candidate extends Choice {
  readonly screen: boolean;
  readonly muted: boolean;
  /** Its element has a place on the screen, but a style hides it, perhaps only until its first frame. */
  readonly transparent: boolean;
}

/**
 * Chooses the tracks that get slots, each at the highest layer that an element needs, and names the live ones that
 * get none. Live tracks go first, of those the visible ones, and of those screens. A muted track keeps a
 * slot that nobody else needs, so that it is back at once. Among equals, one that has a slot keeps it.
 */
export function chooseTracks(
  slots: readonly Choice[],
  candidates: readonly Candidate[],
): { chosen: Map<number, number>; leftOut: number[] } {
  const held = new Set(slots.map(({ track }) => track));
  const rank = ({ track, screen, muted, transparent }: Candidate) =>
    8 * Number(muted) + 4 * Number(transparent) + 2 * Number(!screen) + Number(!held.has(track));
  const [chosen, leftOut] = [new Map<number, number>(), new Set<number>()];
  for (const { track, layer, muted } of [...candidates].sort((a, b) => rank(a) - rank(b))) {
    if (chosen.has(track) || chosen.size < slots.length)
      chosen.set(track, Math.max(chosen.get(track) ?? layer, layer));
    else if (!muted) leftOut.add(track);
  }
  return { chosen, leftOut: [...leftOut] };
}
