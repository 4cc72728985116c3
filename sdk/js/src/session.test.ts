import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { afterEach, beforeEach, describe, expect, onTestFinished, test, vi } from "vitest";
import { knownBug } from "../test/knownbug.js";
import { gone } from "./errors.js";
import { Error_Code, TransportSchema } from "./gen/signalpb/room_pb.js";
import {
  ClientMessageSchema,
  RouteSchema,
  ServerMessageSchema,
  Waiting_Reason,
} from "./gen/signalpb/signal_pb.js";
import { Session, type SessionId } from "./session.js";
import { signalUrl } from "./socket.js";
import { dialTimeoutMs, lastBackoffMs } from "./timing.js";

/** Stands in for the browser's WebSocket, and plays the gateway. */
class Wire {
  static OPEN = 1;
  static newest: Wire;
  /** How long each coming dial takes. Those beyond the list take no time. */
  static dialsMs: number[] = [];
  closed = false;
  position = 0n;
  readonly readyState = Wire.OPEN;
  readonly heard: unknown[] = [];
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: Uint8Array }) => void;

  constructor(readonly url: string) {
    Wire.newest = this;
    setTimeout(() => this.onopen?.(), Wire.dialsMs.shift());
  }

  send(data: Uint8Array): void {
    const { kind, position } = fromBinary(ClientMessageSchema, data);
    this.heard.push(kind);
    this.position = position;
  }

  close(): void {
    this.closed = true;
  }

  say(kind: MessageInitShape<typeof ServerMessageSchema>["kind"], epoch = 1n): void {
    this.onmessage?.({
      data: toBinary(ServerMessageSchema, create(ServerMessageSchema, { epoch, kind })),
    });
  }
}

function setUp(urls = ["a", "b"], ready = true, previous?: SessionId, store?: bigint) {
  const listener = {
    attached: vi.fn(),
    served: vi.fn(),
    waiting: vi.fn(),
    needsNoGateway: vi.fn(),
    dark: vi.fn(),
    route: vi.fn(),
    event: vi.fn(),
    news: vi.fn(),
    ended: vi.fn(),
  };
  const gate = { admit: (_: bigint, __: unknown, verdict: (passed: boolean) => void) => verdict(true) };
  const session = new Session({ urls, gate, previous, store }, listener);
  if (ready) session.join("t", create(TransportSchema));
  vi.advanceTimersByTime(1);
  return { session, listener };
}

function seat(urls?: string[]) {
  const made = setUp(urls);
  const value = {
    room: "r",
    participant: 4,
    roster: { position: 10n },
    route: { ssrcs: [8], transportSequence: 9 },
  };
  Wire.newest.say({ case: "attached", value });
  return made;
}

beforeEach(() => {
  vi.useFakeTimers();
  Wire.dialsMs = [];
  vi.stubGlobal("WebSocket", Wire);
});
afterEach(() => vi.clearAllTimers());

test("an unanswered join is repeated elsewhere with its secret, as a retry", () => {
  setUp();
  const [first] = Wire.newest.heard as [{ value: object }];
  Wire.newest.onclose?.();
  vi.advanceTimersByTime(10);
  expect(first.value).toMatchObject({ retry: false });
  expect(Wire.newest).toMatchObject({
    url: "b",
    heard: [{ case: "join", value: { ...first.value, retry: true, ageMs: 2 } }],
  });
});

describe("after the crash of a large gateway", () => {
  function crash(needsNoGateway: boolean) {
    const random = vi.spyOn(Math, "random").mockReturnValue(0.5);
    onTestFinished(() => random.mockRestore());
    const { session, listener } = seat();
    listener.needsNoGateway.mockReturnValue(needsNoGateway);
    const lost = Wire.newest;
    lost.say({ case: "pong", value: { redialSpreadMs: 1000 } });
    lost.onclose?.();
    vi.advanceTimersByTime(10);
    return { session, dialled: () => Wire.newest !== lost };
  }

  test("a browser that can wait dials within the spread", () => {
    const { dialled } = crash(true);
    vi.advanceTimersByTime(480);
    expect(dialled()).toBe(false);
    vi.advanceTimersByTime(20);
    expect(dialled()).toBe(true);
  });

  test("one with no standby dials at once", () => expect(crash(false).dialled()).toBe(true));

  test.each<[string, (session: Session) => unknown]>([
    ["a request", (session) => session.request({ case: "leave", value: {} })],
    ["a stall of its media", (session) => session.idle({ ms: 150 })],
    ["the end of its media", (session) => session.probe()],
  ])("%s ends the wait", (_, press) => {
    const { session, dialled } = crash(true);
    press(session);
    vi.advanceTimersByTime(1);
    expect(dialled()).toBe(true);
  });
});

