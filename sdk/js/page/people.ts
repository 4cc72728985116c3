import type { Participant, Room } from "../src/index.js";
import { find } from "./dom.js";

export function nameOf({ name, identity }: Participant): string {
  return name || identity;
}

/** Lists everybody's full name, while the list is open. */
export function listPeople(room: Room): void {
  const list = find("#people");
  const draw = () => {
    if (list.hidden) return;
    const microphones = [...room.tracks.values()].filter(
      ({ source, muted }) => source === "microphone" && !muted,
    );
    const audible = new Set(microphones.map(({ participant }) => participant));
    const items = [...room.participants.values()].map((each) => {
      const textContent = nameOf(each) + (audible.has(each.id) ? "" : " (muted)");
      return Object.assign(document.createElement("li"), { textContent, dir: "auto" });
    });
    list.replaceChildren(...items);
  };
  room.on("roster", draw);
  find("#count").onclick = () => {
    list.hidden = !list.hidden;
    find("#count").ariaExpanded = String(!list.hidden);
    draw();
  };
}
