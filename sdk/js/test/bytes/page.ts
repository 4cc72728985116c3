// The page of bytes.measure.ts. It holds calls with whichever library the server's script has brought, and counts what arrives.
import type * as Lantern from "../../src/index.js";
import { type Clip, loadClip, playClip, sampleFrames, score } from "./clip.js";

export interface Access {
  url: string | string[];
  token: string;
  videoSlots: number;
}

/** The width of each person's tile, by name, with "*" for the rest. A width of 0 shows nothing. */
export type Tiles = Record<string, number>;

type Source = "camera" | "microphone" | "screen";
type Publish = (track: MediaStreamTrack, source: Source, codec?: Lantern.VideoCodec) => Promise<unknown>;
/** Returns the element for somebody's video, if that is shown. */
type Place = (name: string) => HTMLVideoElement | undefined;

interface LiveKitTrack {
  kind: string;
  attach(element?: HTMLElement): HTMLElement;
}

declare const lantern: typeof Lantern;
declare const LivekitClient: {
  Room: new (
    options: object,
  ) => {
    on(
      event: "trackSubscribed",
      listener: (t: LiveKitTrack, _: unknown, from: { identity: string }) => void,
    ): void;
    connect(url: string, token: string, options: object): Promise<void>;
    localParticipant: { publishTrack(track: MediaStreamTrack, options: object): Promise<unknown> };
  };
};

async function joinLantern(access: Access, place: Place): Promise<Publish> {
  const room = new lantern.Room({ ...access, playAudio: access.videoSlots > 0 });
  room.on("published", (track) => {
    if (track.codec === "opus" || track.participant === room.self?.id) return;
    const video = place(room.participants.get(track.participant)?.identity ?? "");
    if (video) room.attach(track, video);
  });
  await room.connect();
  return (track, source, codec) => room.publish(track, { source, ...(codec && { codec }) });
}

/** Both options are off by default, and on in LiveKit's own meeting app. They only save bytes. */
async function joinLiveKit({ url, token, videoSlots }: Access, place: Place): Promise<Publish> {
  const room = new LivekitClient.Room({ adaptiveStream: true, dynacast: true });
  room.on("trackSubscribed", (track, _, { identity }) => {
    const video = track.kind === "video" ? place(identity) : new Audio();
    if (video) track.attach(video);
  });
  await room.connect(String(url), token, { autoSubscribe: videoSlots > 0 });
  return (track, source) =>
    room.localParticipant.publishTrack(track, { source: source === "screen" ? "screen_share" : source });
}

/** A room's noise at -60 dBov, and a talker's speech over it. */
async function microphone(talks: boolean): Promise<MediaStreamTrack> {
  const context = new AudioContext({ sampleRate: 48_000 });
  const output = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
  const noise = new AudioBuffer({ length: 3 * context.sampleRate, sampleRate: context.sampleRate });
  const peak = Math.sqrt(3) * 10 ** (-60 / 20);
  noise.getChannelData(0).forEach((_, at, samples) => {
    samples[at] = (2 * Math.random() - 1) * peak;
  });
  const speech = talks
    ? [await context.decodeAudioData(await (await fetch("speech.wav")).arrayBuffer())]
    : [];
  for (const buffer of [noise, ...speech]) {
    const source = new AudioBufferSourceNode(context, { buffer, loop: true });
    source.connect(output);
    source.start();
  }
  return output.stream.getAudioTracks()[0] as MediaStreamTrack;
}

/** Caller is `window.caller`. One page may hold several people, who then share a camera. */
export class Caller {
  readonly #connections: RTCPeerConnection[] = [];
  readonly #videos = new Map<string, HTMLVideoElement>();
  readonly #clips = new Map<string, Promise<Clip>>();
  readonly #tracks = new Map<string, MediaStreamTrack>();
  readonly #samples = new Map<string, ReturnType<typeof sampleFrames>>();
  #publish!: Publish;

  constructor() {
    const connections = this.#connections;
    globalThis.RTCPeerConnection = class extends RTCPeerConnection {
      constructor(configuration?: RTCConfiguration) {
        super(configuration);
        connections.push(this);
      }
    };
  }

  async join(access: Access, tiles: Tiles): Promise<void> {
    const place = (name: string) => {
      const width = tiles[name] ?? tiles["*"];
      if (!width) return undefined;
      const video = Object.assign(document.createElement("video"), {
        width,
        height: Math.round((width * 9) / 16),
      });
      this.#videos.set(name, video);
      return document.body.appendChild(video);
    };
    this.#publish = await ("lantern" in globalThis ? joinLantern : joinLiveKit)(access, place);
  }

  /** This and the next are for whoever joined last. */
  async show(clip: string, source: Source, codec?: Lantern.VideoCodec): Promise<void> {
    const track = this.#tracks.get(clip) ?? playClip(await this.#clip(clip), source === "screen");
    this.#tracks.set(clip, track);
    await this.#publish(track, source, codec);
  }

  async openMicrophone(talks: boolean): Promise<void> {
    await this.#publish(await microphone(talks), "microphone");
  }

  /** The statistics of all its connections. Their ids are made unique. */
  async stats(): Promise<RTCStats[]> {
    const reports = await Promise.all(this.#connections.map((each) => each.getStats()));
    return reports.flatMap((report, n) =>
      [...report.values()].map((each) => ({
        ...each,
        id: `${n} ${each.id}`,
        codec: report.get(each.codecId)?.mimeType,
      })),
    );
  }

  sample(name: string, ms: number): void {
    this.#samples.set(name, sampleFrames(this.#videos.get(name) as HTMLVideoElement, ms));
  }

  /** Scores what `sample` has kept. It takes seconds of CPU, so call it once the counting is over. */
  async score(name: string, clip: string): Promise<number> {
    const planes = (await this.#samples.get(name)) ?? [];
    return score(planes, await this.#clip(clip), this.#videos.get(name)?.width ?? 0);
  }

  #clip(name: string): Promise<Clip> {
    const clip = this.#clips.get(name) ?? loadClip(name);
    this.#clips.set(name, clip);
    return clip;
  }
}

declare global {
  var caller: Caller;
}

globalThis.caller = new Caller();