// Bug 4920.
test.each([
  [true, 500, 1000],
  [false, 1000, 2000],
])("a page that has lost its worker too (%s) dials dead gateways every %i to %i ms", (dark, least, most) => {
  seat().listener.dark.mockReturnValue(dark);
  const waits = Array.from({ length: 30 }, () => {
    const [refused, at] = [Wire.newest, performance.now()];
    Wire.dialsMs = [dialTimeoutMs];
    refused.onclose?.();
    while (Wire.newest === refused) vi.advanceTimersByTime(1);
    return performance.now() - at;
  }).slice(10);
  expect(Math.min(...waits)).toBeGreaterThanOrEqual(least);
  expect(Math.max(...waits)).toBeLessThanOrEqual(most);
});

test("a standby that the owner has heard of is not confirmed again", () => {
  seat();
  const confirms = (confirmedStandby: bigint) => {
    const before = Wire.newest.heard.length;
    Wire.newest.say({ case: "attached", value: { confirmedStandby, route: { standby: 7n } } });
    return Wire.newest.heard.length - before;
  };
  expect([confirms(7n), confirms(6n)]).toEqual([0, 1]);
});

test("the dial does not wait for the token", () => {
  const { session } = setUp(undefined, false);
  const first = Wire.newest;
  vi.advanceTimersByTime(2000);
  session.idle();
  expect(first.heard).toEqual([]);
  session.join("t", create(TransportSchema));
  expect(first).toMatchObject({ closed: false, heard: [{ case: "join", value: { token: "t" } }] });
});

test("a hole in the feed is fetched by a resume, and not skipped", () => {
  const { listener } = seat();
  Wire.newest.say({ case: "feed", value: { first: 11n, last: 13n, events: [{ position: 12n }] } });
  Wire.newest.say({ case: "feed", value: { first: 15n, last: 15n, events: [{ position: 15n }] } });
  vi.advanceTimersByTime(10);
  expect(listener.event.mock.calls).toMatchObject([[{ position: 12n }]]);
  expect(Wire.newest.heard).toMatchObject([
    { case: "resume", value: { participant: 4, position: 13n, ssrcs: [8], transportSequence: 9 } },
  ]);
});

test("a late route takes no SSRC back, and its owner is told of the newest", () => {
  const { session, listener } = seat();
  session.noteRoute(create(RouteSchema, { ssrcs: [12, 14] }));
  Wire.newest.say({ case: "route", value: { ssrcs: [8] } });
  expect(listener.route.mock.lastCall).toMatchObject([{ ssrcs: [12], confirm: true }]);
  Wire.newest.onclose?.();
  vi.advanceTimersByTime(10);
  expect(Wire.newest.heard).toMatchObject([{ case: "resume", value: { ssrcs: [12, 14] } }]);
});

test("a new transport starts from its own SSRCs", () => {
  const { listener } = seat();
  Wire.newest.say({ case: "route", value: { transport: 5n, ssrcs: [2] } });
  expect(listener.route.mock.lastCall).toMatchObject([{ ssrcs: [2], confirm: false }]);
});

test("a feed ahead of the first attachment is ignored", () => {
  const { listener } = setUp();
  Wire.newest.say({ case: "feed", value: { first: 1n, last: 7n, events: [{ position: 7n }] } });
  expect(listener.event).not.toHaveBeenCalled();
});

test("a gateway that does not answer a probe is left", () => {
  const { session } = seat();
  session.probe();
  Wire.newest.say({ case: "pong", value: {} });
  vi.advanceTimersByTime(400);
  expect(Wire.newest.url).toBe("a");
  session.probe();
  vi.advanceTimersByTime(400);
  expect(Wire.newest.url).toBe("b");
});

