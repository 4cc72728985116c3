import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import * as timing from "./timing.js";

test("the timeouts are those of the protocol", () => {
  const protocol = readFileSync(new URL("../../../docs/protocol.md", import.meta.url), "utf8");
  const rows = [...protocol.matchAll(/^\| ([\w -]+) \| (\d+) \|/gm)].map(([, name, ms]) => [
    name,
    Number(ms),
  ]);
  expect(Object.fromEntries(rows)).toEqual({
    Silence: timing.silenceMs,
    Stall: timing.stallMs,
    Steady: timing.steadyAfterMs,
    "Idle interval": timing.idleIntervalMs,
    Beat: timing.beatIntervalMs,
    "Keep-alive": timing.keepAliveMs,
    "Dial timeout": timing.dialTimeoutMs,
    "First back-off": timing.firstBackoffMs,
    "Last back-off": timing.lastBackoffMs,
    "Dark back-off": timing.darkBackoffMs,
    Settled: timing.settledAfterMs,
    Lost: timing.lostAfterMs,
    "Probe margin": timing.probeMarginMs,
    Leap: timing.leapLastsMs,
    "Longest gap": timing.longestGapMs,
  });
});

test.each([
  ["a first failure", () => timing.backoffMs(1), 50, 100],
  ["many failures", () => timing.backoffMs(9999), 1000, 2000],
  ["a hint", () => timing.backoffMs(1, 4000), 4000, 6000],
  ["a third dial", () => timing.dialWaitLimitMs(3, 50), 400, 500],
  ["a fifth dial", () => timing.dialWaitLimitMs(5, 50), 1600, 2000],
])("the waits after %s are spread over their range", (_, wait, least, most) => {
  const waits = Array.from({ length: 1000 }, wait);
  expect(Math.min(...waits)).toBeGreaterThanOrEqual(least);
  expect(Math.max(...waits)).toBeLessThanOrEqual(most);
  expect(Math.max(...waits) - Math.min(...waits)).toBeGreaterThan(0.9 * (most - least));
});
