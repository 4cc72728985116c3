import type { MoveResult, Participant, Room } from "../src/index.js";
import { find, toast } from "./dom.js";

function tellOfStayers({ stayed }: MoveResult): void {
  if (stayed) toast(`${stayed} could not be moved, since their apps cannot follow.`);
}

/** Makes a menu move people to one of the rooms that a host may choose. Call it whenever those may have changed. */
export function offerMoves(
  room: Room,
  menu: HTMLSelectElement,
  people: () => Participant[] | "everybody",
): void {
  const targets = room.moveTargets.filter((name) => name !== room.name);
  menu.hidden = !targets.length;
  if (JSON.stringify(targets) === menu.dataset.targets) return;
  menu.dataset.targets = JSON.stringify(targets);
  menu.length = 1;
  menu.append(...targets.map((name) => new Option(name, name)));
  menu.onchange = () => {
    room.move(people(), menu.value).then(tellOfStayers, toast);
    menu.selectedIndex = 0;
  };
}

/** Shows which room one is in, and lets a host take everybody to another. */
export function followMoves(room: Room): void {
  room.on("roster", () => {
    if (document.title !== `${room.name} · Lantern`) {
      find("#title").textContent = room.name ?? "";
      document.title = `${room.name} · Lantern`;
    }
    offerMoves(room, find("#move-all"), () => "everybody");
  });
  room.on("moved", (to, from) => {
    if (to !== from) toast(`You have been moved to ${to}.`);
    else toast(room.self ? "Everybody can now see that you are here." : "You are now a hidden viewer.");
  });
}