test("a pause that is over does not slow the leaving of its gateway", () => {
  const { session } = seat();
  const first = Wire.newest;
  Wire.dialsMs = Array(100).fill(1e9);
  for (const tripMs of [4000, 0]) {
    session.probe();
    vi.advanceTimersByTime(tripMs);
    first.say({ case: "pong", value: {} });
  }
  const last = Wire.newest;
  expect(first.closed).toBe(false);
  session.probe();
  vi.advanceTimersByTime(450);
  expect(Wire.newest).not.toBe(last);
});

test("an idle client probes after the idle interval, and so leaves a silent gateway", () => {
  const { session } = seat();
  const idleFor = (ms: number) => {
    for (let left = ms; left > 0; left -= 100) {
      vi.advanceTimersByTime(100);
      session.idle();
    }
  };
  idleFor(1100);
  expect(Wire.newest.heard).not.toContainEqual(expect.objectContaining({ case: "ping" }));
  idleFor(500);
  expect(Wire.newest.url).toBe("b");
});

test.each<[string, (session: Session) => unknown]>([
  [
    "has a request waiting",
    (session) => session.request({ case: "leave", value: {} }).decided.catch(() => {}),
  ],
  ["is idle, and has a standby", (session) => setTimeout(() => session.idle({ ms: 0, covered: true }), 300)],
])("a client that %s adds no dial to a stall, and leaves a frozen gateway within 2 s", (_, need) => {
  const { session } = seat();
  Wire.dialsMs = Array(100).fill(1e9);
  need(session);
  vi.advanceTimersByTime(1400);
  expect(Wire.newest.url).toBe("a");
  vi.advanceTimersByTime(200);
  expect(Wire.newest.url).toBe("b");
  vi.advanceTimersByTime(2000);
  expect(100 - Wire.dialsMs.length).toBeLessThanOrEqual(3);
});

test("a worker is not blamed until a later ping has been answered", () => {
  const { session } = seat();
  const askedAt = performance.now();
  expect(session.lagSince(askedAt)).toBe(Number.POSITIVE_INFINITY);
  vi.advanceTimersByTime(40);
  Wire.newest.say({ case: "pong", value: {} });
  expect(session.lagSince(askedAt)).toBe(40);
});

test("answered requests spare the routine pings, and a listener still shows that it is there", () => {
  const { session } = seat();
  const pings = () => Wire.newest.heard.filter((each) => (each as { case: string }).case === "ping").length;
  for (let position = 11n; position <= 24n; position++) {
    if (position <= 20n) session.send({ case: "confirm", value: {} });
    expect(pings()).toBe(0);
    vi.advanceTimersByTime(position <= 20n ? 3000 : 1800);
    Wire.newest.say({ case: "feed", value: { first: position, last: position } });
  }
  expect(pings()).toBe(1);
});

test("a pong may wait behind a backlog", () => {
  const { session } = seat();
  session.probe();
  for (let position = 11n; position < 20n; position++) {
    vi.advanceTimersByTime(200);
    Wire.newest.say({ case: "feed", value: { first: position, last: position } });
  }
  expect(Wire.newest.url).toBe("a");
  vi.advanceTimersByTime(400);
  expect(Wire.newest.url).toBe("b");
});

test.each([
  [3000, 15_000],
  [13_000, 60_000],
])("a roster that takes %i ms to arrive gets through in the end", (takesMs, limitMs) => {
  const { session } = setUp();
  let [wire, waited] = [Wire.newest, 0];
  for (let elapsed = 0; elapsed < limitMs && waited < takesMs; elapsed += 100) {
    vi.advanceTimersByTime(100);
    session.idle();
    [wire, waited] = [Wire.newest, wire === Wire.newest && wire.onmessage ? waited + 100 : 0];
  }
  expect(waited).toBe(takesMs);
  expect(session.slowUntil).toBeGreaterThan(performance.now() - 2000);
});

