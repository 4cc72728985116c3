import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { Error_Code, TransportSchema } from "./gen/signalpb/room_pb.js";
import { ClientMessageSchema, ServerMessageSchema } from "./gen/signalpb/signal_pb.js";
import { Session } from "./session.js";
import { signalUrl } from "./socket.js";

/** Stands in for the browser's WebSocket, and plays the gateway. */
class Wire {
  static OPEN = 1;
  static newest: Wire;
  readonly readyState = Wire.OPEN;
  readonly heard: unknown[] = [];
  onopen?: () => void;
  onclose?: () => void;
  onmessage?: (event: { data: Uint8Array }) => void;

  constructor(readonly url: string) {
    Wire.newest = this;
    setTimeout(() => this.onopen?.());
  }

  send(data: Uint8Array): void {
    this.heard.push(fromBinary(ClientMessageSchema, data).kind);
  }

  close(): void {}

  say(kind: MessageInitShape<typeof ServerMessageSchema>["kind"]): void {
    this.onmessage?.({
      data: toBinary(ServerMessageSchema, create(ServerMessageSchema, { epoch: 1n, kind })),
    });
  }
}

function setUp() {
  const listener = {
    attached: vi.fn(),
    detached: vi.fn(),
    route: vi.fn(),
    event: vi.fn(),
    talkers: vi.fn(),
    paused: vi.fn(),
    demand: vi.fn(),
    ended: vi.fn(),
  };
  const gate = { admit: (_: bigint, __: boolean, verdict: (passed: boolean) => void) => verdict(true) };
  const session = new Session(
    { urls: ["a", "b"], token: "t", transport: create(TransportSchema), gate },
    listener,
  );
  vi.advanceTimersByTime(1);
  return { session, listener };
}

function seat() {
  const made = setUp();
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
    heard: [{ case: "join", value: { ...first.value, retry: true } }],
  });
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

test("an idle client probes once a second, and so leaves a silent gateway", () => {
  const { session } = seat();
  const idleFor = (ms: number) => {
    for (let left = ms; left > 0; left -= 100) {
      vi.advanceTimersByTime(100);
      session.idle();
    }
  };
  idleFor(900);
  expect(Wire.newest.heard).not.toContainEqual(expect.objectContaining({ case: "ping" }));
  idleFor(500);
  expect(Wire.newest.url).toBe("b");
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

test("a roster that takes three seconds to arrive gets through in the end", () => {
  const { session } = setUp();
  let [wire, waited] = [Wire.newest, 0];
  for (let elapsed = 0; elapsed < 15_000 && waited < 3000; elapsed += 100) {
    vi.advanceTimersByTime(100);
    session.idle();
    [wire, waited] = [Wire.newest, wire === Wire.newest && wire.onmessage ? waited + 100 : 0];
  }
  expect(waited).toBe(3000);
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
  [Error_Code.GONE, false],
  [Error_Code.REJOIN, true],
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
