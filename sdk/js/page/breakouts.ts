import type { MoveResult, Participant, Room } from "../src/index.js";
import { describe, find, toast } from "./dom.js";

/** Somebody who is back this soon after a move has been turned away. */
const turnBackMs = 15_000;
/** Where and when this page last sent each identity. */
const sent = new Map<string, { to: string; at: number }>();

/** Call it when people are called back, whose return is then no failure. */
export function expectReturns(): void {
  sent.clear();
}

function move(room: Room, people: Participant[] | "everybody", to: string): void {
  for (const { identity } of people === "everybody" ? room.participants.values() : people)
    sent.set(identity, { to, at: performance.now() });
  const tell = ({ stayed, absent, refusal }: MoveResult) => {
    if (stayed)
      toast(`${stayed} could not be moved to ${to}, and stayed here${refusal ? `: ${refusal}` : ""}.`);
    else if (absent) toast(`${absent} had already left.`);
  };
  room.move(people, to).then(tell, (error) => toast(`Nobody was moved to ${to}. ${describe(error)}`));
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
  const choose = () => {
    if (menu.value) move(room, people(), menu.value);
    menu.selectedIndex = 0;
  };
  // A key changes a closed menu at once, though its user is only looking through it.
  let browsing = false;
  menu.onkeydown = (event) => {
    if (event.key === "Enter" && menu.value) {
      event.preventDefault();
      choose();
    }
    browsing = true;
    setTimeout(() => {
      browsing = false;
    });
  };
  menu.onchange = () => (browsing ? toast("Press Enter to move.") : choose());
  menu.onblur = () => {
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
  room.on("joined", ({ identity, name }) => {
    const last = sent.get(identity);
    if (!last || last.to === room.name || identity === room.self?.identity) return;
    sent.delete(identity);
    if (performance.now() - last.at < turnBackMs)
      toast(`${name || identity} is back from ${last.to}, which may be full or closed to them.`);
  });
  room.on("moved", (to, from) => {
    expectReturns();
    if (to !== from) toast(`You have been moved to ${to}.`);
    else toast(room.self ? "Everybody can now see that you are here." : "You are now a hidden viewer.");
  });
}
