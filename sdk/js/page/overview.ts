import type { Room } from "../src/index.js";
import { expectReturns } from "./breakouts.js";
import type { Dev, Overview } from "./dev.js";
import { find, instantiate, toast } from "./dom.js";
import type { Seat } from "./seat.js";

const refreshMs = 1500;
const nothing: Overview = { breakouts: [], recordings: [], guests: [] };

function draw({ breakouts, recordings, guests }: Overview, main: string): void {
  const groups = breakouts.map(({ room, people }) => {
    const line = instantiate("#line");
    [find("b", line).textContent, find("span", line).textContent] = [room, people.join(", ")];
    return line;
  });
  const knocks = guests.map((name) => {
    const line = instantiate("#line");
    [find("b", line).textContent, find("span", line).textContent] = [name, `is waiting to join ${main}`];
    return line;
  });
  const films = recordings.map(({ started, path, url }) => {
    const line = instantiate("#film");
    const textContent = `Recording from ${new Date(started).toLocaleString()}`;
    Object.assign(find("a", line), { textContent, href: url });
    find("small", line).textContent = path;
    return line;
  });
  find("#groups").replaceChildren(...groups);
  find("#guests-elsewhere").replaceChildren(...knocks);
  find("#films").replaceChildren(...films);
  find("#recall").hidden = !groups.length;
}

/** Returns the ids of the recordings that ran in a room when the page was last there, and of whose end it has not heard. */
function trackRecordings(room: Room): Set<string> {
  const running = new Set<string>();
  room.on("roster", () => {
    for (const { id, format } of room.recordings) if (format === "mp4") running.add(id);
  });
  room.on("recordingStopped", ({ id }) => running.delete(id));
  return running;
}

/** Under `lantern dev`, shows a host her breakouts, her recordings and who knocks while she is away. Elsewhere that is for the app's server. */
export function showOverview(room: Room, dev: Dev, seat: Seat): void {
  let drawn = "";
  const running = trackRecordings(room);
  const refresh = async () => {
    const hosts = room.moveTargets.length > 0;
    const overview = hosts ? await dev.overview(seat.mainToken).catch(() => undefined) : nothing;
    if (!overview) return;
    // In the main room she has its own list, from which she can answer.
    if (room.name === seat.room) overview.guests = [];
    for (const film of overview.recordings) {
      const leftBehind = running.has(film.id) && !room.recordings.some(({ id }) => id === film.id);
      if (leftBehind && running.delete(film.id))
        toast(`The recording of ${film.room} has ended. Open the list of people to play it.`);
    }
    if (JSON.stringify(overview) === drawn) return;
    drawn = JSON.stringify(overview);
    draw(overview, seat.room);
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
