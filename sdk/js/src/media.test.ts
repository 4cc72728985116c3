import { create } from "@bufbuild/protobuf";
import { expect, onTestFinished, test, vi } from "vitest";
import { RouteSchema } from "./gen/signalpb/signal_pb.js";
import { Media, type MediaListener } from "./media.js";
import type { Blueprint, Peer } from "./peer.js";
import type { Session } from "./session.js";
import { type Steered, Steering } from "./steering.js";

vi.mock("./peer.js", () => ({ draft: async () => ({ transport: {} }) }));

test.each([
  ["relay", 1],
  ["host", 0],
])(
  "a Firefox on a %s path asks for %i new connections once its TURN sockets run short",
  async (candidateType, asked) => {
    vi.useFakeTimers();
    onTestFinished(() => void vi.useRealTimers());
    const request = vi.fn(() => ({ decided: Promise.resolve({}) }));
    const session = { request, reportAtBeat: vi.fn() } as unknown as Session;
    const media = new Media(session, { transport: {} } as Blueprint, "all", {} as MediaListener);
    const stats = { pair: { selected: true, localCandidateId: "local" }, local: { candidateType } };
    const getStats = async () => new Map(Object.entries(stats));
    const connection = Object.assign(new EventTarget(), { getStats }) as unknown as RTCPeerConnection;
    const steering = new Steering(connection, {
      route: () => create(RouteSchema),
      enqueue: (step: () => void) => step(),
      describe: async () => {},
    } as unknown as Steered);
    media.peer = { secured: true, steering, connection } as Peer;
    const candidate = { candidate: "candidate:0 1 UDP 1 192.0.2.1 9 typ relay" };
    for (let restarts = 0; restarts < 4; restarts++) {
      expect(request).not.toHaveBeenCalled();
      steering.regather();
      for (let left = 24; left > 0; left--)
        connection.dispatchEvent(Object.assign(new Event("icecandidate"), { candidate }));
      await vi.advanceTimersByTimeAsync(2000);
    }
    expect(request).toHaveBeenCalledTimes(asked);
  },
);

test("a browser that gets only the worker's reports asks for one probe when they stop", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const send = vi.fn();
  const session = { send, reportAtBeat: vi.fn() } as unknown as Session;
  const media = new Media(session, {} as Blueprint, "all", { served: () => true } as MediaListener);
  const pair = { type: "candidate-pair", bytesReceived: 0 };
  media.peer = {
    secured: true,
    route: create(RouteSchema, { addresses: ["worker:1"] }),
    steering: { astray: async () => false, addresses: ["worker:1"] },
    connection: { getStats: async () => new Map([["pair", pair]]) },
  } as unknown as Peer;
  const look = async (times: number) => {
    for (let left = times; left > 0; left--) {
      await vi.advanceTimersByTimeAsync(200);
      await media.checkReach(false);
    }
    await vi.advanceTimersByTimeAsync(0);
  };
  for (let second = 0; second < 3; second++) {
    pair.bytesReceived++;
    await look(5);
  }
  expect(send).not.toHaveBeenCalled();
  await look(2);
  expect(send.mock.calls).toEqual([[{ case: "report", value: { probe: true } }]]);
  await look(10);
  expect(send).toHaveBeenCalledOnce();
});

// Bug 4600.
test.each([
  ["counts", 1, true],
  ["does not count", undefined, false],
])(
  "an idle browser that %s its standby's checks (%s) waits out a silence: %s",
  async (_, requestsReceived, waits) => {
    vi.useFakeTimers();
    onTestFinished(() => void vi.useRealTimers());
    const session = { send: vi.fn(), reportAtBeat: vi.fn() } as unknown as Session;
    const media = new Media(session, {} as Blueprint, "all", { served: () => true } as MediaListener);
    const stats = {
      pair: { type: "candidate-pair", remoteCandidateId: "standby", requestsReceived },
      standby: { address: "standby", port: 1 },
    };
    media.peer = {
      secured: true,
      route: create(RouteSchema, { addresses: ["worker:1"] }),
      steering: { astray: async () => false, addresses: ["worker:1"], hasStandby: true },
      connection: { getStats: async () => new Map(Object.entries(stats)) },
    } as unknown as Peer;
    for (let looks = 0; looks < 9; looks++) {
      await vi.advanceTimersByTimeAsync(200);
      await media.checkReach(false);
    }
    expect([media.heard, media.patient]).toEqual([waits, waits]);
  },
);

