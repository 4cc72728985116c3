import type { Room } from "../src/index.js";
import { expectReturns } from "./breakouts.js";
import type { Dev, Overview } from "./dev.js";
import { find, instantiate, toast } from "./dom.js";
import type { Seat } from "./seat.js";

const refreshMs = 1500;

function draw({ breakouts, recordings }: Overview): void {
  const groups = breakouts.map(({ room, people }) => {
    const line = instantiate("#line");
    [find("b", line).textContent, find("span", line).textContent] = [room, people.join(", ")];
    return line;
  });
  const films = recordings.map(({ started, path, url }) => {
    const line = instantiate("#film");
    const textContent = `Recording from ${new Date(started).toLocaleTimeString()}`;
    Object.assign(find("a", line), { textContent, href: url });
    find("small", line).textContent = path;
    return line;
  });
  find("#groups").replaceChildren(...groups);
  find("#films").replaceChildren(...films);
  find("#recall").hidden = !groups.length;
}

/** Under `lantern dev`, shows a host her breakouts and her recordings in the list of people. Elsewhere that is for the app's server. */
export function showOverview(room: Room, dev: Dev, seat: Seat): void {
  let drawn = "";
  const refresh = async () => {
    const shown = !find("#people").hidden && room.moveTargets.length > 0;
    const overview = shown && (await dev.overview(seat.mainToken).catch(() => undefined));
    if (!overview || JSON.stringify(overview) === drawn) return;
    drawn = JSON.stringify(overview);
    draw(overview);
  };
  const poll = () => refresh().then(() => setTimeout(poll, refreshMs));
  poll();
  find("#count").addEventListener("click", refresh);
  find("#recall").onclick = async () => {
    expectReturns();
    await dev
      .recall(seat.mainToken)
      .then(({ stayed }) => stayed && toast(`${stayed} could not be called back.`), toast);
    await refresh();
  };
  room.on("recordingStopped", ({ state, format }) => {
    if (state === "finished" && format === "mp4" && room.moveTargets.length > 0)
      toast("The recording is saved. Open the list of people to play it.");
  });
}
