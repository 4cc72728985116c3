// How long a gallery takes to fill, and how long its tiles stand still at a handoff.
import { test } from "vitest";
import { framesSince, joinGallery, plays, showTiles } from "./gallery.js";
import { type Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

/** The longest wait for a frame in any tile that was playing when a step began. */
async function longestGap(viewer: Participant, step: () => Promise<unknown>): Promise<number> {
  const from = Date.now();
  await step();
  const tiles = (await framesSince(viewer, from - 300)).filter(([first = from]) => first < from);
  return Math.max(...tiles.flatMap((times) => times.map((at, n) => at - (times[n - 1] ?? at))));
}

test("galleries", { timeout: 600_000 }, async () => {
  const rows = ["| Browser | Tiles | Filled | Gap while growing | With no fault | Drain | Kill |"];
  let rooms = 0;
  for (const engine of ["chromium", "firefox"] as const) {
    for (const tiles of [9, 49, 64, 9, 49, 64, 9, 49, 64]) {
      const room = `gallery-${rooms++}`;
      const disperse = await rig.cluster.crowd(room, tiles);
      const viewer = await joinGallery(rig, engine, room);
      await showTiles(viewer, 4);
      await plays(viewer, 4);
      await viewer.standsBy();
      const asked = Date.now();
      const growing = await longestGap(viewer, () =>
        showTiles(viewer, tiles).then(() => plays(viewer, tiles)),
      );
      const filled = Math.max(...(await framesSince(viewer, asked)).map(([first = 0]) => first)) - asked;
      const gaps = [await longestGap(viewer, () => sleep(1500))];
      for (const fault of ["drain", "kill"] as const) {
        await viewer.standsBy();
        const worker = await viewer.worker();
        const handoff = () => rig.cluster.dev.fault(fault, worker).then(() => sleep(1000));
        gaps.push(await longestGap(viewer, () => handoff().then(() => plays(viewer, tiles))));
        await rig.cluster.whole();
      }
      rows.push(`| ${[engine, tiles, filled, growing, ...gaps].join(" | ")} |`);
      await viewer.leave();
      disperse();
    }
  }
  console.log(rows.join("\n"));
});