/** A talker 80 ms from a worker which reports every second, and warns as internal/media/plane does. Her losses begin just after a report. */
async function talker(loses: { up: boolean; down: boolean; talk?: boolean; gateway?: boolean }) {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const oneWayMs = 40;
  const route = create(RouteSchema, { addresses: ["worker:1"], relayAddresses: ["relay:1"], transport: 1n });
  const request = vi.fn(() => ({ decided: Promise.resolve({}) }));
  let lostAt = Number.POSITIVE_INFINITY;
  const lost = () => performance.now() >= lostAt;
  const tell = (probed: boolean) => {
    const silentMs = loses.up ? performance.now() - lostAt - oneWayMs : 0;
    setTimeout(() => media.route({ ...route, probed, unheardMs: silentMs >= 500 ? silentMs : 0 }), oneWayMs);
  };
  const send = ({ value }: { value: { probe?: boolean } }) => {
    if (value.probe && !loses.gateway) setTimeout(() => tell(true), oneWayMs);
  };
  const session = { request, send, reportAtBeat: vi.fn() } as unknown as Session;
  const listener = { stateChanged: () => {}, served: () => true } as MediaListener;
  const media = new Media(session, { transport: {} } as Blueprint, "all", listener);
  const pair = { type: "candidate-pair", bytesReceived: 0 };
  const sound = { type: "outbound-rtp", packetsSent: 0 };
  media.peer = {
    secured: true,
    route,
    follow: async () => {},
    steering: { astray: async () => false, addresses: route.addresses },
    connection: { getStats: async () => new Map(Object.entries({ pair, sound })) },
  } as unknown as Peer;
  setInterval(() => media.checkReach(false), 100);
  setInterval(() => (lost() && loses.talk) || sound.packetsSent++, 20);
  setInterval(() => (lost() && loses.down) || pair.bytesReceived++, 1000);
  await vi.advanceTimersByTimeAsync(5001);
  expect(request).not.toHaveBeenCalled();
  lostAt = performance.now();
  // The worker looks every 100 ms, so each warning may be that late.
  if (loses.up) setTimeout(() => setInterval(() => tell(false), 600), oneWayMs);
  // The request, TCP and ICE take a round trip each, and DTLS takes two.
  await vi.advanceTimersByTimeAsync(2000 - 5 * 2 * oneWayMs);
  return request;
}

test.each([
  ["a browser whose uplink alone is blocked", false],
  ["a lone talker who loses her UDP", true],
])("%s asks for a relay in time to be heard within two seconds", async (_, down) => {
  const request = await talker({ up: true, down });
  expect(request.mock.calls).toMatchObject([[{ case: "reconnect", value: { relayed: true } }]]);
});

test.each([
  ["has stopped sending", { talk: true }],
  ["does not reach her gateway either", { gateway: true }],
])("somebody who is unheard, and %s, asks for no relay", async (_, too) => {
  const request = await talker({ up: true, down: false, ...too });
  await vi.advanceTimersByTimeAsync(3000);
  expect(request).not.toHaveBeenCalled();
});

test("a relayed listener whose relay crashes with her worker asks for another within a second", async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const route = create(RouteSchema, {
    addresses: ["relay:1"],
    relayAddresses: ["relay:1"],
    transport: 1n,
    keyed: true,
  });
  const request = vi.fn(() => ({ decided: Promise.resolve({}) }));
  const send = ({ value }: { value: { probe?: boolean } }) => {
    if (value.probe) setTimeout(() => media.route({ ...route, probed: true }), 10);
  };
  const session = { request, send, reportAtBeat: vi.fn() } as unknown as Session;
  const listener = { stateChanged: () => {}, rescued: () => {} } as MediaListener;
  const media = new Media(session, { transport: {} } as Blueprint, "all", listener);
  media.peer = {
    secured: true,
    route,
    follow: async () => {},
    steering: { astray: async () => false, addresses: route.addresses },
    connection: { getStats: async () => new Map([["pair", { type: "candidate-pair", bytesReceived: 1 }]]) },
  } as unknown as Peer;
  await vi.advanceTimersByTimeAsync(80);
  media.attached(2n, false, false);
  await vi.advanceTimersByTimeAsync(220);
  await media.checkReach(true);
  setInterval(() => media.checkReach(false), 100);
  await vi.advanceTimersByTimeAsync(700);
  expect(request).toHaveBeenCalledOnce();
});

test.each([
  ["relay:1", 1],
  ["worker:1", 0],
])(
  "on a route to %s, a new network and a handoff together take %i restarts of its own",
  async (address, restarts) => {
    const session = { reportAtBeat: vi.fn() } as unknown as Session;
    const media = new Media(session, {} as Blueprint, "all", { served: () => true } as MediaListener);
    onTestFinished(() => media.close());
    const regather = vi.fn();
    media.peer = {
      secured: true,
      route: create(RouteSchema, { addresses: [address], relayAddresses: ["relay:1"] }),
      steering: { regather, detour: regather, astray: async () => false },
      connection: { getStats: async () => undefined },
      close: vi.fn(),
    } as unknown as Peer;
    media.suspectNetwork();
    media.attached(2n, false, true);
    await media.checkReach(true);
    expect(regather).toHaveBeenCalledTimes(restarts);
  },
);

// Bug 4803.
test("a posted route leads to the standby's own pair, though it skips an epoch", () => {
  const session = { reportAtBeat: vi.fn() } as unknown as Session;
  const media = new Media(session, {} as Blueprint, "all", {} as MediaListener);
  onTestFinished(() => media.close());
  const route = (iceUfrag: string) => create(RouteSchema, { iceUfrag, keyed: true, transport: 1n });
  const follow = vi.fn(async () => {});
  media.peer = { secured: true, route: route("first"), follow, close: vi.fn() } as unknown as Peer;
  media.attached(1n, true, false);
  media.posted(3n, route("third"));
  expect(follow).toHaveBeenCalledWith(expect.objectContaining({ iceUfrag: "third" }), true);
});
