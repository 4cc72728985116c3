import type { FreezeCause, Room, Summary, Traffic } from "../src/index.js";
import { describe, find } from "./dom.js";

const refreshMs = 1000;

const causes: Record<FreezeCause, string> = {
  link: "your connection",
  sender: "the other person's connection or camera",
  handoff: "a change of server",
  server: "a busy server",
  unknown: "an unknown cause",
};

/** The summary is of the present room alone, so the page adds the changes of server that it saw in earlier ones. */
function lines(summary: Summary, earlierChanges: number): string[] {
  const { paths, uplink, downlink, roundTripMs, drains, crashes, unmeasuredSeconds, freezes } = summary;
  const loss = (traffic?: Traffic) => (traffic ? `${(100 * traffic.loss).toFixed(1)}%` : "unknown");
  const frozen = freezes.byCause.map(
    ({ cause, count, totalMs }) =>
      `Freezes from ${causes[cause]}: ${count}, for ${(totalMs / 1000).toFixed(1)} s`,
  );
  return [
    `Path: ${paths.join(", ") || "unknown"}`,
    `Packets lost: ${loss(uplink)} up, ${loss(downlink)} down`,
    `Round trip: ${roundTripMs === undefined ? "unknown" : `${roundTripMs} ms`}`,
    `Changes of server: ${earlierChanges + drains + crashes}`,
    ...(frozen.length ? frozen : ["Freezes: none"]),
    ...(unmeasuredSeconds ? [`Not measured: ${unmeasuredSeconds} s`] : []),
  ];
}

/** Says how one's own call has gone, while that part of the list of people is open. */
export function showSummary(room: Room): void {
  const [details, text] = [find<HTMLDetailsElement>("#summary"), find("#summary p")];
  let [changes, earlierChanges] = [0, 0];
  room.on("handoff", () => changes++);
  room.on("rejoining", () => {
    earlierChanges = changes;
  });
  details.ontoggle = refresh;
  setInterval(refresh, refreshMs);
  async function refresh(): Promise<void> {
    if (!details.open || find("#people").hidden) return;
    text.textContent = await room
      .getSummary()
      .then((summary) => lines(summary, earlierChanges).join("\n"), describe);
  }
}
