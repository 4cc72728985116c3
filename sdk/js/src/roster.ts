import * as wire from "./gen/signalpb/room_pb.js";
import type {
  Codec,
  Grants,
  LeaveReason,
  Participant,
  Policy,
  Recording,
  RoomEvents,
  Source,
  StoppedRecording,
  Track,
} from "./types.js";

export const wireSources: Record<Source, wire.Source> = {
  microphone: wire.Source.MICROPHONE,
  camera: wire.Source.CAMERA,
  screen: wire.Source.SCREEN,
  screen_audio: wire.Source.SCREEN_AUDIO,
};

export const wireCodecs: Record<Codec, wire.Codec> = {
  opus: wire.Codec.OPUS,
  vp8: wire.Codec.VP8,
  h264: wire.Codec.H264,
  vp9: wire.Codec.VP9,
  av1: wire.Codec.AV1,
};

const wireEncryptions = { sframe: wire.Encryption.SFRAME, livekit: wire.Encryption.LIVEKIT };

const wireReasons: Record<Exclude<LeaveReason, "rejoined">, wire.Leave_Reason> = {
  left: wire.Leave_Reason.LEFT,
  removed: wire.Leave_Reason.REMOVED,
  replaced: wire.Leave_Reason.REPLACED,
  timed_out: wire.Leave_Reason.TIMED_OUT,
  moved: wire.Leave_Reason.MOVED,
};

export function nameOf<Name extends string>(table: Record<Name, number>, value: number): Name | undefined {
  return (Object.keys(table) as Name[]).find((name) => table[name] === value);
}

export function isAudio(source: Source): boolean {
  return source === "microphone" || source === "screen_audio";
}

export function reasonOf({ reason }: wire.Leave): Exclude<LeaveReason, "rejoined"> {
  return nameOf(wireReasons, reason) ?? "left";
}

/** Spells out the grants that the wire leaves implied. */
export function grantsOf(from: Partial<Grants> = {}): Grants {
  const { publish = false, subscribe = false, moderate = false } = from;
  const {
    message = publish || subscribe || moderate,
    microphone = true,
    camera = true,
    screen = true,
  } = from;
  return { publish, subscribe, moderate, message, microphone, camera, screen };
}

function policyOf({
  locked = false,
  maxParticipants = 0,
  waitingRoom = false,
  messageWebhooks = false,
}: Partial<Policy> = {}): Policy {
  return { locked, maxParticipants, waitingRoom, messageWebhooks };
}

const byId = (a: { id: number }, b: { id: number }) => a.id - b.id;

type Name =
  "joined" | "left" | "published" | "unpublished" | "muted" | "granted" | "recordingStopped" | "roster";

/** An event for the application, with its arguments. */
export type Notice = { [N in Name]: [N, ...RoomEvents[N]] }[Name];

/** The snapshot that each entry descends from. Its id means somebody else in any other. */
const origins = new WeakMap<Participant | Track, symbol>();

/** Roster is the room's public state. Its entries are replaced, never changed in place. */
export class Roster {
  readonly participants = new Map<number, Participant>();
  readonly tracks = new Map<number, Track>();
  readonly recordings = new Map<string, Recording>();
  metadata = "";
  policy = policyOf();
  #origin = Symbol();

  /** Whether an entry dates from an earlier session. A copy can be told only by what it holds. */
  outdated(entry: Participant | Track): boolean {
    if (origins.has(entry)) return origins.get(entry) !== this.#origin;
    if ("identity" in entry) return (this.participants.get(entry.id) ?? entry).identity !== entry.identity;
    return "participant" in entry && (this.tracks.get(entry.id) ?? entry).participant !== entry.participant;
  }

