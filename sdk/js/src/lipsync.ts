import type { Source, Track } from "./types.js";

const intervalMs = 1000;
// A smaller difference goes unnoticed, and is not worth any delay.
const toleranceMs = 40;
// Beyond this, a delayed voice harms the conversation more than the lips help it.
const mostDelayMs = 400;
/** The deepest buffer that a browser accepts. */
export const mostBufferMs = 4000;

/** The least delay that each of a pair's buffers is told to keep; 0 leaves it to the browser. */
export interface Targets {
  readonly audio: number;
  readonly video: number;
}

const pictureOf: Partial<Record<Source, Source>> = { microphone: "camera", screen_audio: "screen" };

const free: Targets = { audio: 0, video: 0 };

/**
 * Holds the quicker of two buffers back to the slower one's delay. The one that sets the pace is
 * always left free, so the two cannot push each other up.
 */
export function balance(targets: Targets, audioMs: number, videoMs: number): Targets {
  // A buffer that was held is freed before it may set the pace, as its delay is not its own.
  const lag = videoMs - audioMs;
  if (!targets.video && lag > (targets.audio ? -toleranceMs : toleranceMs)) {
    return { audio: Math.min(videoMs, mostDelayMs), video: 0 };
  }
  if (!targets.audio && lag < (targets.video ? toleranceMs : -toleranceMs)) {
    return { audio: 0, video: Math.min(audioMs, mostDelayMs) };
  }
  return free;
}

interface Slot {
  readonly receiver: RTCRtpReceiver;
  track: number;
  /** The buffer's running totals at the last look. */
  delay: number;
  emitted: number;
}

/**
 * LipSync evens out the jitter buffers of each voice and its camera, and each screen and its sound. The browser's own lip
 * sync pairs streams once and for all, which cannot work for slots that change hands.
 */
export class LipSync {
  #slots: Slot[] = [];
  readonly #timer = setInterval(() => this.#adjust(), intervalMs);

  #bufferMs: number;

  constructor(
    private readonly tracks: ReadonlyMap<number, Track>,
    bufferMs: number,
  ) {
    this.#bufferMs = bufferMs;
  }

  /** Sets the least delay that every buffer keeps. */
  setBuffer(ms: number): void {
    this.#bufferMs = ms;
    for (const { receiver } of this.#slots) receiver.jitterBufferTarget = ms || null;
  }

  /** Takes all receivers, of which those from `first` on are new. */
  connect(receivers: readonly RTCRtpReceiver[], first: number): void {
    const added = receivers.slice(first).map((receiver) => ({ receiver, track: 0, delay: 0, emitted: 0 }));
    this.#slots = [...this.#slots.slice(0, first), ...added];
    this.setBuffer(this.#bufferMs);
  }

  carrying(index: number, track: number): void {
    // A slot that the track has left would otherwise still claim it.
    for (const slot of this.#slots) if (slot.track === track) slot.track = 0;
    const slot = this.#slots[index];
    if (slot) slot.track = track;
  }

  close(): void {
    clearInterval(this.#timer);
  }

  async #adjust(): Promise<void> {
    const slots = this.#slots;
    const wanted = new Map<Slot, number>();
    for (const voice of slots) {
      const sound = this.tracks.get(voice.track);
      if (!sound || !pictureOf[sound.source]) continue;
      const face = slots.find(({ track }) => {
        const shown = this.tracks.get(track);
        return shown?.participant === sound.participant && shown.source === pictureOf[sound.source];
      });
      if (!face) continue;
      const [audioMs, videoMs] = await Promise.all([recentDelay(voice), recentDelay(face)]);
      if (audioMs === undefined || videoMs === undefined) continue;
      const held = (slot: Slot) => (targetOf(slot) > this.#bufferMs ? targetOf(slot) : 0);
      const targets = balance({ audio: held(voice), video: held(face) }, audioMs, videoMs);
      wanted.set(voice, targets.audio).set(face, targets.video);
    }
    for (const slot of slots) {
      const target = Math.max(Math.round(wanted.get(slot) ?? 0), this.#bufferMs);
      if (target !== targetOf(slot)) slot.receiver.jitterBufferTarget = target || null;
    }
  }
}

function targetOf({ receiver }: Slot): number {
  return receiver.jitterBufferTarget ?? 0;
}

/** The mean time in the buffer since the last look, or nothing if the slot has played nothing. */
async function recentDelay(slot: Slot): Promise<number | undefined> {
  const report = await slot.receiver.getStats().catch(() => undefined);
  const stats: RTCInboundRtpStreamStats | undefined = [...(report?.values() ?? [])].find(
    ({ type }) => type === "inbound-rtp",
  );
  const { delay, emitted } = slot;
  slot.delay = stats?.jitterBufferDelay ?? 0;
  slot.emitted = stats?.jitterBufferEmittedCount ?? 0;
  return slot.emitted > emitted ? (1000 * (slot.delay - delay)) / (slot.emitted - emitted) : undefined;
}
