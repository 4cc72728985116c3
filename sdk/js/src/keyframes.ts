// A gallery's slots all ask at once, and a gateway takes 200 messages a second.
const gatherMs = 20;

/** Returns a function that takes the slots which need a keyframe one by one, and passes them on together. */
export function gatherKeyframeRequests(send: (slots: number[]) => void): (slot: number) => void {
  const slots = new Set<number>();
  const flush = () => {
    send([...slots]);
    slots.clear();
  };
  return (slot) => {
    if (!slots.size) setTimeout(flush, gatherMs);
    slots.add(slot);
  };
}
