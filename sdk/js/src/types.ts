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
   * The most video tracks that can be shown at once, up to the default of 64. They go to unmuted tracks whose
   * elements can be seen, screens first. Any that are left out are listed in `paused`.
   * Up to 32 slots are made at the join. With a higher limit nine are, and the rest as they are needed.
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
  /**
   * Turns on end-to-end encryption of sound and video. Each key is 32 random bytes. The first encrypts all that is sent,
   * and frames under any of them are played. Nothing is then sent or played in the clear. To have no encryption, leave
   * the option out: `undefined` is an error.
   */
  encryptionKeys?: readonly Uint8Array[];
}

export type Source = "microphone" | "camera" | "screen" | "screen_audio";
export type VideoCodec = "vp8" | "h264" | "vp9" | "av1";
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
  /** Set if the server says that the track is encrypted end to end: by this SDK or the Go client, or by one of LiveKit's. */
  readonly encryption?: "sframe" | "livekit";
}

/**
 * Why a track is not played. With `wrong_key`, its frames are under none of `encryptionKeys`. With `no_key` it is encrypted, and
 * this page has no keys, or it is LiveKit's. With `unencrypted` it is in the clear, and this page has keys.
 */
export type Undecryptable = "wrong_key" | "no_key" | "unencrypted";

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

/** The sound of one of the room's audio tracks, from `Room.receiveAudio`. */
export interface RemoteAudio {
  /** It stays the same through handoffs and reconnections. It ends, with an `ended` event, when the room's track does. */
  readonly track: MediaStreamTrack;
  /** Ends the track, and stops receiving it for the application. */
  close(): void;
}

/** A recording of the meeting, or a stream that leaves it. */
export interface Recording {
  readonly id: string;
  /** In the other two states nothing is being kept, and that can change at any moment. */
  readonly state: "active" | "starting" | "interrupted";
  readonly format: "mp4" | "hls" | "rtmp" | "m4a" | "ogg" | "tracks";
  /** Undefined for the formats that draw no picture. */
  readonly layout?: RecordingLayout;
  /** What is wrong with it now, such as tracks that it leaves out, or "". */
  readonly problem: string;
}

/** The speaker with others beside her, everybody alike, or one picture at a time. A shared screen is always the main picture. */
export type RecordingLayout = "speaker" | "grid" | "single";

/** A recording that has left the roster. */
export interface StoppedRecording extends Omit<Recording, "state"> {
  readonly state: "finishing" | "finished" | "failed";
}

/** Who may join. Moderators always may. */
export interface Policy {
  /** Only those who have been in the meeting may join. */
  readonly locked: boolean;
  /** 0 means no limit of the room's own. */
  readonly maxParticipants: number;
  /** Newcomers wait until a moderator admits them. */
  readonly waitingRoom: boolean;
  /** Messages to the whole room also go to the application's server, which can keep them. */
  readonly messageWebhooks?: boolean;
}

/** What became of the people whom `Room.move` named. */
export interface MoveResult {
  readonly moved: number;
  /** They are still here, since their clients cannot follow a move, or the other room has not taken them. */
  readonly stayed: number;
  /** How many of those the other room has refused, if any, and its reason for one of them. */
  readonly refused?: number;
  readonly refusal?: string;
  /** They had left already. */
  readonly absent: number;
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
export type LeaveReason = "left" | "removed" | "replaced" | "timed_out" | "moved" | "rejoined";

/** Why joins and changes are not being answered. They stay pending. */
export interface Waiting {
  /** The store has no quorum; the room's workers keep dying and it must wait for the next; or a guest reaches no gateway. */
  readonly reason: "outage" | "quarantine" | "unreachable";
  readonly message: string;
  /** How much longer it was to last when the event came, or 0 if that is not known. */
  readonly forMs: number;
}

/** What `Room.on` listens to, with each listener's arguments. */
export interface RoomEvents {
  state: [state: State];
  /** Follows every change to the participants, tracks, metadata, policy or recordings: enough to redraw by. */
  roster: [];
  joined: [participant: Participant];
  left: [participant: Participant, reason: LeaveReason];
  published: [track: Track];
  unpublished: [track: Track];
  muted: [track: Track];
  /** Somebody's grants have changed. */
  granted: [participant: Participant];
  /** A recording was stopped, or its files are stored, or it has failed. Its `problem` then says why. */
  recordingStopped: [recording: StoppedRecording];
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
  /** Somebody else has become the loudest talker, who may be oneself. It is undefined once the last one has left. */
  loudest: [participant: Participant | undefined];
  /** The ids of the attached tracks that get no video for now. `Room.pauseReason` says why. They start again by themselves. */
  paused: [tracks: ReadonlySet<number>];
  /** `Room.undecryptable` has changed. */
  undecryptable: [tracks: ReadonlyMap<number, Undecryptable>];
  /** The room has a new owner. `seamless` tells a drain from a failure. */
  handoff: [owner: Owner, seamless: boolean];
  gap: [gap: Gap];
  /** A wait has begun or changed, or is over. */
  waiting: [waiting: Waiting | undefined];
  /** The service has moved this participant, or has lost her or the whole room, and the SDK is joining anew. */
  rejoining: [why: LanternError];
  /** One has arrived in another room, and has its roster. The names are the same for somebody who was shown or hidden. */
  moved: [to: string, from: string];
  /** The browser will not play sound before a click. Call `startAudio` from one. */
  audioBlocked: [];
  /** Something went wrong that did not end the call. */
  error: [error: LanternError];
  /** The call is over. There is no error after `leave`. */
  closed: [error: LanternError | undefined];
}
