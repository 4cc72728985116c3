/** What a video slot is pointed at. Track 0 is nothing. */
export interface Choice {
  readonly track: number;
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
