import { Call } from "./call.js";
import { Emitter } from "./emitter.js";
import { LanternError } from "./errors.js";
import type { Publication } from "./publication.js";
import type { PublishOptions } from "./publisher.js";
import type { Change } from "./requests.js";
import type { Session } from "./session.js";
import type { ConnectOptions, Grants, Owner, Participant, RoomEvents, State, Track } from "./types.js";
import type { AttachOptions } from "./viewer.js";

const joinTimeoutMs = 15_000;
const leaveTimeoutMs = 1000;

/**
 * Room is one participant's place in a meeting. Add listeners, then `connect`. From there on it
 * gets over failed workers, gateways and networks by itself, until `closed`.
 *
 * A method that changes the room resolves once the change is durable. It rejects with a
 * `LanternError` only if the change did not happen, or with `gone` if the call ended first.
 */
export class Room extends Emitter<RoomEvents> {
  readonly #call: Call;
  #begun = false;

  constructor(options: ConnectOptions) {
    super();
    this.#call = new Call(options, (name, ...args) => this.emit(name, ...args));
  }

  get state(): State {
    return this.#call.state;
  }

  /** The room's name, which comes from the token. */
  get name(): string | undefined {
    return this.#call.seat?.room;
  }

  get self(): Participant | undefined {
    return this.participants.get(this.#call.seat?.participant ?? 0);
  }

  get grants(): Grants | undefined {
    return this.#call.seat?.grants;
  }

  get owner(): Owner | undefined {
    return this.#call.owner;
  }

  /** Everybody in the room, oneself included, by id, in order of joining. */
  get participants(): ReadonlyMap<number, Participant> {
    return this.#call.roster.participants;
  }

  /** Every track in the room, one's own included, by id. */
  get tracks(): ReadonlyMap<number, Track> {
    return this.#call.roster.tracks;
  }

  /** The ids of the attached tracks that get no video for now, for lack of bandwidth. */
  get paused(): ReadonlySet<number> {
    return this.#call.paused;
  }

  get metadata(): string {
    return this.#call.roster.metadata;
  }

  /** Joins the room. `joined` and `published` fire for what is already there before this resolves. */
  async connect(): Promise<void> {
    if (this.#begun || this.state === "closed")
      throw new LanternError("invalid", "a Room connects only once");
    this.#begun = true;
    const call = this.#call;
    const silence = new LanternError("unavailable", "the token function did not return");
    const timer = setTimeout(() => call.close(call.session?.obstacle ?? silence), joinTimeoutMs);
    try {
      await new Promise<void>((resolve, reject) => {
        this.on("roster", resolve);
        this.on("closed", (error) =>
          reject(error ?? new LanternError("gone", "left before the join was done")),
        );
        call.join().catch(reject);
      });
    } catch (error) {
      call.close(
        error instanceof LanternError ? error : new LanternError("unauthenticated", `no token: ${error}`),
      );
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  /** Sends a microphone, a camera (in up to three sizes) or a screen. A disabled track starts muted. */
  async publish(track: MediaStreamTrack, options: PublishOptions = {}): Promise<Publication> {
    return this.#call.publisher.publish(this.#session, track, options);
  }

  /**
   * Shows a video track in an element, and returns the function that undoes that. The track is
   * received only while the element is on screen, at a layer that suits its size. Audio needs no
   * attaching: the three loudest talkers are played.
   */
  attach(track: Track, element: HTMLVideoElement, options: AttachOptions = {}): () => void {
    return this.#call.viewer.attach(track, element, options);
  }

  /** Starts the sound after `audioBlocked`. Call it from a click. */
  startAudio(): void {
    this.#call.speakers?.play();
  }

  /** Plays the room through another of `enumerateDevices`' audio outputs. */
  async setAudioOutput(deviceId: string): Promise<void> {
    await this.#call.speakers?.setDevice(deviceId);
  }

  /** Sends a message to the room or to one participant, in order with the room's other changes. */
  send(topic: string, data: Uint8Array | string, to = 0): Promise<void> {
    const bytes = typeof data === "string" ? new TextEncoder().encode(data) : data;
    return this.#change({ case: "message", value: { topic, data: bytes, to } });
  }

  /** Merges attributes into one's own, or as a moderator into another's. An empty value deletes. */
  setAttributes(values: Record<string, string>, participant = 0): Promise<void> {
    return this.#change({ case: "attributes", value: { participant, values } });
  }

  /** For moderators. */
  setMetadata(value: string): Promise<void> {
    return this.#change({ case: "metadata", value: { value } });
  }

  /** For moderators: mutes somebody else's track. */
  mute(track: Track): Promise<void> {
    return this.#change({ case: "mute", value: { track: track.id, muted: true } });
  }

  /** For moderators: puts somebody out of the room. */
  remove(participant: Participant): Promise<void> {
    return this.#change({ case: "leave", value: { participant: participant.id } });
  }

  /** For moderators: ends the meeting for everybody. */
  end(): Promise<void> {
    return this.#change({ case: "end", value: {} });
  }

  /** The browser's statistics for the media connection, if there is one. */
  async getStats(): Promise<RTCStatsReport | undefined> {
    return this.#call.media?.peer?.connection.getStats();
  }

  /** Stops sending at once and leaves. If the room cannot be told, it notices within 30 s. */
  async leave(): Promise<void> {
    const call = this.#call;
    call.leaving = true;
    call.media?.close();
    if (call.seat) {
      const told = this.#change({ case: "leave", value: {} }).catch(() => {});
      await Promise.race([told, new Promise((resolve) => setTimeout(resolve, leaveTimeoutMs))]);
    }
    call.close(undefined);
  }

  get #session(): Session {
    const { session, seat } = this.#call;
    if (!session || !seat) throw new LanternError("invalid", "the room is not connected yet");
    return session;
  }

  async #change(change: Change): Promise<void> {
    await this.#session.request(change).decided;
  }
}
