// The SDK's calls when they are repeated, raced, interrupted or given the wrong thing.
import { create, toBinary } from "@bufbuild/protobuf";
import { afterEach, expect, onTestFinished, test } from "vitest";
import { Error_Code } from "../src/gen/signalpb/room_pb.js";
import { ServerMessageSchema } from "../src/gen/signalpb/signal_pb.js";
import { idleIntervalMs, silenceMs } from "../src/timing.js";
import type { Engine } from "./browsers.js";
import { expectWithin } from "./limits.js";
import { Link } from "./link.js";
import { Participant } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
let present: Participant[] = [];
let rooms = 0;

async function join(name: string, url?: string, engine: Engine = "chromium"): Promise<Participant> {
  const participant = await Participant.join(rig, engine, `room ${rooms}`, name, url ? { url } : {});
  present.push(participant);
  return participant;
}

async function openLink(): Promise<{ link: Link; url: string }> {
  const link = new Link();
  onTestFinished(() => link.close());
  return { link, url: await link.toGateway(rig.cluster.gateways[0] ?? "") };
}

const tracksSeenBy = (who: Participant) =>
  who.page.evaluate(() => [...probe.room.tracks.values()].map(({ source, muted }) => ({ source, muted })));

/** Waits until the second has seen everything that the first has asked for so far. */
async function catchUp(from: Participant, to: Participant): Promise<void> {
  const mark = String(Math.random());
  await from.page.evaluate((mark) => probe.room.send("mark", mark), mark);
  await expect.poll(() => to.events(/^message mark/)).toContain(`message mark ${mark}`);
}

afterEach(async () => {
  await Promise.all(present.map((each) => each.leave()));
  [present, rooms] = [[], rooms + 1];
});

test("a microphone that is published twice is sent once, and not at all after unpublish", async () => {
  const [ada, bob] = await Promise.all([join("ada"), join("bob")]);
  await ada.page.evaluate(async () => {
    const track = probe.tone();
    const [first] = await Promise.all([probe.room.publish(track), probe.room.publish(track)]);
    probe.publications.set("first", first).set("last", await probe.room.publish(track));
  });
  await catchUp(ada, bob);
  expect.soft(await tracksSeenBy(bob)).toHaveLength(1);
  await ada.page.evaluate(() => probe.publications.get("last")?.unpublish());
  await catchUp(ada, bob);
  expect(await tracksSeenBy(bob)).toEqual([]);

  const enabled = await ada.page.evaluate(async () => {
    const old = probe.publications.get("first");
    if (!old) return undefined;
    await probe.room.publish(old.track);
    await Promise.all([old.setMuted(true), old.unpublish(), old.unpublish()]);
    return old.track.enabled;
  });
  await catchUp(ada, bob);
  expect([enabled, await tracksSeenBy(bob)]).toEqual([true, [{ source: "microphone", muted: false }]]);
});

test("calls that race while signalling is away end as the last one asked", async () => {
  const { link, url } = await openLink();
  const [ada, bob] = await Promise.all([join("ada", url), join("bob")]);
  await ada.publish();
  link.signallingCut = true;
  const done = ada.page.evaluate(() => {
    const [microphone, camera] = ["microphone", "camera"].map((source) => probe.publications.get(source));
    const extra = probe.tone();
    const mutes = [true, false, true].map((muted) => microphone?.setMuted(muted));
    const rest = [
      camera?.setMuted(true),
      camera?.unpublish(),
      camera?.unpublish(),
      probe.room.publish(extra),
    ];
    return Promise.all([...mutes, ...rest, Promise.resolve().then(() => probe.room.unpublish(extra))]);
  });
  await expect.poll(() => ada.events(/^state/)).toContain("state reconnecting");
  link.signallingCut = false;
  await done;
  await catchUp(ada, bob);
  expect(await tracksSeenBy(bob)).toEqual([{ source: "microphone", muted: true }]);
  expect(await ada.events(/^error/)).toEqual([]);
});

test("leaving while the join is on its way leaves no ghost", async () => {
  const bob = await join("bob");
  const page = await rig.browsers.open("chromium");
  const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token(`room ${rooms}`, "ada") };
  const outcome = await page.evaluate((access) => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      WebSocket.prototype.send = send;
      send.call(this, data);
      queueMicrotask(() => probe.room.leave());
    };
    return probe.join(access).catch(({ code }) => code);
  }, access);
  expect(outcome).toBe("gone");
  // The goodbye may overtake the join, and no event tells of that.
  await new Promise((resolve) => setTimeout(resolve, 5000));
  expect([[], ["joined ada", "left ada"]]).toContainEqual(await bob.events(/ ada$/));
  await page.browserContext().close();
});