test("a feed whose messages take two seconds each is left alone in the end", () => {
  const { session } = seat();
  let [wire, waited, dials] = [Wire.newest, 0, 0];
  for (let elapsed = 0; elapsed < 120_000; elapsed += 100) {
    vi.advanceTimersByTime(100);
    if (wire !== Wire.newest) [wire, waited, dials] = [Wire.newest, 0, dials + 1];
    waited += 100;
    if (waited === 100) wire.say({ case: "attached", value: { room: "r", participant: 4 } });
    if (waited % 2000 === 0) wire.say({ case: "talkers", value: {} });
    session.probe();
  }
  expect(dials).toBeLessThan(8);
});

test("a routine pong may take a beat, until the client needs its gateway", () => {
  const { session } = seat();
  vi.advanceTimersByTime(9000);
  expect(Wire.newest).toMatchObject({ url: "a", heard: [{ case: "join" }, { case: "ping" }] });
  session.probe();
  vi.advanceTimersByTime(400);
  expect(Wire.newest.url).toBe("b");
});

test.each([
  [0, "b"],
  [1000, "a"],
])("after a pong of %i ms, a request that waits for 3 s is with gateway %s", (pongMs, url) => {
  const { session } = seat();
  const first = Wire.newest;
  vi.advanceTimersByTime(5000 + pongMs);
  first.say({ case: "pong", value: {} });
  session.request({ case: "metadata", value: { value: "m" } }).decided.catch(() => {});
  vi.advanceTimersByTime(3000);
  expect(first.closed ? "b" : "a").toBe(url);
});

test("a join that is passed on stays a first attempt, and asks for an answer in the end", () => {
  setUp();
  for (const url of ["a", "b", "a", "b"]) {
    const wire = Wire.newest;
    expect(wire).toMatchObject({ url, heard: [{ value: { probe: true, retry: false } }] });
    wire.say({ case: "tryElsewhere", value: {} }, 0n);
    vi.advanceTimersByTime(40);
  }
  expect(Wire.newest.heard).toMatchObject([{ value: { probe: false, retry: false } }]);
});

test("a join on a slow link asks for an answer within a second", () => {
  setUp();
  for (let passed = 0; passed < 3; passed++) {
    vi.advanceTimersByTime(280);
    Wire.newest.say({ case: "tryElsewhere", value: {} }, 0n);
  }
  vi.advanceTimersByTime(40);
  expect(Wire.newest.heard).toMatchObject([{ value: { probe: false, retry: false } }]);
});

const never = 1e6;

// Bug 4820. A zone is frozen, and its people have filled some of the gateways that are left.
test("a join is still passed on after dials that got no answer", () => {
  setUp(["a", "b", "c", "d"]);
  Wire.dialsMs = [never, never];
  Wire.newest.say({ case: "tryElsewhere", value: {} }, 0n);
  vi.advanceTimersByTime(1000);
  expect(Wire.newest).toMatchObject({ url: "d", heard: [{ value: { probe: true, retry: false } }] });
});

test("a silent gateway is kept until another has answered", () => {
  const { session, listener } = seat();
  const first = Wire.newest;
  Wire.dialsMs = Array(100).fill(never);
  session.probe();
  vi.advanceTimersByTime(30_000);
  expect(first.closed).toBe(false);
  expect(100 - Wire.dialsMs.length).toBeLessThanOrEqual(14);
  first.say({ case: "pong", value: {} });
  expect(listener.served.mock.calls).toEqual([[false], [true]]);
  expect(Wire.newest.closed).toBe(true);
});

test("behind one address, two dials that hang cost about a second", () => {
  const { session } = seat(["a"]);
  Wire.dialsMs = [never, never];
  session.probe();
  vi.advanceTimersByTime(1100);
  expect(Wire.newest.heard).toMatchObject([{ case: "resume" }]);
});

test.each([[["a"]], [["a", "b"]]])("a first dial of three seconds to %j is not cut short", (urls) => {
  Wire.dialsMs = Array(100).fill(3000);
  const { session } = setUp(urls);
  vi.advanceTimersByTime(3000);
  expect(session.greeted).toBe(true);
});

