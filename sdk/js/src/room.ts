import {
  attributesOf,
  bytesOf,
  check,
  checkChoice,
  checkFields,
  checkRange,
  checkTrack,
  checkType,
  isId,
  typeOf,
} from "./arguments.js";
import { Call } from "./call.js";
import { Emitter } from "./emitter.js";
import { LanternError } from "./errors.js";
import { mostSlots } from "./growth.js";
import { mostBufferMs } from "./lipsync.js";
import type { Publication } from "./publication.js";
import type { PublishOptions } from "./publisher.js";
import type { Change } from "./requests.js";
import { grantsOf } from "./roster.js";
import type { Session } from "./session.js";
import type { Summary } from "./summary.js";
import type {
  ConnectOptions,
  Grants,
  Guest,
  MoveResult,
  Owner,
  Participant,
  PauseReason,
  Policy,
  Quality,
  Recording,
  RecordingLayout,
  RemoteAudio,
  RoomEvents,
  State,
  Track,
  Undecryptable,
  Waiting,
} from "./types.js";
import type { AttachOptions } from "./viewer.js";

const joinTimeoutMs = 15_000;
const maxLossyBytes = 1024;
const maxMoveBytes = 60_000;

/**
 * Room is one participant's place in a meeting. Add listeners, then `connect`. From there on it
 * gets over failed workers, gateways and networks by itself, until `closed`.
 *
 * A method that changes the room resolves once the change is durable. It rejects with a
 * `LanternError` only if the change did not happen, or with `gone` if the call ended first.
 * An argument of the wrong type is `invalid`.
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

  /** The room's name, which comes from the token, and changes with a move. */
  get name(): string | undefined {
    return this.#call.membership?.room;
  }

  /** Undefined for a hidden participant, who is in no roster. */
  get self(): Participant | undefined {
    return this.participants.get(this.#call.membership?.participant ?? 0);
  }

  get grants(): Grants | undefined {
    return this.#call.membership?.grants;
  }

  /** The rooms to which one may `move` people: for a moderator, her token's `move_to`. */
  get moveTargets(): readonly string[] {
    return this.#call.moveTargets;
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

  /** The ids of the attached tracks that get no video for now, though they are unmuted and can be seen. */
  get paused(): ReadonlySet<number> {
    return this.#call.presence.paused;
  }

  /** Why a track is in `paused`, if it is. */
  pauseReason(track: Track): PauseReason | undefined {
    check(isId(track?.id) && "source" in track, "track", "a Track from room.tracks", track);
    return this.#call.roster.outdated(track) ? undefined : this.#call.presence.pauseReason(track.id);
  }

  /** Whether this page encrypts end to end, as it does for the whole call if it was given `encryptionKeys`. */
  get encrypted(): boolean {
    return this.#call.encryption.on;
  }

  /** The ids of the tracks that are not played because of end-to-end encryption, each with the reason. */
  get undecryptable(): ReadonlyMap<number, Undecryptable> {
    return this.#call.encryption.undecryptable;
  }

  /** The loudest talker, or in a silence the last one. It changes at most once a second, and not for a cough. */
  get loudest(): Participant | undefined {
    return this.participants.get(this.#call.loudest);
  }

  /** Set while joins and changes are pending on an outage. */
  get waiting(): Waiting | undefined {
    return this.#call.waiting;
  }

  get metadata(): string {
    return this.#call.roster.metadata;
  }

  get policy(): Policy {
    return this.#call.roster.policy;
  }

  /** Those that have been started and not stopped, oldest first. Tell people while there is one. */
  get recordings(): readonly Recording[] {
    return [...this.#call.roster.recordings.values()];
  }

  /** For moderators: everybody in the waiting room, oldest first. */
  get guests(): readonly Guest[] {
    return this.#call.presence.guests;
  }

  /** How somebody's connection is doing, as the server measures it. */
  quality(participant: Participant): Quality {
    checkParticipant(participant);
    if (this.#call.roster.outdated(participant) || !this.participants.has(participant.id)) return "away";
    return this.#call.presence.quality(participant.id, this.tracks.values());
  }

  /** Joins the room. `joined` and `published` fire for what is already there before this resolves. */
  async connect(): Promise<void> {
    if (this.#begun || this.state === "closed")
      throw new LanternError("invalid", "a Room connects only once");
    this.#begun = true;
    const call = this.#call;
    const expire = () => {
      const leftMs =
        (call.session?.slowUntil ?? Number.NEGATIVE_INFINITY) + joinTimeoutMs - performance.now();
      if (leftMs > 0) timer = setTimeout(expire, leftMs);
      else call.giveUp();
    };
    let timer = setTimeout(expire, joinTimeoutMs);
    try {
      await new Promise<void>((resolve, reject) => {
        this.on("roster", resolve);
        this.on("waitingRoom", () => clearTimeout(timer));
        this.on("closed", (error) =>
          reject(error ?? new LanternError("gone", "left before the join was done")),
        );
        call.join().catch(reject);
      });
    } catch (cause) {
      const error = cause instanceof LanternError ? cause : new LanternError("unsupported", String(cause));
      call.close(error);
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  /**
   * Sends a microphone, a camera (in up to three sizes), a screen or its sound. A disabled track starts muted.
   * For a track that is being sent already, it returns the same publication.
   */
  async publish(track: MediaStreamTrack, options: PublishOptions = {}): Promise<Publication> {
    return this.#call.publisher.publish(this.#session, track, options);
  }

  /** Stops sending a track, even if its `publish` is still pending. The track is left running. */
  async unpublish(track: MediaStreamTrack): Promise<void> {
    checkTrack(track);
    await this.#call.publisher.carrying(track)?.unpublish();
  }

  /**
   * Shows a video track in an element, and returns the function that undoes that. The track is
   * received only while the element is on screen, at a layer that suits the picture as it is drawn. Audio needs no
   * attaching: talkers and screens are played.
   */
  attach(track: Track, element: HTMLVideoElement, options: AttachOptions = {}): () => void {
    check(isId(track?.id) && "source" in track, "track", "a Track from room.tracks", track);
    check(typeOf(element) === "HTMLVideoElement", "element", "a video element", element);
    // Like any track that has ended, it shows nothing.
    if (this.#call.roster.outdated(track)) return () => {};
    return this.#call.viewer.attach(track, element, options);
  }

  /**
   * Replaces the option `encryptionKeys` at once. To lose no frame, everybody sets `[old, new]`, then
   * `[new, old]`, and then `[new]`. It can turn encryption neither on nor off.
   */
  setEncryptionKeys(keys: readonly Uint8Array[]): void {
    this.#call.encryption.setKeys(keys);
  }

  /**
   * Returns the sound of one audio track, however quiet it is, as for captions or spatial audio. The SDK goes on
   * playing it too, unless `playAudio` is false or `setVolume` is 0. Neither changes what this returns.
   */
  receiveAudio(track: Track): RemoteAudio {
    check(isId(track?.id) && track.codec === "opus", "track", "an audio Track from room.tracks", track);
    if (this.state === "closed") throw new LanternError("gone", "the call is over");
    if (!this.tracks.has(this.#idOf(track))) throw new LanternError("not_found", "the track has ended");
    if (!this.grants?.subscribe) throw new LanternError("forbidden", "receiving needs the subscribe grant");
    const { taps, hearing } = this.#call;
    const most = mostSlots.audioSlots - hearing.ownSlots;
    if (taps.tracks.add(track.id).size > most)
      throw new LanternError("limit", `at most ${most} audio tracks can be received at once`);
    return taps.open(track.id);
  }

  /** Starts the sound after `audioBlocked`. Call it from a click. */
  startAudio(): void {
    this.#call.speakers?.play();
    this.#call.taps.resume();
  }

  /** Sets how loud somebody is played here, from 0 to 1. It holds if they leave and come back. */
  setVolume(participant: Participant, volume: number): void {
    checkParticipant(participant);
    check(typeof volume === "number" && volume >= 0 && volume <= 1, "volume", "from 0 to 1", volume);
    this.#call.speakers?.setVolume(participant, volume);
  }

  /** Changes the option `bufferMs`, as when somebody who only watched is asked to speak. */
  setBuffer(ms: number): void {
    checkRange("ms", ms, 0, mostBufferMs);
    this.#call.lipSync.setBuffer(ms);
  }

  /** How loud somebody else is now, from 0 to 1, before `setVolume`. It is 0 for one who is not being heard. */
  level(participant: Participant): number {
    checkParticipant(participant);
    if (this.#call.roster.outdated(participant)) return 0;
    return this.#call.speakers?.level(participant.id) ?? 0;
  }

  /** Has somebody heard here however loud the others are, and returns the function that undoes that. */
  pin(participant: Participant): () => void {
    checkParticipant(participant);
    return this.#call.hearing.pin(participant);
  }

  /** Plays the room through another of `enumerateDevices`' audio outputs. */
  async setAudioOutput(deviceId: string): Promise<void> {
    checkType("deviceId", deviceId, "string");
    await this.#call.speakers?.setDevice(deviceId);
  }

  /**
   * Sends a message to the room or to one participant, in order with the room's other changes. A
   * recipient that is passed but undefined is an error, so a private message never goes to everybody.
   */
  async send(
    topic: string,
    data: Uint8Array | string,
    ...to: [] | [to: Participant | number]
  ): Promise<void> {
    checkType("topic", topic, "string");
    const value = { topic, data: bytesOf(data), to: this.#optionalId("to", to) };
    await this.#change({ case: "message", value });
  }

  /**
   * Sends what is soon out of date, such as a cursor, to everybody else or to one participant. It is not
   * logged or ordered, and may be dropped. Topic and data may have 1,024 bytes together, 30 times a second.
   */
  sendLossy(topic: string, data: Uint8Array | string, ...to: [] | [to: Participant | number]): void {
    checkType("topic", topic, "string");
    const value = { topic, data: bytesOf(data), to: this.#optionalId("to", to) };
    const size = bytesOf(topic).length + value.data.length;
    if (size > maxLossyBytes)
      throw new LanternError(
        "limit",
        `a lossy message of ${size} bytes is over the limit of ${maxLossyBytes}`,
      );
    if (this.grants?.message === false)
      throw new LanternError("forbidden", "sending needs the message grant");
    if (!this.#call.rejoining) this.#session.offer({ case: "lossy", value });
  }

  /** Merges attributes into one's own, or as a moderator into another's. `null` or "" deletes. */
  async setAttributes(
    values: Record<string, string | null>,
    ...participant: [] | [participant: Participant | number]
  ): Promise<void> {
    const value = { values: attributesOf(values), participant: this.#optionalId("participant", participant) };
    await this.#change({ case: "attributes", value });
  }

  /** For moderators. */
  async setMetadata(value: string): Promise<void> {
    checkType("value", value, "string");
    await this.#change({ case: "metadata", value: { value } });
  }

  /** For moderators: mutes somebody else's track. */
  async mute(track: Track): Promise<void> {
    check(isId(track?.id) && !("identity" in track), "track", "a Track from room.tracks", track);
    await this.#change({ case: "mute", value: { track: this.#idOf(track), muted: true } });
  }

  /** For moderators: changes some of somebody's grants. `{ microphone: false }` is a mute that lasts. */
  async setGrants(participant: Participant, grants: Partial<Grants>): Promise<void> {
    checkParticipant(participant);
    checkFields("grants", grants, grantsOf());
    await this.#change({ case: "grants", value: { ...grants, participant: this.#idOf(participant) } });
  }

  /** For moderators: changes some of the rules on who may join. */
  async setPolicy(policy: Partial<Policy>): Promise<void> {
    checkFields("policy", policy, this.policy);
    checkRange("policy.maxParticipants", policy.maxParticipants ?? 0, 0, 2 ** 32 - 1);
    await this.#change({ case: "policy", value: { ...policy } });
  }

  /** For moderators: has the meeting recorded. The new recording is in `recordings` once this resolves. */
  async startRecording(format: Exclude<Recording["format"], "rtmp"> = "mp4"): Promise<void> {
    checkChoice("format", format, ["mp4", "hls", "m4a", "ogg", "tracks"]);
    await this.#change({ case: "startRecording", value: { format } });
  }

  /** For moderators: changes the layout of one of `recordings`. A new one has "speaker". */
  async setRecordingLayout(recording: Recording, layout: RecordingLayout): Promise<void> {
    checkType("recording.id", recording?.id, "string");
    checkChoice("layout", layout, ["speaker", "grid", "single"]);
    await this.#change({ case: "recordingLayout", value: { id: recording.id, layout } });
  }

  /** For moderators: stops one of `recordings`. */
  async stopRecording(recording: Recording): Promise<void> {
    checkType("recording.id", recording?.id, "string");
    await this.#change({ case: "stopRecording", value: { id: recording.id } });
  }

  /** For moderators: lets a guest in from the waiting room. */
  async admit(identity: string): Promise<void> {
    checkType("identity", identity, "string");
    await this.#change({ case: "admit", value: { identity } });
  }

  /** For moderators: turns a guest away, which holds like a removal. */
  async deny(identity: string): Promise<void> {
    checkType("identity", identity, "string");
    await this.#change({ case: "admit", value: { identity, deny: true } });
  }

  /** For moderators: puts somebody out of the room. */
  async remove(participant: Participant): Promise<void> {
    checkParticipant(participant);
    await this.#change({ case: "leave", value: { participant: this.#idOf(participant) } });
  }

  /** For moderators: sends people, who may include oneself, to one of `moveTargets`. Their tracks go along. */
  async move(people: readonly Participant[] | "everybody", to: string): Promise<MoveResult> {
    const everybody = people === "everybody";
    const named = everybody ? [] : people;
    check(Array.isArray(named), "people", 'a list of Participants, or "everybody"', people);
    checkType("to", to, "string");
    for (const each of named) checkParticipant(each);
    const value = { to, everybody, identities: named.map(({ identity }) => identity) };
    if (bytesOf(JSON.stringify(value)).length > maxMoveBytes)
      throw new LanternError("limit", "move so many people in several calls");
    const { kind } = await this.#session.request({ case: "move", value }).decided;
    const { moved, stayed, absent, refused, refusal } = kind.value as Required<MoveResult>;
    return { moved, stayed, absent, ...(refused > 0 && { refused, refusal }) };
  }

  /**
   * For moderators: shows a hidden viewer, and lets her publish. Her id is the `from` of a message that she
   * has sent to the whole room. She then joins again by herself, under another id.
   */
  async promote(id: number): Promise<void> {
    check(isId(id), "id", "the `from` of a message", id);
    await this.#change({ case: "grants", value: { participant: id, hidden: false, publish: true } });
  }

  /** For moderators: ends the meeting for everybody. */
  end(): Promise<void> {
    return this.#change({ case: "end", value: {} });
  }

  /** Asks how one's own call has gone so far: path, loss, round trip, and freezes with their causes. */
  async getSummary(): Promise<Summary> {
    const { summarizer } = this.#call;
    if (this.#session.over || !summarizer) throw new LanternError("gone", "the call is over");
    return summarizer.get();
  }

  /** The browser's statistics for the media connection, if there is one. */
  async getStats(): Promise<RTCStatsReport | undefined> {
    return this.#call.media?.peer?.getStats();
  }

  /**
   * Stops sending at once and leaves, as closing or reloading the page also does. It resolves within a
   * second. If the room cannot be told by then, as in an outage, a gateway tells it when it can.
   */
  leave(): Promise<void> {
    return this.#call.leave();
  }

  get #session(): Session {
    const { session, membership, rejoining } = this.#call;
    if (!session || !membership) throw new LanternError("invalid", "the room is not connected yet");
    if (rejoining) throw new LanternError("gone", "the room is being joined anew, and its ids will change");
    return session;
  }

  #idOf(entry: Participant | Track): number {
    if (this.#call.roster.outdated(entry))
      throw new LanternError("not_found", "that dates from before the room was joined anew");
    return entry.id;
  }

  /** Returns 0 only if the argument was left out altogether. */
  #optionalId(name: string, given: [] | [Participant | number]): number {
    if (!given.length) return 0;
    const [who] = given;
    check(isId(who) || isParticipant(who), name, "a Participant or its id", who);
    return typeof who === "number" ? who : this.#idOf(who);
  }

  async #change(change: Change): Promise<void> {
    await this.#session.request(change).decided;
  }
}

/** A track has an id too, which would name some other participant. */
function isParticipant(value: Participant | number): boolean {
  return typeof value === "object" && isId(value?.id) && !("source" in value);
}

function checkParticipant(participant: Participant): void {
  check(isParticipant(participant), "participant", "a Participant from room.participants", participant);
}
