import { audioSlots } from "./sdp.js";
import type { Participant, Track } from "./types.js";

interface Slot {
  readonly element: HTMLAudioElement;
  track: number;
}

/** Speakers plays the audio slots, each at the volume of whoever it carries. */
export class Speakers {
  readonly #slots: Slot[] = Array.from({ length: audioSlots }, () => ({ element: new Audio(), track: 0 }));
  /** By identity, so that a volume outlasts its owner's reload. */
  readonly #volumes = new Map<string, number>();

  constructor(
    private readonly roster: {
      participants: ReadonlyMap<number, Participant>;
      tracks: ReadonlyMap<number, Track>;
    },
    private readonly blocked: () => void,
  ) {}

  connect(receivers: readonly RTCRtpReceiver[]): void {
    for (const [index, { element }] of this.#slots.entries()) {
      element.srcObject = new MediaStream(receivers.slice(index, index + 1).map(({ track }) => track));
    }
    this.play();
  }

  carrying(index: number, track: number): void {
    const slot = this.#slots[index];
    if (slot) slot.track = track;
    this.#applyVolumes();
  }

  setVolume({ identity }: Participant, volume: number): void {
    this.#volumes.set(identity, volume);
    this.#applyVolumes();
  }

  play(): void {
    Promise.all(this.#slots.map(({ element }) => element.play())).catch((error: DOMException) => {
      // Any other error means that the stream was replaced before it began.
      if (error.name === "NotAllowedError") this.blocked();
    });
  }

  async setDevice(deviceId: string): Promise<void> {
    await Promise.all(this.#slots.map(({ element }) => element.setSinkId(deviceId)));
  }

  close(): void {
    for (const { element } of this.#slots) element.srcObject = null;
  }

  #speakerOf({ track }: Slot): Participant | undefined {
    return this.roster.participants.get(this.roster.tracks.get(track)?.participant ?? 0);
  }

  #applyVolumes(): void {
    for (const slot of this.#slots) {
      const speaker = this.#speakerOf(slot);
      if (!speaker) continue;
      const volume = this.#volumes.get(speaker.identity) ?? 1;
      // iOS ignores the volume, but not this.
      Object.assign(slot.element, { volume, muted: volume === 0 });
    }
  }
}