test("asked to try elsewhere, it moves only when an owner answers there", async () => {
  const { session, listener } = seat();
  const first = Wire.newest;
  const probe = () => {
    first.say({ case: "tryElsewhere", value: {} }, 0n);
    vi.advanceTimersByTime(1);
    expect(Wire.newest).toMatchObject({ url: "b", heard: [{ case: "resume", value: { probe: true } }] });
  };
  probe();
  Wire.newest.say({ case: "closed", value: { code: Error_Code.RESUME } }, 0n);
  expect([first.closed, Wire.newest.closed]).toEqual([false, true]);

  probe();
  const { decided } = session.request({ case: "end", value: {} });
  first.say({ case: "feed", value: { first: 11n, last: 11n, events: [{ position: 11n }] } });
  Wire.newest.say({ case: "attached", value: { attachment: 1, participant: 4 } }, 2n);
  expect(first.closed).toBe(true);
  expect(Wire.newest.heard.at(-1)).toMatchObject({ case: "request", value: { retry: true } });
  const events = [{ position: 11n }, { position: 12n, actor: 4, counter: 1n }];
  Wire.newest.say({ case: "feed", value: { first: 11n, last: 12n, events } }, 2n);
  await decided;
  expect(listener.event.mock.calls).toMatchObject([[{ position: 11n }], [{ position: 12n }]]);
  expect(listener.served).not.toHaveBeenCalled();
});

test("a wait is passed on until it is over, or its connection is", () => {
  const { session, listener } = seat();
  const outage = { reason: Waiting_Reason.OUTAGE, message: "no quorum" };
  for (const value of [outage, {}, outage]) Wire.newest.say({ case: "waiting", value }, 0n);
  expect(session.obstacle.message).toBe("no quorum");
  Wire.newest.onclose?.();
  const told = { reason: "outage", message: "no quorum", forMs: 0 };
  expect(listener.waiting.mock.calls).toEqual([[told], [undefined], [told], [undefined]]);
});

test("nobody vouches for a participant that was away when the store lost its room", () => {
  const { listener } = seat();
  Wire.newest.onclose?.();
  vi.advanceTimersByTime(10);
  Wire.newest.say({ case: "closed", value: { code: Error_Code.REJOIN } }, 0n);
  expect(listener.ended).toHaveBeenCalledWith(expect.anything(), "unvouched");
});

test("a temporary refusal is honoured for as long as it asks", () => {
  setUp();
  Wire.newest.say({ case: "closed", value: { code: Error_Code.FULL, retryAfterMs: 1000 } });
  vi.advanceTimersByTime(999);
  expect(Wire.newest.url).toBe("a");
  vi.advanceTimersByTime(600);
  expect(Wire.newest).toMatchObject({ url: "b", heard: [{ value: { retry: false } }] });
});

test.each([
  [Error_Code.GONE, "no"],
  [Error_Code.REJOIN, "yes"],
])("code %i ends the session and its requests", async (code, rejoin) => {
  const { session, listener } = seat();
  const { decided } = session.request({ case: "end", value: {} });
  Wire.newest.say({ case: "closed", value: { code } });
  await expect(decided).rejects.toMatchObject({ code: "gone" });
  expect(listener.ended).toHaveBeenCalledWith(expect.anything(), rejoin);
  expect(vi.getTimerCount()).toBe(0);
});

test("a gateway's address may be given in any usual form", () => {
  for (const address of ["https://a.example", "wss://a.example/", "wss://a.example/v1/signal"]) {
    expect(signalUrl(address)).toBe("wss://a.example/v1/signal");
  }
  expect(() => signalUrl("a.example:443")).toThrow("not a gateway's address");
});

test("a repeated join says its age, and the meeting that it waited for", () => {
  setUp();
  expect(Wire.newest.heard).toMatchObject([{ value: { ageMs: 0, life: 0n } }]);
  Wire.newest.say({ case: "waitingRoom", value: {} }, 5n);
  vi.advanceTimersByTime(2000);
  Wire.newest.onclose?.();
  vi.advanceTimersByTime(10);
  expect(Wire.newest.heard).toMatchObject([{ value: { ageMs: expect.closeTo(2000, -2), life: 5n } }]);
});