  /** Starts again from a snapshot. Whoever was listed before leaves, since ids do not carry over. */
  load(roster: wire.Roster): Notice[] {
    const gone = [...this.participants.keys()].flatMap((id) => this.#leave(id, "rejoined"));
    this.#origin = Symbol();
    [this.metadata, this.policy] = [roster.metadata, policyOf(roster.policy)];
    this.recordings.clear();
    for (const recording of roster.recordings) this.#record(recording);
    return [
      ...gone,
      ...roster.participants.sort(byId).flatMap((participant) => this.#join(participant)),
      ...roster.tracks.sort(byId).flatMap((track) => this.#publish(track)),
      ["roster"],
    ];
  }

  apply(event: wire.Event): Notice[] {
    const notices = this.#change(event);
    return notices ? [...notices, ["roster"]] : [];
  }

  #change({ kind }: wire.Event): Notice[] | undefined {
    switch (kind.case) {
      case "joined":
        return this.#join(kind.value);
      case "left":
        return this.#leave(kind.value.participant, reasonOf(kind.value));
      case "published":
        return this.#publish(kind.value);
      case "unpublished":
        return this.#unpublish(kind.value.track);
      case "muted": {
        const before = this.tracks.get(kind.value.track);
        if (!before) return undefined;
        const track = { ...before, muted: kind.value.muted };
        this.#put(this.tracks, track);
        return [["muted", track]];
      }
      case "attributes": {
        const before = this.participants.get(kind.value.participant);
        if (!before) return undefined;
        const merged = Object.entries({ ...before.attributes, ...kind.value.values });
        const attributes = Object.fromEntries(merged.filter(([, value]) => value !== ""));
        this.#put(this.participants, { ...before, attributes });
        return [];
      }
      case "granted": {
        const before = this.participants.get(kind.value.participant);
        if (!before) return undefined;
        const participant = { ...before, grants: grantsOf(kind.value.grants) };
        this.#put(this.participants, participant);
        return [["granted", participant]];
      }
      case "policy":
        this.policy = policyOf(kind.value);
        return [];
      case "recording":
        return this.#record(kind.value);
      case "metadata":
        this.metadata = kind.value.value;
        return [];
      default:
        return undefined;
    }
  }

  #put<Entry extends Participant | Track>(entries: Map<number, Entry>, entry: Entry): void {
    entries.set(entry.id, entry);
    origins.set(entry, this.#origin);
  }

  #record({ id, state, format, layout, problem }: wire.Recording): Notice[] {
    const recording = { id, format, problem, ...(layout && { layout }) } as Omit<Recording, "state">;
    if (state === "starting" || state === "active" || state === "interrupted") {
      this.recordings.set(id, { ...recording, state });
      return [];
    }
    this.recordings.delete(id);
    return [["recordingStopped", { ...recording, state: state as StoppedRecording["state"] }]];
  }

  #join({ id, identity, name, attributes, grants }: wire.Participant): Notice[] {
    if (grants?.hidden) return [];
    const participant = { id, identity, name, attributes, ...(grants && { grants: grantsOf(grants) }) };
    this.#put(this.participants, participant);
    return [["joined", participant]];
  }

  #leave(id: number, reason: LeaveReason): Notice[] {
    const participant = this.participants.get(id);
    if (!participant) return [];
    const own = [...this.tracks.values()].filter((track) => track.participant === id);
    this.participants.delete(id);
    return [...own.flatMap((track) => this.#unpublish(track.id)), ["left", participant, reason]];
  }

  #publish(from: wire.Track): Notice[] {
    const source = nameOf(wireSources, from.source);
    const codec = nameOf(wireCodecs, from.codec);
    const encryption = nameOf(wireEncryptions, from.encryption);
    // A newer server may know kinds of track that this version cannot play.
    if (!source || !codec || (from.encryption && !encryption)) return [];
    const layers = from.layers.map(({ width, height, bitrate }) => ({ width, height, bitrate }));
    const track = {
      id: from.id,
      participant: from.participant,
      source,
      codec,
      layers,
      muted: from.muted,
      ...(encryption && { encryption }),
    };
    this.#put(this.tracks, track);
    return [["published", track]];
  }

  #unpublish(id: number): Notice[] {
    const track = this.tracks.get(id);
    this.tracks.delete(id);
    return track ? [["unpublished", track]] : [];
  }
}
