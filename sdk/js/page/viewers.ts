import type { Room } from "../src/index.js";
import { find, instantiate, toast } from "./dom.js";

const topic = "ask to speak";

/** Lets a hidden viewer ask to speak, and a host bring her on stage. */
export function hearViewers(room: Room): void {
  const [button, list] = [find("#ask"), find("#asking")];
  button.onclick = () => room.send(topic, "").then(() => toast("The hosts have been asked."), toast);
  room.on("roster", () => {
    button.hidden = !!room.self || !room.grants?.message;
    list.hidden = !room.grants?.moderate;
  });
  room.on("message", ({ topic: its, from }) => {
    if (its !== topic || !from || room.participants.has(from) || list.querySelector(`[value="${from}"]`))
      return;
    const row = instantiate("#raised-hand");
    row.setAttribute("value", String(from));
    find(".admit", row).onclick = () => room.promote(from).catch(toast);
    for (const answer of row.querySelectorAll("button")) answer.addEventListener("click", () => row.remove());
    list.append(row);
  });
  // The ids then mean other people.
  for (const event of ["moved", "rejoining"] as const) room.on(event, () => list.replaceChildren());
}