test("a rejoin names the last session until there is another", () => {
  let { session } = setUp();
  expect(session.lastSession).toBeUndefined();
  Wire.newest.say({ case: "attached", value: { participant: 4, life: 3n, roster: { life: 3n } } }, 5n);
  for (let rejoins = 0; rejoins < 2; rejoins++) {
    session.close(gone("lost"));
    ({ session } = setUp(undefined, true, session.lastSession));
    expect(Wire.newest.heard).toMatchObject([
      { case: "join", value: { previous: { life: 3n, participant: 4 } } },
    ]);
  }
});

test("a resume, a guest's retry and a rejoin all name the store of the call", () => {
  const { session } = setUp();
  const greetsAgain = (kind: string): void => {
    Wire.newest.onclose?.();
    vi.advanceTimersByTime(1000);
    expect(Wire.newest.heard[0]).toMatchObject({ case: kind, value: { store: 7n } });
  };
  Wire.newest.say({ case: "waitingRoom", value: { store: 7n } }, 5n);
  greetsAgain("join");
  // A gateway that has never reached its store names none.
  Wire.newest.say({ case: "attached", value: { participant: 4, life: 3n, roster: { life: 3n } } }, 5n);
  greetsAgain("resume");
  session.close(gone("lost"));
  setUp(undefined, true, session.lastSession, session.store);
  expect(Wire.newest.heard).toMatchObject([{ case: "join", value: { store: 7n } }]);
});

test("a session ends if its meeting has changed", () => {
  const { listener } = setUp();
  Wire.newest.say({ case: "attached", value: { participant: 4, life: 1n, roster: { life: 1n } } });
  Wire.newest.onclose?.();
  vi.advanceTimersByTime(10);
  expect(Wire.newest.heard).toMatchObject([{ case: "resume", value: { life: 1n } }]);
  Wire.newest.say({ case: "attached", value: { participant: 4, life: 2n } }, 2n);
  expect(listener.attached).toHaveBeenCalledOnce();
  expect(listener.ended).toHaveBeenCalledWith(expect.objectContaining({ reason: "ended" }), "no");
});

test("messages from before the roster come ahead of the feed, and each message says how far that is read", () => {
  const { session, listener } = setUp();
  const value = { participant: 4, roster: { position: 10n }, missed: [{ position: 7n }] };
  Wire.newest.say({ case: "attached", value });
  Wire.newest.say({ case: "feed", value: { first: 11n, last: 12n, events: [{ position: 11n }] } });
  expect(listener.event.mock.calls).toMatchObject([[{ position: 7n }], [{ position: 11n }]]);
  session.probe();
  expect(Wire.newest.position).toBe(12n);
});

test.each([
  [0, "no"],
  [1, "yes"],
])("after %i repeats, a join whose token is refused is begun again: %s", (repeats, rejoin) => {
  const { listener } = setUp();
  if (repeats) Wire.newest.onclose?.();
  vi.advanceTimersByTime(10);
  Wire.newest.say({ case: "closed", value: { code: Error_Code.UNAUTHENTICATED } }, 0n);
  expect(listener.ended).toHaveBeenCalledWith(expect.objectContaining({ code: "unauthenticated" }), rejoin);
});

test("a join whose token aged behind dead gateways is begun again", () => {
  Wire.dialsMs = Array(100).fill(never);
  const { listener } = setUp();
  vi.advanceTimersByTime(6000);
  Wire.newest.onopen?.();
  Wire.newest.say({ case: "closed", value: { code: Error_Code.UNAUTHENTICATED } }, 0n);
  expect(listener.ended).toHaveBeenCalledWith(expect.objectContaining({ code: "unauthenticated" }), "yes");
});

test("a guest's leave is sent at once", () => {
  const { session } = setUp();
  Wire.newest.say({ case: "waitingRoom", value: {} });
  session.request({ case: "leave", value: {} });
  expect(Wire.newest.heard.at(-1)).toMatchObject({
    value: { counter: 1n, change: { kind: { case: "leave" } } },
  });
});

/**
 * Refuses every dial for some time, and returns them. Firefox holds a dial back after a failure at its path:
 * for up to 400 ms, and half as long again after each. It forgets a path a minute after that.
 */
