// Records how real browsers send 720p video, for the simulator's clients to be compared with.
// FILMS names a folder in which films.sh has run. The recordings replace those in the simulator's testdata.
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { describe, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import type { Engine } from "./browsers.js";
import { reaches } from "./fall.js";
import { publishFilm, resizeTile } from "./film.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const recordings = join(import.meta.dirname, "../../../internal/sim/load/testdata");
const roundTripMs = 80;
const faults = ["kill", "drain", "pause", "kill", "drain", "pause", "kill", "drain", "pause"] as const;
const now = () => performance.timeOrigin + performance.now();

/** A frame as it left the encoder. */
interface Encoded {
  at: number;
  ssrc: number;
  timestamp: number;
  key: boolean;
  bytes: number;
}

/** The clear part of a datagram. Only RTP that carries media has an SSRC here. */
interface Datagram {
  at: number;
  port: number;
  stun: boolean;
  ssrc?: number;
  timestamp: number;
}

declare global {
  var recorded: { frames: Encoded[]; handoffs: { at: number; seamless: boolean }[] };
}

function parse(datagram: Buffer, port: number): Datagram {
  const [first = 0, second = 0] = datagram;
  const rtp = first >> 6 === 2 && (second < 192 || second > 223);
  const padding = (first & 0x20) !== 0 || datagram.length < 64;
  const ssrc = rtp && !padding ? datagram.readUInt32BE(8) : undefined;
  return { at: now(), port, stun: first < 4, ssrc, timestamp: datagram.readUInt32BE(4) };
}

/** Runs in the page. It notes each encoded frame, in place of the SDK's own transform of senders, and each handoff. */
function listen(): void {
  globalThis.recorded = { frames: [], handoffs: [] };
  const script = `onrtctransform = ({ transformer }) => transformer.readable.pipeThrough(new TransformStream({
    transform(frame, controller) {
      const { synchronizationSource: ssrc, rtpTimestamp: timestamp = frame.timestamp } = frame.getMetadata();
      const at = performance.timeOrigin + performance.now();
      if (frame.type) postMessage({ at, ssrc, timestamp, key: frame.type === "key", bytes: frame.data.byteLength });
      controller.enqueue(frame);
    },
  })).pipeTo(transformer.writable).catch(() => {})`;
  const noter = new Worker(URL.createObjectURL(new Blob([script])));
  noter.onmessage = ({ data }) => recorded.frames.push(data);
  globalThis.RTCRtpScriptTransform = class extends RTCRtpScriptTransform {
    constructor(worker: Worker, options: object, transfer?: object[]) {
      super("valve" in options ? noter : worker, options, transfer);
    }
  };
  probe.room.on("handoff", (_, seamless) =>
    recorded.handoffs.push({ at: performance.timeOrigin + performance.now(), seamless }),
  );
}

async function joinFromAfar(engine: Engine, room: string, name: string): Promise<[Participant, Link]> {
  const link = Object.assign(new Link(), { delayMs: roundTripMs });
  onTestFinished(() => link.close());
  const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
  return [await Participant.join(rig, engine, room, name, { link, url }), link];
}

/** When the last packet of each frame passed, by SSRC and timestamp. */
function lastPackets(datagrams: Datagram[]): Map<string, Datagram> {
  return new Map(datagrams.map((datagram) => [`${datagram.ssrc} ${datagram.timestamp}`, datagram]));
}

/** Rows of the time of encoding, the layer, 1 for a keyframe, the bytes, and the wait until the last packet left. */
function frameRows(frames: Encoded[], sent: Datagram[]): number[][] {
  const [left, bytes] = [lastPackets(sent), new Map<number, number>()];
  for (const frame of frames) bytes.set(frame.ssrc, (bytes.get(frame.ssrc) ?? 0) + frame.bytes);
  const layers = [...bytes].sort(([, a], [, b]) => a - b).map(([ssrc]) => ssrc);
  return frames.map(({ at, ssrc, timestamp, key, bytes }) => [
    at - (frames[0]?.at ?? 0),
    layers.indexOf(ssrc),
    Number(key),
    bytes,
    (left.get(`${ssrc} ${timestamp}`)?.at ?? Number.NaN) - at,
  ]);
}

/** Rows of 1 for a drain, and the waits from the notice until the first check, the first media and the first keyframe, or -1. */
function handoffRows({ frames, handoffs }: typeof recorded, sent: Datagram[]): number[][] {
  return handoffs.map(({ at, seamless }) => {
    const old = sent.findLast((datagram) => datagram.at < at && datagram.ssrc)?.port;
    const moved = sent.filter((datagram) => datagram.at > at - 10 && datagram.port !== old);
    const key = frames.find((frame) => frame.key && frame.at > at && frame.at < at + 1000);
    const steps = [moved.find(({ stun }) => stun), moved.find(({ ssrc }) => ssrc), key];
    return [Number(seamless), ...steps.map((step) => (step ? Math.max(step.at - at, 0) : -1))];
  });
}

/** Rows of the times at which each frame of one stream was captured, and had arrived. */
function arrivalRows(received: Datagram[], ssrc?: number): number[][] {
  const frames = [...lastPackets(received.filter((datagram) => datagram.ssrc === ssrc)).values()];
  const [first] = frames as [Datagram];
  return frames.map(({ at, timestamp }) => [((timestamp - first.timestamp) | 0) / 90, at - first.at]);
}

describe.runIf(process.env.FILMS).each(["chromium", "firefox"] as const)("%s", (engine) => {
  test.each(["moving", "soft", "sharp"])("sends the %s film", async (film) => {
    const room = `${engine}-${film}`;
    const [ada, uplink] = await joinFromAfar(engine, room, "ada");
    const [bob, downlink] = await joinFromAfar("chromium", room, "bob");
    const cy = await Participant.join(rig, "chromium", room, "cy");
    const [sent, received]: [Datagram[], Datagram[]] = [[], []];
    uplink.onSent = (datagram, port) => sent.push(parse(datagram, port));
    downlink.drops = (datagram) => !received.push(parse(datagram, 0));
    await resizeTile(bob, 1000);
    // The probe would read a stamp from each frame that these two show, which takes CPU from the encoder.
    for (const { page } of [bob, cy])
      await page.evaluate("HTMLVideoElement.prototype.requestVideoFrameCallback = () => 0");
    await ada.page.evaluate(listen);
    await ada.page.evaluate(() => probe.speak());
    await ada.page.evaluate(publishFilm, readFileSync(`${process.env.FILMS}/${film}.ivf`, "base64"));
    await reaches(bob, 1280);
    await sleep(8000);

    // Bob keeps the top layer. Each change of Cy's asks for a keyframe.
    const began = now();
    for (let change = 0; change < 12; change++) {
      await resizeTile(cy, change % 2 ? 320 : 640);
      await sleep(1700);
    }
    const ended = now();
    for (const fault of faults) {
      await rig.cluster.whole();
      await rig.cluster.dev.fault(fault, await ada.worker(), fault === "pause" ? 1500 : 1);
      await sleep(unrelatedMs + 200);
    }

    const [seen] = await bob.inbound("video");
    const page = await ada.page.evaluate(() => recorded);
    const tables = {
      frames: frameRows(
        page.frames.filter(({ at }) => at > began && at < ended),
        sent,
      ),
      handoffs: handoffRows(page, sent),
      arrivals: arrivalRows(received, seen?.ssrc),
      freezes: [[seen?.freezeCount ?? 0, 1000 * (seen?.totalFreezesDuration ?? 0)]],
    };
    const rounded = JSON.stringify(tables, (_, value) =>
      typeof value === "number" ? Math.round(value) : value,
    );
    writeFileSync(join(recordings, `${room}.json`), `${rounded}\n`);
    await Promise.all([ada.leave(), bob.leave(), cy.leave()]);
  });
});
