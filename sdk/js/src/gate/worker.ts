// The web worker that every received frame passes through. It owns the epoch mark, so the page asks
// it about control messages too, and acts on them in the order of its answers.
import { audioSlots } from "../sdp.js";
import type { Gap } from "../types.js";
import { Gate } from "./gate.js";
import { Mender } from "./mender.js";
import { Meter } from "./meter.js";

export interface Question {
  id: number;
  epoch: bigint;
  abrupt: boolean;
}

export type Finding =
  | { kind: "verdict"; id: number; passed: boolean }
  /** A slot, counting audio slots too, has begun to carry this track. */
  | { kind: "carrying"; slot: number; track: number }
  | { kind: "gap"; gap: Gap }
  /** Repeated while no frame comes. `first` is set when frames were flowing until now. */
  | { kind: "quiet"; first: boolean };

type Frame = RTCEncodedAudioFrame | RTCEncodedVideoFrame;

interface Transformer extends ReadableWritablePair<Frame, Frame> {
  options: { slot: number };
  sendKeyFrameRequest?(): Promise<void>;
}

const scope = self as unknown as {
  postMessage(finding: Finding): void;
  onmessage(event: MessageEvent<Question>): void;
  onrtctransform(event: { transformer: Transformer }): void;
};

const quietMs = 300;

const gate = new Gate();
const meter = new Meter((gap) => scope.postMessage({ kind: "gap", gap }));
let lastFrame = Number.NEGATIVE_INFINITY;
let flowing = false;
let timer: ReturnType<typeof setTimeout> | undefined;

function schedule(): void {
  clearTimeout(timer);
  if (gate.deadline === Number.POSITIVE_INFINITY) return;
  timer = setTimeout(() => gate.tick(gate.deadline), gate.deadline - performance.now());
}

scope.onmessage = ({ data: { id, epoch, abrupt } }) => {
  gate.control(epoch, abrupt, performance.now(), (passed) => {
    meter.epoch(gate.mark, performance.now());
    scope.postMessage({ kind: "verdict", id, passed });
  });
  schedule();
};

scope.onrtctransform = ({ transformer }) => {
  const { slot } = transformer.options;
  const writer = transformer.writable.getWriter();
  const mender = new Mender();
  let carrying = 0;

  function pass(frame: Frame, track: number): void {
    if (track !== carrying) scope.postMessage({ kind: "carrying", slot, track });
    carrying = track;
    lastFrame = performance.now();
    flowing = true;
    meter.epoch(gate.mark, lastFrame);
    meter.frame(slot < audioSlots ? "audio" : slot, lastFrame);
    writer.write(frame).catch(ignoreClosed);
  }

  function write(frame: Frame): void {
    const sources = frame.getMetadata().contributingSources;
    if (!sources) reportError(new Error("this browser does not tell a frame's contributing sources"));
    const [epoch = 0, track = 0] = sources ?? [];
    // Track 0 is padding, which moves the receiver's replay window and holds nothing to play.
    if (track === 0) return;
    const key = "type" in frame && frame.type === "key";
    gate.frame(epoch, performance.now(), (passed) => {
      if (passed) pass(frame, track);
      if (slot >= audioSlots && mender.asks(passed, key, performance.now()))
        transformer.sendKeyFrameRequest?.().catch(ignoreClosed);
    });
    schedule();
  }

  transformer.readable.pipeTo(new WritableStream({ write })).catch(ignoreClosed);
};

/** A transformer's streams fail when their peer connection closes, which is no news to the page. */
function ignoreClosed(): void {}

setInterval(() => {
  const now = performance.now();
  meter.epoch(gate.mark, now);
  if (now - lastFrame < quietMs) return;
  scope.postMessage({ kind: "quiet", first: flowing });
  flowing = false;
}, 100);
