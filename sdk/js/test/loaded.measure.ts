// The gaps of real browsers whose worker also serves some 2,000 simulated people. `lantern sim` makes
// that load and the faults, and TRIALS sets the number of each. It wants 16 cores.
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Browsers } from "./browsers.js";
import { build } from "./cluster.js";
import { Gaps } from "./gaps.js";
import { Participant, sleep } from "./participant.js";

const trials = Number(process.env.TRIALS ?? 30);
// The browsers settle before the first fault. The interval is out of step with their timers.
const [firstMs, everyMs] = [6000, unrelatedMs + 411];

const folder = mkdtempSync(join(tmpdir(), "lantern-loaded-"));
const inFolder = (name: string) => join(folder, name);
const lantern = (...args: string[]) => execFileSync(inFolder("lantern"), args, { encoding: "utf8" }).trim();
const browsers = new Browsers();

beforeAll(() => {
  build(folder, "./cmd/lantern");
  lantern("credentials", "init", inFolder("credentials"));
});

afterAll(async () => {
  await browsers.stop();
  rmSync(folder, { recursive: true });
});

/** Faults this frequent leave no time to rebalance, so after the first each one hits all 150 rooms. */
function scenario(fault: string): string {
  const all = "talkers: 1, media: light, layer_switch_every: 3s";
  return `
duration: ${firstMs + trials * everyMs}ms
seed: 1
cluster: {workers: 2, gateways: 2, store_nodes: 3, loops: 8}
rooms:
  - {${all}, count: 110, size: {min: 2, max: 12, mean: 4}, cameras: 4, tiles: 3}
  - {${all}, count: 38, size: {min: 10, max: 150, mean: 28}, cameras: "35%", tiles: 3, resubscribe_every: 20s, churn_every: 200s}
  - {${all}, count: 2, size: 250, cameras: 2, tiles: 2}
faults:
  - {at: ${firstMs}ms, times: ${trials}, every: ${everyMs}ms, target: "worker:busiest", ${fault}}
`;
}

async function startCall(gateways: string[]): Promise<Participant[]> {
  const token = async (room: string, name: string) =>
    lantern(
      "token",
      "--credentials",
      inFolder("credentials/admin"),
      "--room",
      room,
      "--identity",
      name,
      "--display-name",
      name,
    );
  const rig = { browsers, cluster: { gateways, dev: { token } } };
  const call = await Promise.all(
    (["chromium", "firefox"] as const).map((e) => Participant.join(rig, e, "browsers")),
  );
  await Promise.all(call.map((each) => each.publish({ width: 640, fps: 30 })));
  return call;
}

test.each([
  { fault: "kill", rest: "restart_after: 500ms", limit: 2000 },
  { fault: "pause", rest: "for: 1s", limit: 2000 },
  { fault: "drain", rest: "restart_after: 100ms", limit: 200 },
])("loaded $fault", async ({ fault, rest, limit }) => {
  writeFileSync(inFolder("loaded.yaml"), scenario(`do: ${fault}, ${rest}`));
  const args = ["sim", "loaded.yaml", "--credentials", "credentials", "--report", "report.json"];
  const sim = spawn(inFolder("lantern"), args, { cwd: folder, stdio: ["ignore", "inherit", "pipe"] });
  const exited = once(sim, "exit");
  onTestFinished(() => void sim.kill());

  let rows: Gaps[] = [];
  const affected: number[] = [];
  const hits: boolean[] = [];
  let owner = "";
  const ready = async () => {
    await Promise.all(rows.map((row) => row.begin()));
    owner = (await rows[0]?.viewer.worker()) ?? "";
  };
  for await (const line of createInterface(sim.stderr)) {
    const gateways = /^gateways: (.*)/.exec(line)?.[1];
    if (gateways) rows = (await startCall(gateways.split(" "))).map((viewer) => new Gaps(viewer));
    // The simulator names its victim just before it strikes.
    const victim = /worker:busiest: (\S+)/.exec(line)?.[1];
    if (!victim) {
      if (!hits.length) await ready();
      continue;
    }
    const at = Date.now();
    hits.push(victim === owner);
    await sleep(unrelatedMs);
    if (victim === owner) await Promise.all(rows.map((row) => row.end(at, at + unrelatedMs)));
    await ready();
    if (hits.length === trials) await Promise.all(rows.map((row) => row.viewer.leave()));
  }
  await exited;

  const report = JSON.parse(readFileSync(inFolder("report.json"), "utf8"));
  for (const [index, hit] of hits.entries()) if (hit) affected.push(report.faults[index].affected);
  console.log(`Each ${fault} that hit the browsers also hit this many people: ${affected.join(", ")}`);
  for (const row of rows) {
    console.log(row.row(`loaded ${fault}`));
    expect.soft(row.longest).toBeLessThan(limit);
  }
  expect(affected.length, report.error).toBeGreaterThan(0);
});
