// The gaps of real browsers whose worker also serves some 2,000 simulated people. `lantern sim` makes
// that load and the faults, and TRIALS sets the number of each. A jitter buffer stays deep after a crash, so
// each fault gets CALLS new calls. LOSS is the share of their packets that is lost. It wants 32 cores.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Browsers, type Engine } from "./browsers.js";
import { build } from "./cluster.js";
import { resizeTile } from "./film.js";
import { Gaps } from "./gaps.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";

const trials = Number(process.env.TRIALS ?? 8);
const callCount = Number(process.env.CALLS ?? 3);
const loss = Number(process.env.LOSS ?? 0);
// A call has reached 720p by then.
const everyMs = 18_000;
// New calls begin while the last victim is still away, and so on the next one. The first fault only sets that up.
const [firstMs, awayMs] = [6000, 8000];

const folder = mkdtempSync(join(tmpdir(), "lantern-loaded-"));
const inFolder = (name: string) => join(folder, name);
const lantern = (...args: string[]) => execFileSync(inFolder("lantern"), args, { encoding: "utf8" }).trim();
// Each call has its own, since only one page of a Firefox is shown, and the others get no video.
const browsers = Array.from({ length: callCount }, () => new Browsers());

beforeAll(async () => {
  build(folder, "./cmd/lantern");
  lantern("credentials", "init", inFolder("credentials"));
  const engines = ["chromium", "firefox"] as const;
  await Promise.all(browsers.flatMap((each) => engines.map((engine) => each.open(engine, "about:blank"))));
});

afterAll(async () => {
  await Promise.all(browsers.map((each) => each.stop()));
  rmSync(folder, { recursive: true });
});

/** Faults this frequent leave no time to rebalance, so after the first each one hits all 150 rooms. */
function scenario(fault: string): string {
  const all = "talkers: 1, media: light, layer_switch_every: 3s";
  return `
duration: ${firstMs + trials * everyMs + 2 * unrelatedMs}ms
seed: 1
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 8}
rooms:
  - {${all}, count: 110, size: {min: 2, max: 12, mean: 4}, cameras: 4, tiles: 3}
  - {${all}, count: 38, size: {min: 10, max: 150, mean: 28}, cameras: "35%", tiles: 3, resubscribe_every: 20s, churn_every: 200s}
  - {${all}, count: 2, size: 250, cameras: 2, tiles: 2}
faults:
  - {at: ${firstMs}ms, times: ${trials + 1}, every: ${everyMs}ms, target: "worker:busiest", ${fault}}
`;
}

/** Chromium publishes 720p to a Chromium and a Firefox. All three are 80 ms away. */
async function startCall(browsers: Browsers, gateways: string[], room: string) {
  const token = async (room: string, name: string) => {
    const who = ["--room", room, "--identity", name, "--display-name", name];
    return lantern("token", "--credentials", inFolder("credentials/admin"), ...who);
  };
  const rig = { browsers, cluster: { gateways, dev: { token } } };
  const links: Link[] = [];
  const enter = async (engine: Engine, name: string = engine) => {
    const link = Object.assign(new Link(), { delayMs: 80, loss, uplinkLoss: loss });
    links.push(link);
    const url = await Promise.all(gateways.map((gateway) => link.toGateway(gateway)));
    return Participant.join(rig, engine, room, name, { link, url });
  };
  const everybody = await Promise.all([enter("chromium", "publisher"), enter("chromium"), enter("firefox")]);
  const [publisher, ...viewers] = everybody;
  await Promise.all(viewers.map((viewer) => resizeTile(viewer, 1280)));
  await publisher.publish({ width: 1280, fps: 30, busy: true });
  const end = async () => {
    await Promise.all(everybody.map((each) => each.leave()));
    for (const link of links) link.close();
  };
  return { viewers, end };
}

/** A viewer's state just before a fault. */
async function ready(viewer: Participant) {
  const gaps = new Gaps(viewer);
  await gaps.begin();
  return { gaps, owner: await viewer.worker(), width: (await viewer.inbound("video"))[0]?.frameWidth };
}

test.each([
  { fault: "kill", rest: "restart_after", limit: 2000 },
  { fault: "pause", rest: "for", limit: 2000 },
  { fault: "drain", rest: "restart_after", limit: 200 },
])("loaded $fault", async ({ fault, rest, limit }) => {
  writeFileSync(inFolder("loaded.yaml"), scenario(`do: ${fault}, ${rest}: ${awayMs}ms`));
  const args = ["sim", "loaded.yaml", "--credentials", "credentials", "--report", "report.json"];
  const sim = spawn(inFolder("lantern"), args, { cwd: folder, stdio: ["ignore", "inherit", "pipe"] });
  const exited = once(sim, "exit");
  onTestFinished(() => void sim.kill());
  const lines = createInterface(sim.stderr)[Symbol.asyncIterator]();
  const next = async (pattern: RegExp) => {
    for (let line = await lines.next(); !line.done; line = await lines.next()) {
      const found = pattern.exec(line.value)?.[1];
      if (found) return found;
    }
    throw new Error(`the simulator ended before ${pattern}`);
  };

  const gateways = (await next(/^gateways: (.*)/)).split(" ");
  // The simulator names its victim just before it strikes.
  const nextVictim = () => next(/worker:busiest: (\S+)/);
  await nextVictim();
  let at = Date.now();
  const rows = new Map<string, Gaps>();
  for (let trial = 0; trial < trials; trial++) {
    const calls = await Promise.all(
      browsers.map((each, i) => startCall(each, gateways, `browsers-${trial}-${i}`)),
    );
    await sleep(at + everyMs - 1000 - Date.now());
    const viewers = await Promise.all(calls.flatMap(({ viewers }) => viewers.map(ready)));
    const victim = await nextVictim();
    at = Date.now();
    await sleep(unrelatedMs);
    for (const { gaps, owner, width } of viewers) {
      expect.soft(width, `${gaps.viewer.name} had a picture before the fault`).toBeGreaterThan(0);
      if (owner !== victim) continue;
      await gaps.end(at, at + unrelatedMs);
      console.log(gaps.row(`${fault} ${trial + 1}, ${width} wide`));
      if (width === 1280) rows.set(gaps.viewer.name, rows.get(gaps.viewer.name)?.add(gaps) ?? gaps);
    }
    await Promise.all(calls.map(({ end }) => end()));
  }
  await exited;

  const report = JSON.parse(readFileSync(inFolder("report.json"), "utf8"));
  const affected = report.faults?.map((each: { affected: number }) => each.affected);
  console.log(`Each ${fault} also hit this many people: ${affected}`);
  for (const row of rows.values()) {
    console.log(row.row(`loaded ${fault}`));
    expect.soft(row.longest).toBeLessThan(limit);
  }
  expect(rows.size, report.error).toBeGreaterThan(0);
});
