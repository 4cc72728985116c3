import { LanternError } from "./errors.js";
import { Playback } from "./playback.js";
import type { Participant, Track } from "./types.js";

interface Slot {
  readonly element: HTMLAudioElement;
  readonly playback: Playback;
  meter?: AnalyserNode;
  track: number;
}

/** Speakers plays the audio slots, each at the volume of whoever it carries. */
export class Speakers {
  /** By the number of the slot. */
  readonly #slots = new Map<number, Slot>();
  /** By identity, so that a volume outlasts its owner's reload. */
  readonly #volumes = new Map<string, number>();
  /** Made only for an application that asks for levels. */
  #context: AudioContext | undefined;
  /** The application has been told that a click is needed. */
  #blocked = false;

  constructor(
    private readonly roster: {
      participants: ReadonlyMap<number, Participant>;
      tracks: ReadonlyMap<number, Track>;
    },
    slots: number[],
    private readonly blocked: () => void,
  ) {
    for (const slot of slots) this.#add(slot);
  }

  /** Takes all receivers, of which those from `first` on are new. */
  connect(receivers: readonly RTCRtpReceiver[], first: number): void {
    for (const [index, { track }] of receivers.entries()) {
      if (index < first || track.kind !== "audio") continue;
      const slot = this.#slots.get(index) ?? this.#add(index);
      slot.meter = undefined;
      slot.element.srcObject = new MediaStream([track]);
      if (first) slot.playback.play();
    }
    if (!first) this.play();
  }

  #add(index: number): Slot {
    const element = new Audio();
    element.onplaying = () => {
      this.#blocked = false;
      this.#context?.resume();
    };
    const device = this.#slots.get(0)?.element.sinkId;
    // If that device has gone, the default one plays.
    if (device) element.setSinkId(device).catch(() => {});
    // One refusal stands for all, since a click lets every element play.
    const blocked = () => {
      if (!this.#blocked) this.blocked();
      this.#blocked = true;
    };
    const slot = { element, playback: new Playback(element, { blocked }), track: 0 };
    this.#slots.set(index, slot);
    return slot;
  }

  carrying(index: number, track: number): void {
    const slot = this.#slots.get(index);
    if (slot) slot.track = track;
    this.applyVolumes();
  }

  /** The peak of somebody's sound over the last 40 ms, from 0 to 1. */
  level(participant: number): number {
    const slots = [...this.#slots.values()].filter((slot) => this.#speakerOf(slot)?.id === participant);
    return Math.min(Math.max(0, ...slots.map((slot) => this.#peak(slot))), 1);
  }

  setVolume({ identity }: Participant, volume: number): void {
    this.#volumes.set(identity, volume);
    this.applyVolumes();
  }

  play(): void {
    this.#context?.resume();
    this.#blocked = false;
    for (const { playback } of this.#slots.values()) playback.play();
  }

  async setDevice(deviceId: string): Promise<void> {
    if (!("setSinkId" in HTMLMediaElement.prototype))
      throw new LanternError("unsupported", "this browser cannot choose an audio output");
    await Promise.all([...this.#slots.values()].map(({ element }) => element.setSinkId(deviceId))).catch(
      (error: DOMException) => {
        const code = error.name === "NotAllowedError" ? "forbidden" : "not_found";
        throw new LanternError(code, `the browser refuses that output: ${error}`);
      },
    );
  }

  close(): void {
    for (const { element, playback } of this.#slots.values()) {
      playback.close();
      element.srcObject = null;
    }
    this.#context?.close();
    this.#context = undefined;
  }

  #peak(slot: Slot): number {
    const { srcObject } = slot.element;
    if (!(srcObject instanceof MediaStream)) return 0;
    this.#context ??= new AudioContext();
    if (!slot.meter) {
      slot.meter = new AnalyserNode(this.#context);
      this.#context.createMediaStreamSource(srcObject).connect(slot.meter);
    }
    const samples = new Float32Array(slot.meter.fftSize);
    slot.meter.getFloatTimeDomainData(samples);
    return Math.max(...samples);
  }

  #speakerOf({ track }: Slot): Participant | undefined {
    return this.roster.participants.get(this.roster.tracks.get(track)?.participant ?? 0);
  }

  /** Call it when the roster gains a track, whose sound may have come first. */
  applyVolumes(): void {
    for (const slot of this.#slots.values()) {
      const speaker = this.#speakerOf(slot);
      if (!speaker) continue;
      const volume = this.#volumes.get(speaker.identity) ?? 1;
      // iOS ignores the volume, but not this.
      Object.assign(slot.element, { volume, muted: volume === 0 });
    }
  }
}
