import type { Guest, Room } from "../src/index.js";
import { find, instantiate, type Part, reconcile, toast } from "./dom.js";
import { nameOf } from "./people.js";

/** Lets a moderator say who may join, and answer those in the waiting room. */
export function keepDoor(room: Room): void {
  const cap = find<HTMLInputElement>("#cap");
  const switches = ["locked", "waitingRoom", "messageWebhooks"] as const;
  const box = (rule: string) => find<HTMLInputElement>(`[data-rule="${rule}"]`);
  const drawCap = () => {
    cap.value = String(room.policy.maxParticipants || "");
  };
  const drawPolicy = () => {
    find("#policy").hidden = !room.grants?.moderate;
    for (const rule of switches) box(rule).checked = !!room.policy[rule];
    if (document.activeElement !== cap) drawCap();
  };
  for (const rule of switches)
    box(rule).onclick = (event) => {
      // The box follows the room, which may refuse or be long in answering.
      event.preventDefault();
      room.setPolicy({ [rule]: !room.policy[rule] }).catch(toast);
    };
  const refuseCap = (why: unknown) => {
    toast(why);
    drawCap();
  };
  cap.onchange = () =>
    cap.validity.valid
      ? room.setPolicy({ maxParticipants: cap.valueAsNumber || 0 }).catch(refuseCap)
      : refuseCap(`The limit must be a whole number from ${cap.min} to ${cap.max}.`);
  room.on("roster", drawPolicy);

  const knock = (guest: Guest): Part => {
    const element = instantiate("#knock");
    find("bdi", element).textContent = nameOf(guest);
    find(".admit", element).onclick = () => room.admit(guest.identity).catch(toast);
    find(".deny", element).onclick = () => room.deny(guest.identity).catch(toast);
    return { element, remove: () => element.remove() };
  };
  const knocks = new Map<string, Part>();
  room.on("guests", (guests) =>
    reconcile(find("#guests"), knocks, guests, ({ identity }) => identity, knock),
  );
}
