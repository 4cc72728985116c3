import { audioSlots } from "./sdp.js";

/** Speakers plays the audio slots. */
export class Speakers {
  readonly #elements = Array.from({ length: audioSlots }, () => new Audio());

  constructor(private readonly blocked: () => void) {}

  connect(receivers: readonly RTCRtpReceiver[]): void {
    for (const [slot, element] of this.#elements.entries()) {
      element.srcObject = new MediaStream(receivers.slice(slot, slot + 1).map(({ track }) => track));
    }
    this.play();
  }

  play(): void {
    Promise.all(this.#elements.map((element) => element.play())).catch((error: DOMException) => {
      // Any other error means that the stream was replaced before it began.
      if (error.name === "NotAllowedError") this.blocked();
    });
  }

  async setDevice(deviceId: string): Promise<void> {
    await Promise.all(this.#elements.map((element) => element.setSinkId(deviceId)));
  }

  close(): void {
    for (const element of this.#elements) element.srcObject = null;
  }
}
