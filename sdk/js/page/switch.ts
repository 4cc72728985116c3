import type { Publication, Room, SendLimits, Source } from "../src/index.js";
import { describeRefusal, toast } from "./dom.js";

// A device that needs no prompt is usually open by then.
const promptAfterMs = 1000;

interface Run {
  /** The device is long in coming, so the browser is likely to be asking for permission. */
  prompting?: boolean;
  track?: MediaStreamTrack;
  /** A screen's sound. */
  sound?: MediaStreamTrack;
  soundPublication?: Publication;
  publication?: Publication;
}

function tracksOf(run: Run | undefined): MediaStreamTrack[] {
  return [run?.track, run?.sound].filter((track) => track !== undefined);
}

/** Closing the browser's picker is a choice too. Only its message tells that from a refusal by the system. */
function declined(error: unknown): boolean {
  return error instanceof Error && error.name === "NotAllowedError" && !/system|policy/i.test(error.message);
}

/** Switch sends one source for exactly as long as it is on, however slow the device or the room is. */
export class Switch {
  /** The latest time that it was turned on. A microphone's lasts through muting. */
  #run: Run | undefined;
  /** Why it is off, if that is not by choice. */
  trouble = "";
  /** The last try to turn it on got no device. */
  failed = false;
  /** The last press was to turn it off. */
  mutedByChoice = false;
  #limits: SendLimits = {};

  constructor(
    private readonly room: Room,
    private readonly source: Source,
    private readonly capture: () => Promise<MediaStreamTrack[]>,
    private readonly changed: () => void,
  ) {}

  /** It is on from the press, since from then on it may be sent at any moment. */
  get on(): boolean {
    return this.#run !== undefined && !this.#run.publication?.muted;
  }

  /** It is on, but the browser is holding the device back. */
  get pending(): boolean {
    return !!this.#run?.prompting && !this.track;
  }

  /** What its user should know or do, if anything. */
  get notice(): string {
    const prompting = this.pending && this.source !== "screen";
    return prompting ? `Waiting for the ${this.source}. If your browser asks, allow it.` : this.trouble;
  }

  get track(): MediaStreamTrack | undefined {
    return this.#run?.track;
  }

  async set(on: boolean): Promise<void> {
    if (on === this.on) return;
    [this.trouble, this.mutedByChoice, this.failed] = ["", !on, false];
    const publication = this.#run?.publication;
    const mutes = publication && (on || this.source === "microphone");
    const done = mutes ? publication.setMuted(!on) : on ? this.#start() : this.stop();
    this.changed();
    await done.finally(this.changed);
  }

  /** Its user has read why it is off. */
  dismiss(): void {
    this.trouble = "";
    this.changed();
  }

  /** Sets how much is sent, now and whenever it is turned on again. */
  async limit(limits: SendLimits): Promise<void> {
    this.#limits = limits;
    await this.#run?.publication?.setLimits(limits);
  }

  async stop(): Promise<void> {
    const tracks = tracksOf(this.#run);
    this.#run = undefined;
    // Only stopping the track puts the camera's light out.
    for (const track of tracks) track.stop();
    await Promise.all(tracks.map((track) => this.room.unpublish(track)));
  }

  /** Notices a publication that the browser's own "stop sharing" or a moderator has ended. */
  tidy(): void {
    const publication = this.#run?.publication;
    // A screen that is muted shows as off, so its sound must end too.
    if (publication?.stopped || (publication?.muted && this.source === "screen")) this.stop();
  }

  /** The room lets whoever may share a screen send its sound. Here, only those who may talk are heard. */
  followMicrophoneGrant(): void {
    this.#run?.soundPublication?.setMuted(!this.room.grants?.microphone).catch(toast);
  }

  #ended(): void {
    if (this.source !== "screen") this.trouble = `The ${this.source} was disconnected.`;
    this.stop();
    this.changed();
  }

  async #start(): Promise<void> {
    const run: Run = {};
    this.#run = run;
    const prompt = setTimeout(() => {
      run.prompting = true;
      this.changed();
    }, promptAfterMs);
    try {
      [run.track, run.sound] = await this.capture();
      if (this.#run !== run || !run.track) return;
      run.track.addEventListener("ended", () => this.#run === run && this.#ended());
      this.changed();
      run.publication = await this.room.publish(run.track, { source: this.source, ...this.#limits });
      if (run.sound && this.#run === run) this.#sendSound(run, run.sound).catch(toast);
    } catch (error) {
      if (this.#run !== run) return;
      [this.#run, this.failed] = [undefined, !run.track];
      if (this.source !== "screen" || !declined(error))
        this.trouble = `No ${this.source}: ${describeRefusal(error).replace(/\.?$/, ".")}`;
    } finally {
      clearTimeout(prompt);
      if (this.#run !== run) for (const track of tracksOf(run)) track.stop();
    }
  }

  async #sendSound(run: Run, sound: MediaStreamTrack): Promise<void> {
    // A disabled track starts muted.
    const mayTalk = !!this.room.grants?.microphone;
    sound.enabled = mayTalk;
    run.soundPublication = await this.room.publish(sound, { source: "screen_audio" });
    if (mayTalk !== this.room.grants?.microphone) this.followMicrophoneGrant();
  }
}
