import type { Publication, Room, Source } from "../src/index.js";
import { describe, find, toast } from "./dom.js";
import { testPicture, testTone } from "./testcard.js";

const sources: Source[] = ["microphone", "camera", "screen"];

/** Controls runs the buttons that turn one's own microphone, camera and screen on and off. */
export class Controls {
  readonly #live = new Map<Source, Publication>();
  readonly #starting = new Set<Source>();

  constructor(
    private readonly room: Room,
    private readonly synthetic: boolean,
    private readonly changed: () => void,
  ) {
    for (const source of sources) find(`#${source}`).onclick = () => this.toggle(source);
    // Phones cannot share a screen.
    find("#screen").hidden = !navigator.mediaDevices?.getDisplayMedia;
    room.on("roster", () => this.#draw());
    room.on("closed", () => {
      for (const { track } of this.#live.values()) track.stop();
    });
  }

  track(source: Source): MediaStreamTrack | undefined {
    return this.#live.get(source)?.track;
  }

  async toggle(source: Source): Promise<void> {
    const publication = this.#live.get(source);
    if (!publication) await this.#start(source).catch(toast);
    else if (source === "microphone") publication.setMuted(!publication.muted).catch(toast);
    else {
      // Only stopping the track puts the camera's light out.
      publication.track.stop();
      publication.unpublish().catch(toast);
    }
    this.#draw();
  }

  async #start(source: Source): Promise<void> {
    if (this.#starting.has(source)) return;
    this.#starting.add(source);
    let track: MediaStreamTrack | undefined;
    try {
      track = await this.#capture(source);
      this.#live.set(source, await this.room.publish(track, { source }));
      track.addEventListener("ended", () => this.#draw());
    } catch (error) {
      track?.stop();
      throw error;
    } finally {
      this.#starting.delete(source);
    }
  }

  async #capture(source: Source): Promise<MediaStreamTrack> {
    const first = (stream: MediaStream) => stream.getTracks()[0] as MediaStreamTrack;
    if (source === "screen") return first(await navigator.mediaDevices.getDisplayMedia());
    const name = this.room.self?.name ?? "";
    if (this.synthetic) return source === "camera" ? testPicture(name) : testTone(name);
    try {
      if (!navigator.mediaDevices) throw new Error("the page is not served over HTTPS");
      const wanted = source === "camera" ? { video: { width: 1280, height: 720 } } : { audio: true };
      return first(await navigator.mediaDevices.getUserMedia(wanted));
    } catch (error) {
      throw new Error(`No ${source}: ${describe(error)}. Join again to send a test picture and tone.`);
    }
  }

  #draw(): void {
    for (const source of sources) {
      const publication = this.#live.get(source);
      // The browser's own "stop sharing" ends a track, and a moderator can unpublish one.
      if (publication?.stopped) {
        publication.track.stop();
        this.#live.delete(source);
      }
      const button = find<HTMLButtonElement>(`#${source}`);
      button.ariaPressed = String(this.#live.get(source)?.muted === false);
      button.disabled = !this.room.grants?.publish;
    }
    this.changed();
  }
}
