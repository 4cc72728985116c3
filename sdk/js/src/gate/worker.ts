// The web worker that every received frame passes through. It owns the epoch mark, so the page asks
// it about control messages too, and acts on them in the order of its answers.
import type { Carrying } from "../picture.js";
import { recentKeyframeMs, silenceMs, stallMs, steadyAfterMs } from "../timing.js";
import type { Gap } from "../types.js";
import { TrackFilter } from "./filter.js";
import { Gate, type Handoff } from "./gate.js";
import { Mender } from "./mender.js";
import { Meter } from "./meter.js";
import { takeTrailer } from "./origin.js";
import { isResumed, Pictures, Voices } from "./resumed.js";
import { throughValve } from "./valve.js";

/** What the page sends: see the methods of GateThread. */
export type Order =
  | { kind: "admit"; id: number; epoch: bigint; handoff?: Handoff }
  | { kind: "expect"; slot: number; track: number }
  | { kind: "keyframe"; slot: number }
  | { kind: "stuck"; slot: number }
  | { kind: "rescued" }
  | { kind: "hushed"; hushed: boolean; complete: boolean }
  | { kind: "away"; tracks: number[] }
  | { kind: "valve"; valve: number; open: boolean }
  | { kind: "stopped"; track: number };

export type Finding =
  | { kind: "verdict"; id: number; passed: boolean }
  /** A slot, counting audio slots too, has begun to carry this track, or was given an `expect` order. */
  | ({ kind: "carrying"; slot: number } & Carrying)
  /** A video slot has had its first frame from a new owner. */
  | { kind: "moved"; slot: number }
  | { kind: "gap"; gap: Gap }
  /** A keyframe was dropped, since neither the browser nor a trailer told its epoch. */
  | { kind: "unidentified" }
  /** Frames have begun to come, after none did. */
  | { kind: "flowing" }
  /** Frames that were coming steadily have stopped. */
  | { kind: "stalled" }
  /** Repeated while no frame comes. `first` is set when frames were flowing until now. */
  | { kind: "quiet"; first: boolean };

type Frame = RTCEncodedAudioFrame | RTCEncodedVideoFrame;

interface Transformer extends ReadableWritablePair<Frame, Frame> {
  options: { slot: number; video: boolean } | { valve: number; port: MessagePort };
  sendKeyFrameRequest?(): Promise<void>;
}

const scope = self as unknown as {
  postMessage(finding: Finding): void;
  onmessage(event: MessageEvent<Order>): void;
  onrtctransform(event: { transformer: Transformer }): void;
};

interface Slot {
  expected: number;
  orders: number;
  /** Each peer connection has its own. */
  filter: TrackFilter;
  transformer?: Transformer;
  mender?: Mender;
  /** The epoch of the last video frame, when that epoch's first came, and how many have followed the first burst. */
  tenure?: { epoch: number; since: number; frames: number };
}

// A decoder that takes nothing is stuck only if this many frames have come after the first burst. A screen's may be seconds apart.
const burstMs = 100;
const stuckFrames = 2;

const slots: Slot[] = [];
const openValves = new Set<number>();
/** When each valve's sender last made a keyframe. */
const keyframes = new Map<MessagePort, number>();
const voices = new Voices();
let lastAudioTrack = 0;
const gate = new Gate();
const meter = new Meter((gap) => scope.postMessage({ kind: "gap", gap }));
let lastFrame = Number.NEGATIVE_INFINITY;
let steadySince = 0;
let stallTimer: ReturnType<typeof setTimeout> | undefined;
let flowing = false;
let timer: ReturnType<typeof setTimeout> | undefined;

function schedule(): void {
  clearTimeout(timer);
  if (gate.deadline === Number.POSITIVE_INFINITY) return;
  timer = setTimeout(() => gate.tick(gate.deadline), gate.deadline - performance.now());
}

function noteFrame(now: number): void {
  if (!flowing) scope.postMessage({ kind: "flowing" });
  if (now - lastFrame > stallMs / 2) steadySince = now;
  [lastFrame, flowing] = [now, true];
  clearTimeout(stallTimer);
  if (now - steadySince >= steadyAfterMs)
    stallTimer = setTimeout(() => scope.postMessage({ kind: "stalled" }), stallMs);
}

function slotAt(index: number): Slot {
  slots[index] ??= { expected: 0, orders: 0, filter: new TrackFilter() };
  return slots[index];
}

function tellCarrying(slot: number): void {
  const { filter, orders } = slotAt(slot);
  scope.postMessage({ kind: "carrying", slot, track: filter.carrying, since: filter.since, orders });
}

function requestKeyframe(slot: number): void {
  slotAt(slot).transformer?.sendKeyFrameRequest?.().catch(ignoreClosed);
}

