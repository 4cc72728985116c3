// One call between Chromium, Firefox and the Go client, carried through every kind of handoff.
import { afterEach, beforeAll, beforeEach, expect, test } from "vitest";
import { type Fault, unrelatedMs } from "../page/dev.js";
import type { GuestReport } from "./cluster.js";
import { expectWithin } from "./limits.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const { cluster } = rig;
let chromium: Participant;
let firefox: Participant;
let go: () => Promise<GuestReport>;

const both = <Result>(act: (browser: Participant) => Promise<Result>) =>
  Promise.all([chromium, firefox].map(act));
const videoSsrcs = () => both(async (b) => (await b.inbound("video")).map(({ ssrc }) => ssrc).sort());

/** Everybody decodes new pictures and sound from everybody else. */
async function flowing(): Promise<void> {
  const before = (await go()).frames;
  const starved = async () => {
    const { frames } = await go();
    const streams = ["chromium camera", "chromium microphone", "firefox camera", "firefox microphone"];
    return streams.filter((stream) => (frames[stream] ?? 0) < (before[stream] ?? 0) + 8);
  };
  await Promise.all([
    chromium.sees("firefox camera", "go camera"),
    firefox.sees("chromium camera", "go camera"),
    both((browser) => browser.hears(2)),
    expect.poll(starved, { message: "the Go client gets no new frames of these" }).toEqual([]),
  ]);
}

/** Media flows, and no browser waited for a picture or for sound for as long as P6's 2 s since a time. */
async function recovered(since: number): Promise<void> {
  await flowing();
  for (const browser of [chromium, firefox]) {
    const streams = Object.entries(await browser.shown(since));
    const heard = streams.filter(([name]) => name.startsWith("audio")).flatMap(([, all]) => all);
    const seen = streams.filter(([name]) => !name.startsWith("audio"));
    for (const [name, frames] of [...seen, ["audio", heard] as const]) {
      const times = [since, ...frames.map(({ at }) => at).sort()];
      const waits = times.slice(1).map((at, index) => at - (times[index] ?? at));
      expectWithin(2000, Math.max(...waits), `${browser.name}'s longest wait for ${name}`);
    }
  }
}

let struck = 0;

/** Waits until the last fault is in the past, for the placer and for the browsers' reports. */
async function calm(): Promise<void> {
  await Promise.all([cluster.whole(), sleep(struck + unrelatedMs - Date.now())]);
}

/** Breaks the room's worker, and waits until both browsers have been told of the next. */
async function strike(fault: Fault, forMs = 1): Promise<void> {
  const worker = await chromium.worker();
  // A worker can be given a room before `lantern dev` has seen that it is back.
  await expect.poll(async () => (await cluster.dev.config())?.down, { interval: 10 }).not.toContain(worker);
  const handoffs = () => both(async (browser) => (await browser.events(/^handoff/)).length);
  const before = await handoffs();
  struck = await cluster.dev.fault(fault, worker, forMs);
  const told = async () => (await handoffs()).every((count, index) => count > (before[index] ?? 0));
  await expect.poll(told, { interval: 10, timeout: 20_000 }).toBe(true);
}

beforeAll(async () => {
  chromium = await Participant.join(rig, "chromium", "call");
  firefox = await Participant.join(rig, "firefox", "call");
  go = await cluster.guest("call", "go");
  await both((browser) => browser.publish());
});

beforeEach(calm);

afterEach(async () => {
  for (const browser of [chromium, firefox]) {
    expect(await browser.connections(), `${browser.name}'s connections and handshakes`).toEqual([1, 1]);
    expect(await browser.events(/^(joined|left|error|closed)/)).toEqual([
      "joined chromium",
      "joined firefox",
      "joined go",
    ]);
  }
  expect(await go()).toMatchObject({ comings: 0, goings: 0 });
});

test("the call begins", flowing);

