import type { LanternError } from "./errors.js";

export interface ConnectOptions {
  /** A gateway's address, such as `wss://meet.example.com`, or several to fall back on. */
  url: string | readonly string[];
  /**
   * An access token. A function is asked again in the rare case that the room must be joined anew.
   * If it fails or hangs then, it is retried for two minutes, unless it throws a `LanternError` other than `unavailable`.
   * Without one, somebody who was disconnected when the store lost the room does not come back.
   */
  token: string | (() => Promise<string>);
  /**
   * The most video tracks that can be shown at once, up to 32. The default is 9. They go to unmuted tracks whose
   * elements can be seen, screens first. Any that are left out are listed in `paused`.
   */
  videoSlots?: number;
  /**
   * How many people can be heard at once, from 3 to 16. The default is 3, the loudest. Above that, so many
   * open microphones are received all the time, beginning with those that spoke last.
   */
  talkers?: number;
  /** Whether the room's sound is played. The default is true. */
  playAudio?: boolean;
  /**
   * The least time, up to 4,000 ms, for which media is buffered before it is played. The default is 0, which leaves it to the
   * browser. At 250 a worker's crash goes unnoticed. That delay suits somebody who only watches, and not a conversation.
   */
  bufferMs?: number;
  /** `relay` sends all media through the TURN servers that the gateway names. */
  iceTransportPolicy?: RTCIceTransportPolicy;
}

export type Source = "microphone" | "camera" | "screen" | "screen_audio";
export type VideoCodec = "vp8" | "h264";
export type Codec = "opus" | VideoCodec;

export interface Participant {
  readonly id: number;
  readonly identity: string;
  readonly name: string;
  readonly attributes: Readonly<Record<string, string>>;
  /** Missing for somebody who joined through an older server. */
  readonly grants?: Grants;
}

export interface Layer {
  readonly width: number;
  readonly height: number;
  /** The most that the layer sends, in bits a second. */
  readonly bitrate: number;
}

export interface Track {
  readonly id: number;
  readonly participant: number;
  readonly source: Source;
  readonly codec: Codec;
  /** Smallest first. */
  readonly layers: readonly Layer[];
  readonly muted: boolean;
}

export interface Grants {
  readonly publish: boolean;
  readonly subscribe: boolean;
  readonly moderate: boolean;
  /** May send messages. */
  readonly message: boolean;
  /** Each of these narrows `publish`. Without `microphone` or `camera`, that track stays muted. */
  readonly microphone: boolean;
  readonly camera: boolean;
  /** Covers a screen's sound too. */
  readonly screen: boolean;
}

/** Who may join. Moderators always may. */
export interface Policy {
  /** Only those who have been in the meeting may join. */
  readonly locked: boolean;
  /** 0 means no limit of the room's own. */
  readonly maxParticipants: number;
  /** Newcomers wait until a moderator admits them. */
  readonly waitingRoom: boolean;
}

/** Somebody in the waiting room. */
export interface Guest {
  readonly identity: string;
  readonly name: string;
}

/**
 * How somebody's media connection is doing. Nothing arrives from one who is `away`, who may yet come back.
 * It is `unknown` until it has been measured, for a few seconds after a join or a handoff, and while this
 * page has no gateway. In a large room it is also `unknown` for those who send nothing.
 */
export type Quality = "good" | "fair" | "poor" | "away" | "unknown";

/** Why an attached track gets no video: the link or the server has no room for it, or all `videoSlots` are taken. */
export type PauseReason = "bandwidth" | "slots";

export interface Message {
  /** The sender, or 0 for the admin API. */
  readonly from: number;
  readonly topic: string;
  readonly data: Uint8Array;
  /** The one recipient of a private message. It is missing if the whole room was sent it. */
  readonly to?: number;
  readonly private: boolean;
}

/** The worker that serves the room, and the epoch of its ownership. */
export interface Owner {
  readonly worker: string;
  readonly epoch: bigint;
}

/** The longest wait for a frame across a handoff. A kind that was not flowing is left out. */
export interface Gap {
  readonly epoch: bigint;
  readonly audioMs?: number;
  readonly videoMs?: number;
}

/** `reconnecting` means that the gateway or the media connection is down, and is being replaced. */
export type State = "connecting" | "connected" | "reconnecting" | "closed";

/** `rejoined` means that one has joined the room anew oneself, and so has a new roster, whose ids may mean other people. */
export type LeaveReason = "left" | "removed" | "replaced" | "timed_out" | "rejoined";

/** Why joins and changes are not being answered. They stay pending. */
export interface Waiting {
  /** The store has no quorum, or the room's workers keep dying and it must wait for the next. */
  readonly reason: "outage" | "quarantine";
  readonly message: string;
  /** How much longer it was to last when the event came, or 0 if that is not known. */
  readonly forMs: number;
}

/** What `Room.on` listens to, with each listener's arguments. */
export interface RoomEvents {
  state: [state: State];
  /** Follows every change to the participants, tracks, metadata or policy: enough to redraw by. */
  roster: [];
  joined: [participant: Participant];
  left: [participant: Participant, reason: LeaveReason];
  published: [track: Track];
  unpublished: [track: Track];
  muted: [track: Track];
  /** Somebody's grants have changed. */
  granted: [participant: Participant];
  message: [message: Message];
  /** A message from `sendLossy`. Its sender may not be in the roster. */
  lossy: [message: Message];
  /** The join waits for a moderator, and `connect` stays pending for as long as that takes. */
  waitingRoom: [];
  /** For moderators: everybody in the waiting room, oldest first. */
  guests: [guests: readonly Guest[]];
  /** What `Room.quality` returns may have changed for somebody. */
  quality: [];
  /** The ids of the participants who are speaking. */
  talkers: [participants: number[]];
  /** The ids of the attached tracks that get no video for now. `Room.pauseReason` says why. They start again by themselves. */
  paused: [tracks: ReadonlySet<number>];
  /** The room has a new owner. `seamless` tells a drain from a failure. */
  handoff: [owner: Owner, seamless: boolean];
  gap: [gap: Gap];
  /** A wait has begun or changed, or is over. */
  waiting: [waiting: Waiting | undefined];
  /** The service has lost this participant or the whole room, and the SDK is joining anew. */
  rejoining: [why: LanternError];
  /** The browser will not play sound before a click. Call `startAudio` from one. */
  audioBlocked: [];
  /** Something went wrong that did not end the call. */
  error: [error: LanternError];
  /** The call is over. There is no error after `leave`. */
  closed: [error: LanternError | undefined];
}
