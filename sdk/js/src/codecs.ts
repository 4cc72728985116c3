import type { Encoding } from "./layers.js";
import type { Codec, Source, VideoCodec } from "./types.js";

/** How long a track keeps to a worse codec once somebody has needed that. Each change costs keyframes. */
const holdMs = 20_000;

/** Constrained Baseline with fragmentation: the one form of H.264 that every endpoint has. */
const isCommonH264 = (fmtp: string) =>
  /profile-level-id=42e0/i.test(fmtp) && fmtp.includes("packetization-mode=1");

/** Tells whether a format's parameters are those under which lantern carries its codec. VP9 and AV1 have profile 0. */
export function isCommonForm(name: string, fmtp: string): boolean {
  return name === "h264" ? isCommonH264(fmtp) : !/\bprofile(-id)?=[1-9]/.test(fmtp);
}

export function matches(
  { mimeType, sdpFmtpLine = "" }: RTCRtpCodec,
  name: Codec | "red" | "rtx" | "ulpfec",
): boolean {
  return mimeType.toLowerCase().endsWith(`/${name}`) && isCommonForm(name, sdpFmtpLine);
}

export function supports(side: typeof RTCRtpSender | typeof RTCRtpReceiver, codec: Codec): boolean {
  const known = side.getCapabilities(codec === "opus" ? "audio" : "video")?.codecs ?? [];
  return known.some((each) => matches(each, codec));
}

/** Only these engines are known to send VP9 and AV1 as separate streams, and to change codecs with no new offer. */
const engine = () => /(Chrome|Firefox)\//.exec(navigator.userAgent)?.[1];

/** The best codec to try for a track whose application has named none. See journal/codecs.md. */
export function defaultCodec(source: Source, contentHint: string): VideoCodec {
  // Text takes a third of the bytes in AV1, but that cannot be resumed after a crash.
  return source === "camera" || contentHint === "motion" ? "vp9" : "vp8";
}

/** The share of VP8's bits that gives the same picture at 180p, at 360p, and from 720p up. */
const shares: Partial<Record<Codec, number[]>> = { vp9: [0.85, 0.83, 0.69], av1: [0.78, 0.68, 0.53] };

/** Gives layers that were planned for VP8 the rates of another codec. */
export function ratesFor(codec: Codec, layers: readonly Encoding[]): Encoding[] {
  return layers.map((layer) => {
    const size = [640 * 360, 1280 * 720].filter((area) => 2 * layer.width * layer.height >= area).length;
    return { ...layer, bitrate: Math.round(layer.bitrate * (shares[codec]?.[size] ?? 1)) };
  });
}

/** CodecChoice says which codec a track is sent in: the best of its own that everybody can play. */
export class CodecChoice {
  /** What the room knows the track by, and what it falls back to. */
  readonly base: Codec;
  /** Best first. */
  better: VideoCodec[];
  sent: Codec;
  #playable: readonly Codec[] = [];
  #hold: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly best: Codec,
    source: Source,
    private readonly changed: () => void,
  ) {
    const tried: Partial<Record<Codec, VideoCodec[]>> = {
      vp9: ["vp9"],
      av1: source === "screen" ? ["av1"] : ["av1", "vp9"],
    };
    this.base = tried[best] ? "vp8" : best;
    // A browser numbers only the codecs that it can also play.
    const usable = (codec: Codec) => supports(RTCRtpSender, codec) && supports(RTCRtpReceiver, codec);
    this.better = engine() ? (tried[best] ?? []).filter(usable) : [];
    this.sent = this.base;
  }

  /** Takes the room's word on which better codecs everybody can play. */
  follow(playable: readonly Codec[]): void {
    this.#playable = playable;
    if (this.sent !== this.base && !playable.includes(this.sent)) {
      this.#choose();
      clearTimeout(this.#hold);
      this.#hold = setTimeout(() => this.#release(), holdMs);
    } else if (this.#hold === undefined) this.#choose();
  }

  /** Starts again from the base, for a room that has yet to say anything. */
  reset(): void {
    this.#playable = [];
    this.#release();
  }

  /** The browser has ignored a change of codec. */
  giveUp(): void {
    this.better = [];
    this.#choose();
  }

  #release(): void {
    clearTimeout(this.#hold);
    this.#hold = undefined;
    this.#choose();
  }

  #choose(): void {
    const before = this.sent;
    this.sent = this.better.find((codec) => this.#playable.includes(codec)) ?? this.base;
    if (this.sent !== before) this.changed();
  }
}

/** Has a sender's encodings use a codec. */
export function setCodec({ codecs = [], encodings }: RTCRtpSendParameters, name: Codec): void {
  const negotiated = codecs.find((each) => matches(each, name));
  if (!negotiated) return;
  const { payloadType: _, ...codec } = negotiated;
  // Without a mode, Chromium would send VP9's layers as one scalable stream. A worker can thin out only those with picture ids.
  const scalabilityMode = encodings.length > 1 && name !== "av1" ? "L1T3" : "L1T1";
  for (const encoding of encodings) Object.assign(encoding, { codec, scalabilityMode });
}

/** Tells whether the browser has taken what `setCodec` asked for. */
export function hasCodec(sender: RTCRtpSender): boolean {
  return sender.getParameters().encodings.every((encoding) => "codec" in encoding);
}
