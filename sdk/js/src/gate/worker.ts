// The web worker that every received frame passes through. It owns the epoch mark, so the page asks
// it about control messages too, and acts on them in the order of its answers.
import type { Carrying } from "../picture.js";
import { Cipher, type CipherOptions } from "../sframe/cipher.js";
import type { Bytes } from "../sframe/sframe.js";
import { silenceMs, stallMs, steadyAfterMs } from "../timing.js";
import type { Gap } from "../types.js";
import type { Frame, Transformer } from "./access.js";
import { TrackFilter } from "./filter.js";
import { Gate, type Handoff } from "./gate.js";
import { Mender } from "./mender.js";
import { Meter } from "./meter.js";
import { takeTrailer } from "./origin.js";
import type { Played } from "./played.js";
import { Recent } from "./recent.js";
import { isResumed, Pictures, Voices } from "./resumed.js";
import { throughValve, type WantedKeyframe } from "./valve.js";

/** What the page sends: see the methods of GateThread. */
export type Order =
  | { kind: "admit"; id: number; epoch: bigint; handoff?: Handoff }
  | { kind: "reset" }
  | { kind: "expect"; slot: number; track: number }
  | { kind: "keyframe"; slot: number }
  | { kind: "stuck"; slot: number }
  | { kind: "rescued"; valve: number; screen: boolean }
  | { kind: "hushed"; hushed: boolean; complete: boolean }
  | { kind: "away"; tracks: number[] }
  | { kind: "valve"; valve: number; open: boolean }
  | { kind: "closed"; valve: number }
  | { kind: "stopped"; track: number }
  | { kind: "keys"; keys: Bytes[] }
  | { kind: "transform"; transformer: Transformer }
  /** A slot has a new receiver, whose frames cannot be had. */
  | { kind: "unguarded"; slot: number }
  | { kind: "played"; played: Played[] };

export type Finding =
  | { kind: "verdict"; id: number; passed: boolean }
  /** A slot, counting audio slots too, has begun to carry this track, or was given an `expect` order. */
  | ({ kind: "carrying"; slot: number } & Carrying)
  /** A video slot has had its first frame from a new owner. */
  | { kind: "moved"; slot: number }
  | { kind: "gap"; gap: Gap }
  /** A keyframe was dropped, since neither the browser nor a trailer told its epoch. */
  | { kind: "unidentified" }
  /** A slot needs a keyframe, which the page is to ask for by signalling. */
  | { kind: "keyframe"; slot: number }
  /** A track's frames have been failing to decrypt, or no longer do. */
  | { kind: "decryption"; track: number; decrypts: boolean }
  /** The owner has sent a ServerMessage in the media. */
  | { kind: "posted"; message: ArrayBuffer }
  /** A frame has come: the first, or the first since `stalled` or `quiet`. */
  | { kind: "flowing" }
  /** Frames that were coming steadily have stopped. */
  | { kind: "stalled" }
  /** Repeated while no frame comes. `first` is set when frames were flowing until now. */
  | { kind: "quiet"; first: boolean };

const isKey = (frame: Frame) => "type" in frame && frame.type === "key";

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
  /** A picture has failed to decrypt since the last keyframe. */
  undecrypted?: boolean;
  /** The epoch of the last video frame, when that epoch's first came, and how many have followed the first burst. */
  tenure?: { epoch: number; since: number; frames: number };
}

// A decoder that takes nothing is stuck only if this many frames have come after the first burst. A screen's may be seconds apart.
const burstMs = 100;
const stuckFrames = 2;
// A worker ignores a request that crosses a keyframe, and any other for 500 ms after one that it has followed.
const askAgainMs = 600;

const slots: Slot[] = [];
const openValves = new Set<number>();
/**
 * By valve. Each transformer must be kept, as a slot keeps its own: Chromium connects one to its sender
 * some time after its event, and holds it only weakly. If it is collected by then, no frame ever comes.
 */
const senders = new Map<number, { transformer: Transformer; port: MessagePort; recent: Recent }>();
let voices = new Voices();
let lastAudioTrack = 0;
const newMeter = () => new Meter((gap) => scope.postMessage({ kind: "gap", gap }));
let gate = new Gate();
let meter = newMeter();
const cipher = new Cipher((track, decrypts) => scope.postMessage({ kind: "decryption", track, decrypts }));
let lastFrame = Number.NEGATIVE_INFINITY;
let steadySince = 0;
let stallTimer: ReturnType<typeof setTimeout> | undefined;
let flowing = false;
/** The page has been told that frames have stopped, or has yet to hear of any. */
let missed = true;
let timer: ReturnType<typeof setTimeout> | undefined;

function schedule(): void {
  clearTimeout(timer);
  if (gate.deadline === Number.POSITIVE_INFINITY) return;
  timer = setTimeout(() => gate.tick(gate.deadline), gate.deadline - performance.now());
}

function noteFrame(now: number): void {
  if (missed) scope.postMessage({ kind: "flowing" });
  if (now - lastFrame > stallMs / 2) steadySince = now;
  [lastFrame, flowing, missed] = [now, true, false];
  clearTimeout(stallTimer);
  if (now - steadySince >= steadyAfterMs)
    stallTimer = setTimeout(() => tellMissed({ kind: "stalled" }), stallMs);
}

function tellMissed(finding: Finding): void {
  missed = true;
  scope.postMessage(finding);
}

function slotAt(index: number): Slot {
  slots[index] ??= { expected: 0, orders: 0, filter: new TrackFilter() };
  return slots[index];
}

function tellCarrying(slot: number): void {
  const { filter, orders } = slotAt(slot);
  scope.postMessage({ kind: "carrying", slot, track: filter.carrying, since: filter.since, orders });
}