function refuseFirefox(ms: number) {
  const dials: { url: string; at: number; heldMs: number }[] = [];
  const paths = new Map<string, { holdMs: number; until: number }>();
  const end = performance.now() + ms;
  Wire.dialsMs = Array(1000).fill(never);
  for (let wire = Wire.newest; performance.now() < end; vi.advanceTimersByTime(50)) {
    const at = performance.now();
    const known = paths.get(Wire.newest.url);
    const path = known && at < known.until + 60_000 ? known : undefined;
    const heldMs = Math.max((path?.until ?? 0) - at, 0);
    if (wire !== Wire.newest) dials.push({ url: Wire.newest.url, at, heldMs });
    wire = Wire.newest;
    if (heldMs || wire.closed) continue;
    const holdMs = path ? Math.min(path.holdMs * 1.5, 60_000) : 400;
    paths.set(wire.url, { holdMs, until: at + holdMs });
    wire.onclose?.();
  }
  return dials;
}

describe("after failures at a gateway's path, Firefox", () => {
  beforeEach(() => {
    vi.stubGlobal("navigator", { userAgent: "Firefox/153" });
    onTestFinished(() => void vi.unstubAllGlobals());
  });

  test("holds no dial back but the first few", () => {
    const url = signalUrl("wss://held.example");
    seat([url]);
    const dials = refuseFirefox(300_000);
    expect(dials.filter(({ at, heldMs }) => heldMs && at > (dials[0]?.at ?? 0) + 2000)).toEqual([]);
    expect(dials.length).toBeGreaterThan(150);
    expect(new Set(dials.map((dial) => decodeURIComponent(dial.url)))).toEqual(new Set([url]));
  });

  test("is given the plain path again once it is free", () => {
    const url = signalUrl("wss://free.example");
    seat([url]);
    const plain = refuseFirefox(300_000).filter((dial) => dial.url === url);
    const times = [...plain.map(({ at }) => at), performance.now()];
    expect(plain.length).toBeGreaterThan(10);
    for (const [n, { at }] of plain.entries()) {
      const holdMs = Math.min(400 * 1.5 ** (n + 1), 60_000);
      expect((times[n + 1] ?? 0) - at).toBeLessThan(holdMs + lastBackoffMs + 150);
    }
  });

  test("starts afresh once it has forgotten them", () => {
    const url = signalUrl("wss://forgotten.example");
    const { session } = seat([url]);
    refuseFirefox(60_000);
    session.close(gone("left"));
    vi.advanceTimersByTime(180_000);
    setUp([url]);
    expect(refuseFirefox(1000)[0]?.url).toBe(url);
  });

  test("is spared the plain path in a rejoin too", () => {
    const url = signalUrl("wss://rejoin.example");
    const { session } = seat([url]);
    refuseFirefox(60_000);
    while (Wire.newest.url !== url) refuseFirefox(100);
    session.close(gone("left"));
    setUp([url]);
    expect(Wire.newest.url).not.toBe(url);
  });
});

/**
 * Leaves dials unanswered for some time, and returns how long after that the client has a connection, up to a minute.
 * A dial that is closed keeps its connection, as in Firefox, and none gets through while `limit` are kept.
 */
function hangDials(host: string, ms: number, limit: number): number {
  const { session } = seat([signalUrl(`wss://${host}`)]);
  const end = performance.now() + ms;
  let kept = 0;
  class Dial extends Wire {
    constructor(url: string) {
      const answered = performance.now() >= end && kept < limit;
      if (!answered) kept++;
      Wire.dialsMs = [answered ? 100 : never];
      super(url);
    }
  }
  vi.stubGlobal("WebSocket", Dial);
  Wire.newest.onclose?.();
  vi.advanceTimersByTime(ms);
  const greeted = () => Wire.newest instanceof Dial && Wire.newest.heard.length > 0;
  while (!greeted() && performance.now() < end + 60_000) vi.advanceTimersByTime(10);
  session.close(gone("left"));
  return performance.now() - end;
}

