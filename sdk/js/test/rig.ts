import { monitorEventLoopDelay } from "node:perf_hooks";
import { afterAll, beforeAll, beforeEach } from "vitest";
import { Browsers } from "./browsers.js";
import { Cluster } from "./cluster.js";

/** Gives a test file a cluster and browsers, for as long as it runs. */
export function useRig(env: () => Record<string, string> = () => ({})) {
  const rig = { cluster: new Cluster(), browsers: new Browsers() };
  beforeAll(() => rig.cluster.start(env()));
  beforeEach(({ onTestFailed }) => {
    onTestFailed(async () => console.log(rig.cluster.workerLogs(), await rig.browsers.report()));
    return rig.cluster.whole();
  });
  afterAll(async () => {
    await rig.browsers.stop();
    await rig.cluster.stop();
  });
  return rig;
}

/**
 * Runs a trial in which no packet may be lost. A worker that wakes from a stall of 300 ms drops its
 * queue on purpose, so a failure beside a stall of the machine is no verdict, and the trial is held
 * again. Only this process's own clock says that there was one. The trial returns its comparisons,
 * and only those can be void: a wait that fails is final.
 */
export async function lossless(trial: () => Promise<() => void>): Promise<void> {
  for (let held = 1; ; held++) {
    const delay = monitorEventLoopDelay();
    delay.enable();
    const compare = await trial().finally(() => delay.disable());
    try {
      return compare();
    } catch (failure) {
      const stallMs = delay.max / 1e6;
      if (stallMs < 250 || held === 8) throw failure;
      console.log(`void, as the machine stalled for ${stallMs} ms: ${failure}`);
    }
  }
}
