import type { Policy, Room } from "../src/index.js";
import { describe, find } from "./dom.js";

// Handoffs and changes of network are over well before this.
const worryAfterMs = 8000;
// A join that is refused again and again hears of the wait only while it has a connection.
const betweenTriesMs = 4000;

/** Says why the room is not answering, for as long as that lasts. */
export function showTrouble(room: Room): void {
  let [waitEnds, downSince] = [0, 0];
  let knocking = false;
  let lastWait = { text: "", at: 0 };
  const draw = () => {
    const [now, { waiting, state }] = [performance.now(), room];
    const seconds = Math.ceil((waitEnds - now) / 1000);
    const lost = state === "reconnecting" && now - downSince > worryAfterMs;
    let text = lost ? "The server cannot be reached. Still trying; you can leave and come back later." : "";
    if (knocking) text = "Waiting for a host to let you back in…";
    if (waiting) text = `${describe(waiting.message)}. ${seconds > 0 ? `${seconds} s to go.` : "Waiting…"}`;
    if (waiting) lastWait = { text, at: now };
    else if (!room.name && now - lastWait.at < betweenTriesMs) text = lastWait.text;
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

const rules = { locked: "lock", waitingRoom: "waiting room", maxParticipants: "limit on people" } as const;

/** Says so if a rejoin finds a meeting without the last one's rules, as after a restart of `lantern dev`. */
export function showLostRules(room: Room): void {
  const banner = find("#lost-rules");
  let before: { name: string | undefined; policy: Policy } | undefined;
  room.on("rejoining", () => {
    before = { name: room.name, policy: room.policy };
  });
  room.on("roster", () => {
    if (!before) return;
    const { name, policy } = before;
    before = undefined;
    const lost = (Object.keys(rules) as (keyof typeof rules)[]).filter(
      (rule) => policy[rule] && !room.policy[rule],
    );
    const list = new Intl.ListFormat("en").format(lost.map((rule) => rules[rule]));
    find("span", banner).textContent =
      `This meeting no longer has its ${list}. It may have started anew, without anything that its hosts had set.`;
    banner.hidden = name !== room.name || !lost.length;
  });
  find("button", banner).onclick = () => banner.toggleAttribute("hidden", true);
}