/** A worker follows PLIs less and less often while they keep coming, but not `signalled` requests. */
function requestKeyframe(slot: number, signalled = false): void {
  const { transformer } = slotAt(slot);
  if (transformer?.sendKeyFrameRequest && !signalled) transformer.sendKeyFrameRequest().catch(ignoreClosed);
  else scope.postMessage({ kind: "keyframe", slot });
}

/** Asks for the pictures that could not be decrypted. A still screen may send no other by itself. */
function askForDropped(): void {
  for (const [index, slot] of slots.entries()) if (slot?.undecrypted) requestKeyframe(index, true);
}

/** Takes a frame that has been played without passing the gate. */
function notePlayed({ slot: index, epoch, track, timestamp, video }: Played, now: number): void {
  noteFrame(now);
  const { filter } = slotAt(index);
  const before = filter.carrying;
  filter.judge(track, timestamp, track);
  if (track !== before) tellCarrying(index);
  if (!video) lastAudioTrack = track;
  gate.frame(epoch, now, (current) => {
    meter.epoch(gate.mark, now);
    if (current) meter.frame(video ? index : "audio", now);
  });
  schedule();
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
    case "reset":
      gate.tick(gate.deadline);
      [gate, meter, voices] = [new Gate(), newMeter(), new Voices()];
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
    case "rescued": {
      const sender = senders.get(order.valve);
      const wanted = sender?.recent.rescued(order.screen, now);
      if (wanted) sender?.port.postMessage(wanted);
      break;
    }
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
    case "closed":
      senders.delete(order.valve);
      break;
    case "keys":
      cipher.setKeys(order.keys);
      askForDropped();
      setTimeout(askForDropped, askAgainMs);
      break;
    case "transform":
      transform(order.transformer);
      break;
    case "unguarded":
      slotAt(order.slot).filter = new TrackFilter();
      break;
    case "played":
      for (const played of order.played) notePlayed(played, now);
      break;
    case "stopped":
      if (order.track === lastAudioTrack) meter.stopped("audio", now);
      for (const [index, slot] of slots.entries()) {
        if (slot?.filter.carrying === order.track) meter.stopped(index, now);
      }
  }
};

scope.onrtctransform = ({ transformer }) => transform(transformer);

function transform(transformer: Transformer): void {
  const { options, readable, writable } = transformer;
  if ("slot" in options) {
    guard(transformer, options.slot, options.video, options.cipher);
    return;
  }
  const recent = new Recent();
  senders.set(options.valve, { transformer, port: options.port, recent });
  const valve = throughValve<Frame>(
    () => openValves.has(options.valve),
    () => options.port.postMessage([]),
    (frame) => {
      const tooSlow = recent.note(
        isKey(frame),
        frame.data.byteLength,
        performance.now(),
        frame.getMetadata(),
      );
      if (tooSlow) options.port.postMessage("sketch" satisfies WantedKeyframe);
    },
  );
  const passed = readable.pipeThrough(valve);
  (options.cipher ? passed.pipeThrough(cipher.encrypter(options.cipher)) : passed)
    .pipeTo(writable)
    .catch(ignoreClosed);
}

function guard(
  transformer: Transformer,
  index: number,
  video: boolean,
  encrypted: CipherOptions | undefined,
): void {
  const decrypt = encrypted && cipher.decrypter(encrypted);
  const writer = transformer.writable.getWriter();
  const [mender, filter, pictures] = [new Mender(), new TrackFilter(), new Pictures()];
  const slot: Slot = Object.assign(slotAt(index), {
    filter,
    transformer,
    mender,
    tenure: undefined,
    undecrypted: false,
  });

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

  const ownGate = gate;
  function write(frame: Frame): void {
    const { contributingSources: sources, rtpTimestamp = frame.timestamp } = frame.getMetadata();
    if (!sources && !video)
      reportError(new Error("this browser does not tell a frame's contributing sources"));
    const origin = video && !sources?.length ? takeTrailer(frame) : sources;
    const key = isKey(frame);
    if (!origin && key) scope.postMessage({ kind: "unidentified" });
    const marks: readonly number[] = origin ?? [];
    const [epoch = 0, track = 0, tag = 0] = marks;
    // Track 0 holds nothing to play. It is padding, which moves the receiver's replay window, or else a message.
    if (track === 0) {
      const message = frame.data;
      if (video || !message.byteLength || ownGate !== gate) return;
      gate.frame(
        epoch,
        performance.now(),
        (passed) => passed && scope.postMessage({ kind: "posted", message }),
      );
      schedule();
      return;
    }
    const judged = (passed: boolean) => {
      const whole = passed && pass(frame, marks, rtpTimestamp, key) && !slot.undecrypted;
      if (video && mender.asks(whole, key, performance.now())) requestKeyframe(index, slot.undecrypted);
    };
    // Decryption takes time, so it comes first: the mark could otherwise rise between a verdict and its frame.
    const offer = (decrypted: boolean) => {
      if (ownGate !== gate) return;
      slot.undecrypted = video && (!decrypted || (slot.undecrypted && !key));
      if (decrypted) gate.frame(epoch, performance.now(), judged, isResumed(tag));
      else meter.stopped(video ? index : "audio", performance.now());
      schedule();
    };
    if (decrypt) decrypt(frame, track, offer);
    else offer(true);
  }

  transformer.readable.pipeTo(new WritableStream({ write })).catch(ignoreClosed);
}

/** A transformer's streams fail when their peer connection closes, which is no news to the page. */
function ignoreClosed(): void {}

setInterval(() => {
  const now = performance.now();
  meter.epoch(gate.mark, now);
  if (now - lastFrame < silenceMs) return;
  tellMissed({ kind: "quiet", first: flowing });
  flowing = false;
}, 100);
