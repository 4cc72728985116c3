import type { Room } from "../src/index.js";
import { find, toast } from "./dom.js";
import { choose, chosen } from "./lobby.js";
import { Switch } from "./switch.js";
import { testPicture, testTone } from "./testcard.js";

const sources = ["microphone", "camera", "screen"] as const;
export type Device = (typeof sources)[number];

// What cleans up a voice would spoil music, and make it mono.
const untouched = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };

const thrifty = { maxBitrate: 150_000, maxFramerate: 15 };

/** Controls runs the buttons that turn one's own microphone, camera and screen on and off. */
export class Controls {
  readonly #switches = new Map<Device, Switch>();
  /** Which sources were allowed at the last drawing. */
  readonly #wasAllowed = new Map<Device, boolean>();
  #started = false;

  constructor(
    private readonly room: Room,
    private readonly synthetic: () => boolean,
    private readonly changed: () => void,
  ) {
    for (const source of sources) {
      const control = new Switch(room, source, () => this.#capture(source), this.#draw);
      this.#switches.set(source, control);
      find(`#${source}`).onclick = () => control.set(!control.on).catch(toast);
    }
    const less = find<HTMLInputElement>("#thrifty");
    less.onchange = () =>
      this.#switches
        .get("camera")
        ?.limit(less.checked ? thrifty : {})
        .catch(toast);
    // Phones cannot share a screen.
    find("#screen").hidden = !navigator.mediaDevices?.getDisplayMedia;
    room.on("roster", this.#draw);
    room.on("muted", ({ participant, source, muted }) => {
      const control = source === "screen_audio" ? undefined : this.#switches.get(source);
      // One's own mute may come back after the next press.
      if (participant === room.self?.id && muted && control && !control.on && !control.mutedByChoice)
        toast(`A host has turned your ${source} off.`);
    });
    room.on("closed", () => {
      for (const control of this.#switches.values()) control.stop();
    });
  }

  track(source: Device): MediaStreamTrack | undefined {
    return this.#switches.get(source)?.track;
  }

  /** Turns on the microphone and the camera, as they were last chosen. */
  start(): void {
    for (const source of ["microphone", "camera"] as const) {
      if (chosen(source) && this.#allowed(source)) this.#switches.get(source)?.set(true).catch(toast);
    }
    this.#started = true;
    this.#draw();
  }

  async #capture(source: Device): Promise<MediaStreamTrack[]> {
    if (source === "screen") {
      const stream = await navigator.mediaDevices.getDisplayMedia({ video: true, audio: untouched });
      return [...stream.getVideoTracks(), ...stream.getAudioTracks()];
    }
    const name = this.room.self?.name ?? "";
    if (this.synthetic()) return [source === "camera" ? testPicture(name) : testTone(name)];
    if (!navigator.mediaDevices) throw new Error("the page is not served over HTTPS");
    const wanted = source === "camera" ? { video: { width: 1280, height: 720 } } : { audio: true };
    return (await navigator.mediaDevices.getUserMedia(wanted)).getTracks();
  }

  #allowed(source: Device): boolean {
    return !!this.room.grants?.publish && this.room.grants[source];
  }

  #noteGrant(source: Device, control: Switch): void {
    const [was, is] = [this.#wasAllowed.get(source), this.#allowed(source)];
    this.#wasAllowed.set(source, is);
    if (was && !is)
      toast(
        this.room.grants?.publish
          ? `A host has taken away your ${source}.`
          : "A host has taken you off the stage.",
      );
    if (was === false && is) control.trouble = "";
    if (source === "microphone" && was !== is) this.#switches.get("screen")?.followMicrophoneGrant();
  }

  readonly #draw = (): void => {
    for (const [source, control] of this.#switches) {
      control.tidy();
      this.#noteGrant(source, control);
      // Whoever turned it off, a reload leaves it so. Neither the end of the call nor a device that fails is a choice.
      if (source !== "screen" && this.#started && this.room.self && this.room.state !== "closed")
        choose(source, control.on || control.failed);
      const button = find<HTMLButtonElement>(`#${source}`);
      button.ariaPressed = control.pending ? "mixed" : String(control.on);
      showNotice(find(`#${source}-trouble`), control);
      button.disabled = !this.#allowed(source);
      button.title = button.disabled ? "A host has to allow this" : "";
    }
    find<HTMLButtonElement>("#wave").disabled = !this.room.grants?.message;
    this.changed();
  };
}

function showNotice(banner: HTMLElement, control: Switch): void {
  banner.hidden = !control.notice;
  find("span", banner).textContent = control.notice;
  Object.assign(find("input", banner), { hidden: !control.trouble, onclick: () => control.dismiss() });
}
