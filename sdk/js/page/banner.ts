import type { Room } from "../src/index.js";
import { describe, find } from "./dom.js";

// Handoffs and changes of network are over well before this.
const worryAfterMs = 8000;

/** Says why the room is not answering, for as long as that lasts. */
export function showTrouble(room: Room): void {
  let [waitEnds, downSince] = [0, 0];
  let knocking = false;
  const draw = () => {
    const [now, { waiting, state }] = [performance.now(), room];
    const seconds = Math.ceil((waitEnds - now) / 1000);
    const lost = state === "reconnecting" && now - downSince > worryAfterMs;
    let text = lost ? "The server cannot be reached. Still trying; you can leave and come back later." : "";
    if (knocking) text = "Waiting for a host to let you back in…";
    if (waiting) text = `${describe(waiting.message)}. ${seconds > 0 ? `${seconds} s to go.` : "Waiting…"}`;
    const banner = find("#trouble");
    // A screen reader would read it out again each time that it was set.
    if (banner.textContent !== text) banner.textContent = text;
    banner.hidden = !text;
  };
  room.on("waiting", (waiting) => {
    waitEnds = performance.now() + (waiting?.forMs ?? 0);
    draw();
  });
  room.on("waitingRoom", () => {
    knocking = room.state !== "connecting";
  });
  room.on("roster", () => {
    [downSince, knocking] = [knocking ? performance.now() : downSince, false];
  });
  room.on("state", () => {
    downSince = performance.now();
    draw();
  });
  setInterval(draw, 500);
}