test("a wrong argument is an error that names it, and changes nothing", async () => {
  const [ada, bob] = await Promise.all([join("ada"), join("bob")]);
  await ada.publish();
  const calls = {
    'room.send("secret", "x", undefined)': "to",
    'room.send("secret", "x", null)': "to",
    'room.send("secret", "x", 0)': "to",
    'room.send("secret", "x", "")': "to",
    'room.send("secret", { a: 1 })': "data",
    'room.send(undefined, "x")': "topic",
    'room.setAttributes({ role: "host" }, undefined)': "participant",
    "room.setAttributes({ role: 7 })": "values.role",
    "room.setAttributes({ role: undefined })": "values.role",
    "room.setMetadata()": "value",
    "room.mute(7)": "track",
    "room.mute(probe.room.self)": "track",
    "room.publish(new MediaStream())": "track",
    'publications.get("microphone").setMuted()': "muted",
    "room.remove([...probe.room.tracks.values()][0])": "participant",
    "room.remove(7)": "participant",
    'room.remove("bob")': "participant",
  };
  for (const [call, name] of Object.entries(calls)) {
    const script = `(async () => probe.${call})().then(() => "no error", (e) => e.code + ": " + e.message)`;
    expect.soft(await ada.page.evaluate(script), call).toMatch(`invalid: ${name} must be`);
  }
  await catchUp(ada, bob);
  expect(await bob.events(/^(left|message secret)/)).toEqual([]);
});

test("null deletes an attribute, and a private message is marked", async () => {
  const [ada, bob] = await Promise.all([join("ada"), join("bob")]);
  await bob.page.evaluate(() => {
    probe.room.on("message", (message) => probe.events.push(`private ${message.topic} ${message.private}`));
  });
  await catchUp(bob, ada);
  await ada.page.evaluate(async () => {
    await probe.room.setAttributes({ hand: "up", mood: "fine" });
    await probe.room.setAttributes({ hand: null });
    const bob = [...probe.room.participants.values()].find(({ name }) => name === "bob");
    await probe.room.send("aside", "", bob?.id ?? 0);
    await probe.room.send("aloud", "");
  });
  await catchUp(ada, bob);
  expect.soft(await ada.page.evaluate(() => probe.room.self?.attributes)).toEqual({ mood: "fine" });
  expect(await bob.events(/^private a/)).toEqual(["private aside true", "private aloud false"]);
});

test("no request crosses a rejoin", async () => {
  const [ada, bob] = await Promise.all([join("ada"), join("bob")]);
  await catchUp(bob, ada);
  const closed = create(ServerMessageSchema, {
    kind: { case: "closed", value: { code: Error_Code.REJOIN } },
  });
  const outcomes = await ada.page.evaluate(
    async (bytes) => {
      const { room } = probe;
      const bob = [...room.participants.values()].find(({ name }) => name === "bob");
      if (!bob) throw new Error("bob is missing");
      const outcome = (asked: Promise<void>) => asked.catch(({ code }) => code);
      const { send } = WebSocket.prototype;
      const during = new Promise((resolve) => {
        WebSocket.prototype.send = function () {
          WebSocket.prototype.send = function (join) {
            WebSocket.prototype.send = send;
            resolve(outcome(room.send("stale", "", bob.id)));
            send.call(this, join);
          };
          this.dispatchEvent(new MessageEvent("message", { data: Uint8Array.from(bytes).buffer }));
        };
      });
      await Promise.all([
        outcome(room.send("lost", "")),
        new Promise<void>((done) => room.on("roster", done)),
      ]);
      return [await during, await outcome(room.send("stale", "", bob))];
    },
    [...toBinary(ServerMessageSchema, closed)],
  );
  await catchUp(ada, bob);
  expect([outcomes, await bob.events(/^message stale/)]).toEqual([["gone", "not_found"], []]);
});

/** Runs in a page, which then notes how long each WebSocket takes to open. */
function timeDials(): void {
  globalThis.WebSocket = class extends WebSocket {
    constructor(url: string | URL) {
      const began = performance.now();
      super(url);
      this.addEventListener("open", () => probe.events.push(`dialled ${performance.now() - began}`));
    }
  };
}

test.each(["chromium", "firefox"] as const)(
  "%s gets past a balancer that picks a frozen gateway twice",
  async (engine) => {
    const { link, url } = await openLink();
    const ada = await Participant.join(rig, engine, `room ${rooms}`, "ada", { url, prepare: timeDials });
    present.push(ada);
    const dialMs = Number((await ada.events(/^dialled/)).at(-1)?.split(" ")[1]);
    link.stallGateways();
    link.deadEnds = 2;
    const tookMs = await ada.page.evaluate(async () => {
      const began = performance.now();
      await probe.room.send("through", "");
      return performance.now() - began;
    });
    expect(link.deadEnds).toBe(0);
    // These are the waits of docs/protocol.md. That for a dial is doubled the second time, and has up to a quarter of jitter.
    const untilFirstDialMs = silenceMs + idleIntervalMs + dialMs;
    const deadEndsMs = (1 + 2) * 1.25 * (silenceMs + 2 * dialMs);
    const resumeMs = 200;
    expectWithin(untilFirstDialMs + deadEndsMs + resumeMs, tookMs);
  },
);

test("a TURN address that the browser refuses is reported, and the call goes on without it", async () => {
  const page = await rig.browsers.open("chromium");
  // Gateways refuse to start with such an address, so it is spoilt on its way into the browser.
  await page.evaluate(() => probe.spoilRelays("turn://127.0.0.1:9"));
  const access = { url: rig.cluster.gateways, token: await rig.cluster.dev.token(`room ${rooms}`, "ada") };
  await page.evaluate((access) => probe.join(access), access);
  await expect
    .poll(() => page.evaluate(() => probe.events.filter((event) => /^(state|error)/.test(event))))
    .toEqual([expect.stringContaining("refuses the TURN servers turn://127.0.0.1:9"), "state connected"]);
  await page.browserContext().close();
});