scope.onmessage = ({ data: order }) => {
  const now = performance.now();
  switch (order.kind) {
    case "admit":
      if (order.handoff === "drain") meter.drained = order.epoch;
      gate.control(order.epoch, order.handoff === "crash", now, (passed) => {
        meter.epoch(gate.mark, performance.now());
        scope.postMessage({ kind: "verdict", id: order.id, passed });
      });
      schedule();
      break;
    case "expect": {
      const slot = slotAt(order.slot);
      [slot.expected, slot.orders] = [order.track, slot.orders + 1];
      if (order.track !== slot.filter.carrying) meter.stopped(order.slot, now);
      tellCarrying(order.slot);
      break;
    }
    case "keyframe":
      requestKeyframe(order.slot);
      break;
    case "stuck": {
      const { mender, tenure } = slotAt(order.slot);
      const crashed = meter.drained !== gate.mark;
      if (crashed && (tenure?.frames ?? 0) >= stuckFrames && mender?.asks(false, false, now))
        requestKeyframe(order.slot);
      break;
    }
    case "rescued":
      for (const [port, at] of keyframes) if (now - at < recentKeyframeMs) port.postMessage("keyframe");
      break;
    case "hushed":
      meter.hushed = order.hushed;
      if (order.hushed && order.complete) meter.excuse("audio");
      break;
    case "away":
      meter.away = new Set(
        [...slots.keys()].filter((index) => order.tracks.includes(slotAt(index).filter.carrying)),
      );
      break;
    case "valve":
      if (order.open) openValves.add(order.valve);
      else openValves.delete(order.valve);
      break;
    case "stopped":
      if (order.track === lastAudioTrack) meter.stopped("audio", now);
      for (const [index, slot] of slots.entries()) {
        if (slot?.filter.carrying === order.track) meter.stopped(index, now);
      }
  }
};

scope.onrtctransform = ({ transformer }) => {
  const { options, readable, writable } = transformer;
  if ("slot" in options) return guard(transformer, options.slot, options.video);
  const valve = throughValve<Frame>(
    () => openValves.has(options.valve),
    () => options.port.postMessage("keyframe"),
    () => keyframes.set(options.port, performance.now()),
  );
  readable
    .pipeThrough(valve)
    .pipeTo(writable)
    .catch(ignoreClosed)
    .finally(() => keyframes.delete(options.port));
};

function guard(transformer: Transformer, index: number, video: boolean): void {
  const writer = transformer.writable.getWriter();
  const [mender, filter, pictures] = [new Mender(), new TrackFilter(), new Pictures()];
  const slot: Slot = Object.assign(slotAt(index), { filter, transformer, mender, tenure: undefined });

  /** Returns false if the decoder lacks frames that went before this one. */
  function pass(
    frame: Frame,
    [epoch = 0, track = 0, tag = 0]: readonly number[],
    timestamp: number,
    key: boolean,
  ): boolean {
    noteFrame(performance.now());
    const before = filter.carrying;
    const verdict = filter.judge(track, timestamp, video ? slot.expected : track);
    if (verdict === "drop") return true;
    if (track !== before) tellCarrying(index);
    if (video) {
      const found = pictures.judge(track, tag, timestamp, key);
      if (found === "stranger") return false;
      if (slot.tenure?.epoch !== epoch) {
        if (slot.tenure) scope.postMessage({ kind: "moved", slot: index });
        slot.tenure = { epoch, since: lastFrame, frames: 0 };
      } else if (lastFrame - slot.tenure.since > burstMs) slot.tenure.frames++;
      if (found === "repeat") return true;
    } else {
      if (!voices.hears(index, epoch, track, tag, timestamp)) return true;
      lastAudioTrack = track;
    }
    meter.epoch(gate.mark, lastFrame);
    meter.frame(video ? index : "audio", lastFrame);
    writer.write(frame).catch(ignoreClosed);
    return verdict === "pass" || key;
  }

  function write(frame: Frame): void {
    const { contributingSources: sources, rtpTimestamp = frame.timestamp } = frame.getMetadata();
    if (!sources && !video)
      reportError(new Error("this browser does not tell a frame's contributing sources"));
    const origin = video && !sources?.length ? takeTrailer(frame) : sources;
    const key = "type" in frame && frame.type === "key";
    if (!origin && key) scope.postMessage({ kind: "unidentified" });
    const marks: readonly number[] = origin ?? [];
    const [epoch = 0, track = 0, tag = 0] = marks;
    // Track 0 is padding, which moves the receiver's replay window and holds nothing to play.
    if (track === 0) return;
    const judged = (passed: boolean) => {
      const whole = passed && pass(frame, marks, rtpTimestamp, key);
      if (video && mender.asks(whole, key, performance.now())) requestKeyframe(index);
    };
    gate.frame(epoch, performance.now(), judged, isResumed(tag));
    schedule();
  }

  transformer.readable.pipeTo(new WritableStream({ write })).catch(ignoreClosed);
}

/** A transformer's streams fail when their peer connection closes, which is no news to the page. */
function ignoreClosed(): void {}

setInterval(() => {
  const now = performance.now();
  meter.epoch(gate.mark, now);
  if (now - lastFrame < silenceMs) return;
  scope.postMessage({ kind: "quiet", first: flowing });
  flowing = false;
}, 100);