describe("after dials that nobody answered, Firefox", () => {
  beforeEach(() => {
    vi.stubGlobal("navigator", { userAgent: "Firefox/153" });
    const random = vi.spyOn(Math, "random").mockReturnValue(0.5);
    onTestFinished(() => {
      random.mockRestore();
      vi.unstubAllGlobals();
    });
  });

  test("is back at the next dial if the outage was short", () => {
    expect(hangDials("short.example", 2000, 6)).toBeLessThan(1000);
  });

  test("would be back within a dial's time if it had connections to spare", () => {
    expect(hangDials("spare.example", 20_000, 200)).toBeLessThan(dialTimeoutMs);
  });

  // journal/bugs/500-firefox-runs-out-of-connections.md
  test("is back as soon with its six connections to a server (known bug)", () => {
    const lateMs = hangDials("six.example", 20_000, 6);
    knownBug(/^expected 60000 to be less/, () => expect(lateMs).toBeLessThan(dialTimeoutMs));
  });
});

test("a guest leaves each silent gateway as quickly as the first", () => {
  const { session, listener } = setUp();
  for (let silent = 0; silent < 5; silent++) {
    const wire = Wire.newest;
    wire.say({ case: "waitingRoom", value: {} });
    vi.advanceTimersByTime(2000);
    session.probe();
    wire.say({ case: "pong", value: {} });
    session.probe();
    vi.advanceTimersByTime(330);
    expect(listener.served).toHaveBeenLastCalledWith(false);
    listener.served.mockClear();
    while (Wire.newest === wire) vi.advanceTimersByTime(1);
    vi.advanceTimersByTime(1);
  }
});

test("a guest's failures are forgotten once her connection has lasted", () => {
  setUp(["a"]);
  for (let lost = 0; lost < 5; lost++) {
    const wire = Wire.newest;
    wire.say({ case: "waitingRoom", value: {} });
    vi.advanceTimersByTime(2000);
    wire.onclose?.();
    vi.advanceTimersByTime(10);
    expect(Wire.newest).not.toBe(wire);
  }
});

test("a gateway that hangs up on a join is not said to be missing", () => {
  const { session } = setUp();
  Wire.newest.onclose?.();
  expect(session.obstacle.message).toBe("the gateway hung up at a");
});

test("a join that may yet commit is withdrawn, and one that was refused is not", () => {
  const { session } = setUp();
  const first = Wire.newest;
  first.say({ case: "closed", value: { code: Error_Code.UNAVAILABLE, retryAfterMs: 1000 } });
  session.depart();
  expect([session.greeted, Wire.newest]).toEqual([false, first]);

  vi.advanceTimersByTime(1600);
  const second = Wire.newest;
  session.depart();
  vi.advanceTimersByTime(1);
  expect(second.heard).toMatchObject([{ case: "join" }, { case: "goodbye" }]);
  expect(Wire.newest.heard).toMatchObject([
    { case: "withdrawal", value: { token: "t" } },
    { case: "goodbye" },
    { case: "ping" },
  ]);
});

test("a try after a refusal says when the application asked", () => {
  setUp();
  Wire.newest.say({ case: "closed", value: { code: Error_Code.UNAVAILABLE, retryAfterMs: 1000 } });
  vi.advanceTimersByTime(1600);
  expect(Wire.newest.heard).toMatchObject([{ value: { ageMs: 0, delayMs: expect.closeTo(1250, -3) } }]);
});

test.each(["ended", "replaced", "lost"] as const)("a guest whose wait is over is told %s", (reason) => {
  const { listener } = setUp();
  Wire.newest.say({ case: "closed", value: { code: Error_Code.GONE, [reason]: true } });
  expect(listener.ended).toHaveBeenCalledWith(expect.objectContaining({ code: "gone", reason }), "no");
});

test("a guest is told while no gateway answers", () => {
  const { listener } = setUp();
  Wire.newest.say({ case: "waitingRoom", value: {} });
  Wire.dialsMs = Array(100).fill(never);
  Wire.newest.onclose?.();
  vi.advanceTimersByTime(4000);
  expect(listener.waiting).not.toHaveBeenCalled();
  vi.advanceTimersByTime(20_000);
  Wire.newest.onopen?.();
  Wire.newest.say({ case: "waitingRoom", value: {} });
  vi.advanceTimersByTime(1000);
  expect(listener.waiting.mock.calls).toMatchObject([[{ reason: "unreachable" }], [undefined]]);
});
