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

/** Whether the camera can be opened without a prompt. */
export async function mayUseCamera(): Promise<boolean> {
  const permission = await navigator.permissions?.query({ name: "camera" }).catch(() => undefined);
  return permission?.state === "granted";
}

/** Lobby runs the switches and the camera's preview that come before joining. */
export class Lobby {
  readonly #video = find<HTMLVideoElement>("#preview");
  #capture: Promise<MediaStream | undefined> | undefined;
  #closed = false;

  constructor(cameraAllowed: boolean) {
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
    if (cameraAllowed) this.#preview();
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
    // The picture has its place before the camera answers, or its coming would move Join from under a click.
    this.#video.hidden = false;
    const stream = await capture;
    if (this.#capture !== capture) return;
    if (!stream) this.#capture = undefined;
    this.#show(stream ?? null);
  }

  #stopPreview(): void {
    this.#capture?.then((stream) => stream?.getTracks()[0]?.stop());
    this.#capture = undefined;
    this.#show(null);
    this.#video.hidden = true;
  }

  #show(stream: MediaStream | null): void {
    this.#video.srcObject = stream;
    find("#look").style.visibility = stream ? "hidden" : "";
  }
}