test("a drain causes no keyframe and loses no packet", async () => {
  const counts = () =>
    both(async (browser) => {
      const [audio, video] = [await browser.inbound("audio"), await browser.inbound("video")];
      const sent = await browser.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video");
      return {
        lost: total([...audio, ...video], (slot) => slot.packetsLost),
        keyframes: total(video, (slot) => slot.keyFramesDecoded),
        asked: total(video, (slot) => slot.pliCount),
        wasAsked: total(sent, (layer) => layer.pliCount ?? Number.NaN),
      };
    });
  // A layer that nobody watches must stay stopped, as starting it takes a keyframe.
  await both((browser) => browser.page.addStyleTag({ content: "video { width: 160px; height: 90px }" }));
  const stopped = (browser: Participant) =>
    browser.page.evaluate(() =>
      probe.connections[0]
        ?.getSenders()
        .some((sender) => sender.getParameters().encodings[1]?.active === false),
    );
  await expect.poll(() => both(stopped)).toEqual([true, true]);
  await flowing();
  const before = await counts();
  expect(before.flatMap(Object.values)).not.toContain(Number.NaN);
  await strike("drain");
  await cluster.whole();
  await flowing();
  expect(await counts()).toEqual(before);
  expect(await both((browser) => browser.events(/^handoff/))).toEqual([
    ["handoff seamless"],
    ["handoff seamless"],
  ]);
});

test("a kill", async () => {
  await strike("kill");
  await recovered(struck);
});

const mute = (muted: boolean) =>
  both(({ page }) => page.evaluate((muted) => probe.publications.get("microphone")?.setMuted(muted), muted));

test("somebody who was muted through a kill is heard at once", async () => {
  await mute(true);
  await sleep(1500);
  await strike("kill");
  await both((browser) => browser.sees("go camera"));
  await mute(false);
  await flowing();
});

test("somebody who unmutes just before a kill is heard at once", async () => {
  const worker = await chromium.worker();
  await mute(true);
  await sleep(2500);
  await mute(false);
  struck = await cluster.dev.fault("kill", worker, 1);
  await recovered(struck);
});

test("a room that returns to the address that it had", async () => {
  const worker = await chromium.worker();
  const others = ["w1", "w2", "w3"].filter((each) => each !== worker);
  await Promise.all(others.map((each) => cluster.dev.fault("kill", each, 8000)));
  await strike("kill");
  expect(await both((browser) => browser.worker())).toEqual([worker, worker]);
  await recovered(Date.now());
});

test("a tile that was out of sight through three kills has a picture again", async () => {
  const hide = (hidden: boolean) =>
    both(({ page }) =>
      page.evaluate((hidden) => {
        for (const video of Object.values(probe.videos)) video.hidden = hidden;
      }, hidden),
    );
  await hide(true);
  for (let kills = 0; kills < 3; kills++) {
    await sleep(1000);
    await strike("kill");
    await Promise.all([both((browser) => browser.hears(2)), calm()]);
  }
  const shown = Date.now();
  await hide(false);
  await recovered(shown);
});

test("a pause of 10 s, and the zombie's waking", async () => {
  await strike("pause", 10_000);
  await recovered(struck);
  const successor = await chromium.worker();
  await cluster.whole();
  await flowing();
  expect(await both((browser) => browser.worker())).toEqual([successor, successor]);
});

test("a kill of each gateway", async () => {
  for (const gateway of ["g1", "g2"]) {
    await cluster.dev.fault("kill", gateway, 1);
    await chromium.page.evaluate((text) => probe.room.send("after", text), gateway);
    await flowing();
    await cluster.whole();
  }
  for (const browser of [chromium, firefox]) {
    expect(await browser.events(/^message/)).toEqual(["message after g1", "message after g2"]);
    expect(await browser.events(/^state/)).toContain("state reconnecting");
  }
});

test("two kills in quick succession", async () => {
  await strike("kill");
  await strike("kill");
  await flowing();
});

test("handoffs across a wrap of the sequence numbers", async () => {
  const [ssrcs, from] = [await videoSsrcs(), (await go()).videoIndex];
  // Every participant's video slots jump alike, so the Go client's index speaks for the browsers'.
  while ((await go()).videoIndex < from + 2 ** 16) {
    await strike("kill");
    await Promise.all([flowing(), calm()]);
  }
  expect(await videoSsrcs()).toEqual(ssrcs);
});
