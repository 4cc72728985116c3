import { describe, find } from "./dom.js";

export type Choice = "microphone" | "camera" | "synthetic";

const defaults: Record<Choice, boolean> = { microphone: true, camera: true, synthetic: false };

/** What to send is kept for as long as the tab, so that a reload never turns anything on. */
export function chosen(choice: Choice): boolean {
  return (sessionStorage.getItem(choice) ?? String(defaults[choice])) === "true";
}

export function choose(choice: Choice, on: boolean): void {
  sessionStorage.setItem(choice, String(on));
}

/** Lobby runs the switches and the camera's preview that come before joining. */
export class Lobby {
  readonly #video = find<HTMLVideoElement>("#preview");
  #capture: Promise<MediaStream | undefined> | undefined;
  #closed = false;

  constructor() {
    for (const choice of Object.keys(defaults) as Choice[]) {
      const box = find<HTMLInputElement>(`[name="${choice}"]`);
      box.checked = chosen(choice);
      box.onchange = () => {
        choose(choice, box.checked);
        this.#stopPreview();
        if (choice === "camera") this.#preview();
      };
    }
    find("#look").onclick = () => this.#preview();
    // Nobody should meet a permission prompt before they have asked for anything.
    navigator.permissions?.query({ name: "camera" }).then(
      ({ state }) => (state === "granted" ? this.#preview() : undefined),
      () => {},
    );
  }

  close(): void {
    this.#closed = true;
    this.#stopPreview();
  }

  async #preview(): Promise<void> {
    if (this.#closed || this.#capture || !chosen("camera") || chosen("synthetic")) return;
    const capture = navigator.mediaDevices?.getUserMedia({ video: true }).catch((error) => {
      find("#notice").textContent = `No camera: ${describe(error)}.`;
      return undefined;
    });
    this.#capture = capture;
    const stream = await capture;
    if (this.#capture !== capture) return;
    if (!stream) this.#capture = undefined;
    this.#show(stream ?? null);
  }

  #stopPreview(): void {
    this.#capture?.then((stream) => stream?.getTracks()[0]?.stop());
    this.#capture = undefined;
    this.#show(null);
  }

  #show(stream: MediaStream | null): void {
    this.#video.srcObject = stream;
    [this.#video.hidden, find("#look").hidden] = [!stream, !!stream];
  }
}
