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
