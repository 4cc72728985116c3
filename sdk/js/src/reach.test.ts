import { expect, test } from "vitest";
import { Reach, readPath, readTraffic } from "./reach.js";

test("an unanswered check counts as losing the worker", () => {
  const reach = new Reach();
  const timeline = [
    [0, 10, 1, false],
    [9000, 10, 1, false], // A quiet room.
    [9100, 10, 2, false],
    [9600, 10, 2, false],
    [9700, 10, 3, true],
    [9800, 11, 3, false],
  ] as const;
  for (const [now, heard, checksSent, lost] of timeline) {
    expect(reach.lost({ heard, checksSent, videoPacketsSent: 0, down: false }, now), `at ${now}`).toBe(lost);
  }
});

// Bug 4600.
test("a standby's check shows that the worker's silence is no stall of the browser's own network", () => {
  const reach = new Reach();
  const timeline = [
    [0, 10, 1, false],
    [200, 10, 2, false], // It may have left together with the worker's last packet.
    [600, 10, 2, false],
    [800, 10, 3, true],
    [2000, 10, 3, true],
    [2200, 11, 3, false],
  ] as const;
  for (const [now, heard, standbyChecks, only] of timeline) {
    reach.lost({ heard, standbyChecks, checksSent: 1, videoPacketsSent: 0, down: false }, now);
    expect(reach.heardOnlyStandby, `at ${now}`).toBe(only);
  }
});

test("a check that is only as late as the pongs does not count", () => {
  const [reach, traffic] = [new Reach(), { heard: 10, videoPacketsSent: 0, down: false }];
  reach.lost({ ...traffic, checksSent: 1 }, 0);
  const lost = (now: number, lagMs: number) => reach.lost({ ...traffic, checksSent: 2 }, now, () => lagMs);
  expect([lost(100, 0), lost(1500, 1400), lost(1800, 1400)]).toEqual([false, false, true]);
});

test("a probe counts that the worker has sent, and that does not come", () => {
  const lost = (sent: boolean, heard: number) => {
    const [reach, idle] = [new Reach(), { checksSent: 1, videoPacketsSent: 0, down: false }];
    reach.probing({ ...idle, heard: 10 }, 80, 1000);
    if (sent) expect(reach.probed(1020)).toBe(180);
    return [1190, 1200].map((now) => reach.lost({ ...idle, heard }, now));
  };
  expect(lost(true, 10)).toEqual([false, true]);
  expect([...lost(true, 11), ...lost(false, 10)]).not.toContain(true);
});

test("so does video that goes unacknowledged, and a replaced pair does not undo that", () => {
  const reach = new Reach();
  const lost = (now: number, heard: number) =>
    reach.lost({ heard, checksSent: 1, videoPacketsSent: now, down: false }, now);
  expect([lost(0, 10), lost(150, 10), lost(700, 10), lost(750, 10), lost(900, 0), lost(1000, 1)]).toEqual([
    false,
    false,
    false,
    true,
    true,
    false,
  ]);
});

test("checks of an earlier owner, or over another interface, are not counted", () => {
  const pair = (id: string, remoteCandidateId: string, requestsSent: number) =>
    ({ id, type: "candidate-pair", remoteCandidateId, requestsSent }) as const;
  const checks = (selectedCandidatePairId: string) => {
    const stats = [
      { id: "old", address: "192.0.2.1", port: 4000 },
      { id: "new", address: "192.0.2.2", port: 4000 },
      { id: "transport", selectedCandidatePairId },
      pair("to old", "old", 100),
      pair("wifi", "new", 1),
      pair("vpn", "new", 10),
    ];
    return readTraffic(new Map(stats.map((each) => [each.id, each])), ["192.0.2.2:4000"], false).checksSent;
  };
  expect([checks("wifi"), checks("to old")]).toEqual([1, 11]);
});

test("a path through a relay is named so, even if its candidate is peer-reflexive", () => {
  const stats = (local: object) =>
    new Map<string, unknown>([
      ["transport", { selectedCandidatePairId: "pair" }],
      ["pair", { id: "pair", localCandidateId: "local" }],
      ["local", { id: "local", candidateType: "prflx", protocol: "udp", ...local }],
    ]);
  expect([readPath(stats({})), readPath(stats({ relayProtocol: "tls" }))]).toEqual([
    "prflx/udp",
    "relay/tls",
  ]);
});

test("a moment without a pair, as in Firefox's ICE restart, is not held against the worker", () => {
  const reach = new Reach();
  const lost = (down: boolean, now: number) =>
    reach.lost({ heard: 0, checksSent: 0, videoPacketsSent: 0, down }, now);
  expect([lost(false, 0), lost(true, 150), lost(false, 300), lost(false, 900)]).not.toContain(true);
});
