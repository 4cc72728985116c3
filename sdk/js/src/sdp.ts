// No SDP crosses the network. The worker learns the browser's numbering from a Transport, and the
// browser gets an answer that is written here from its own offer and the worker's Route.
import { create } from "@bufbuild/protobuf";
import { isCommonForm } from "./codecs.js";
import { type Transport, TransportSchema } from "./gen/signalpb/room_pb.js";
import type { Route } from "./gen/signalpb/signal_pb.js";

/** The slots that the worker fills with the loudest talkers. Video slots follow, and then any more audio slots. */
export const talkerSlots = 3;

export type SlotCounts = Pick<Transport, "videoSlots" | "audioSlots">;

const extensions = {
  midExtension: "urn:ietf:params:rtp-hdrext:sdes:mid",
  ridExtension: "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id",
  repairedRidExtension: "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id",
  audioLevelExtension: "urn:ietf:params:rtp-hdrext:ssrc-audio-level",
  transportSequenceExtension: "http://www.ietf.org/id/draft-holmer-rmcat-transport-wide-cc-extensions-01",
  orientationExtension: "urn:3gpp:video-orientation",
} as const;

function extensionId(sdp: string, uri: string): number {
  const line = [...sdp.matchAll(/^a=extmap:(\d+)\S* (\S+)/gm)].find((match) => match[2] === uri);
  return Number(line?.[1] ?? 0);
}

function formats(sdp: string) {
  return [...sdp.matchAll(/^a=rtpmap:(\d+) (\S+)/gm)].map(([, type, encoding = ""]) => ({
    type: Number(type),
    encoding,
    name: encoding.split("/")[0]?.toLowerCase(),
    fmtp: new RegExp(`^a=fmtp:${type} (.*)`, "m").exec(sdp)?.[1] ?? "",
  }));
}

/** Reads the browser's certificate and numbering from an offer that has every kind of section. */
export function readTransport(offer: string, { videoSlots, audioSlots }: SlotCounts): Transport {
  const all = formats(offer);
  const find = (name: string, accept: (fmtp: string) => boolean = () => true) =>
    all.find((format) => format.name === name && accept(format.fmtp))?.type ?? 0;
  const rtx = (type: number) => find("rtx", (fmtp) => fmtp.split(";").includes(`apt=${type}`));
  const video = (name: string) => find(name, (fmtp) => isCommonForm(name, fmtp));
  const [vp8, h264, vp9, av1] = [video("vp8"), video("h264"), video("vp9"), video("av1")];
  const parity = find("ulpfec");
  // Video has no use for RED but to carry parity.
  const videoRed = (parity && all.find(({ encoding }) => /^red\/90000/i.test(encoding))?.type) ?? 0;
  const digest = /^a=fingerprint:sha-256 (\S+)/im.exec(offer)?.[1] ?? "";
  return create(TransportSchema, {
    fingerprint: Uint8Array.from(digest.split(":"), (byte) => Number.parseInt(byte, 16)),
    videoSlots,
    audioSlots,
    opusPayloadType: find("opus"),
    // Video has a format of the same name, at another clock rate.
    redPayloadType: all.find(({ encoding }) => /^red\/48000/i.test(encoding))?.type ?? 0,
    vp8PayloadType: vp8,
    vp8RtxPayloadType: rtx(vp8),
    h264PayloadType: h264,
    h264RtxPayloadType: rtx(h264),
    vp9PayloadType: vp9,
    vp9RtxPayloadType: rtx(vp9),
    av1PayloadType: av1,
    av1RtxPayloadType: rtx(av1),
    parityPayloadType: parity,
    videoRedPayloadType: videoRed,
    videoRedRtxPayloadType: rtx(videoRed),
    resumesMedia: true,
    reportsFreezes: true,
    routesInMedia: true,
    warnIfUnheard: true,
    ...Object.fromEntries(Object.entries(extensions).map(([field, uri]) => [field, extensionId(offer, uri)])),
  });
}

/** Chromium mixes stereo down unless its own offer asks for it, and has no API that makes it ask. */
export function askForStereo(offer: string, { opusPayloadType }: Transport): string {
  return offer.replace(new RegExp(`^a=fmtp:${opusPayloadType} (?!.*\\bstereo=).*`, "gm"), "$&;stereo=1");
}

export function splitAddress(address: string): { host: string; port: string } {
  const colon = address.lastIndexOf(":");
  return { host: address.slice(0, colon).replace(/^\[|\]$/g, ""), port: address.slice(colon + 1) };
}

/** The ICE lines of an answer, which change only at a restart. */
export interface RemoteIce {
  readonly lite: boolean;
  readonly ufrag: string;
  readonly password: string;
  readonly candidates: string[];
}

/**
 * Writes the worker's answer. `slots` has the MIDs of the receive slots, in the Route's order.
 * `stereo` has the MIDs that are to be sent in stereo.
 */
export function writeAnswer(
  offer: string,
  transport: Transport,
  route: Route,
  ice: RemoteIce,
  version: number,
  slots: readonly (string | null)[],
  stereo: ReadonlySet<number> = new Set(),
): string {
  const sections = offer.split(/^(?=m=)/m).slice(1);
  const digest = Array.from(route.fingerprint, (byte) => byte.toString(16).padStart(2, "0")).join(":");
  return [
    "v=0",
    `o=- 1 ${version} IN IP4 0.0.0.0`,
    "s=-",
    "t=0 0",
    ...(ice.lite ? ["a=ice-lite"] : []),
    // Without this, Chromium rebuilds its encoders and sends a keyframe at every negotiation.
    "a=extmap-allow-mixed",
    `a=group:BUNDLE ${sections.filter(isOpen).map(midOf).join(" ")}`,
    `a=fingerprint:sha-256 ${digest.toUpperCase()}`,
    ...sections.flatMap((section, index) =>
      answerSection(
        section,
        slots.indexOf(midOf(section)),
        transport,
        route,
        index ? { ...ice, candidates: [] } : ice,
        stereo.has(Number(midOf(section))),
      ),
    ),
    "",
  ].join("\r\n");
}

function midOf(section: string): string {
  return /^a=mid:(\S+)/m.exec(section)?.[1] ?? "";
}

function isOpen(section: string): boolean {
  return !/^m=\w+ 0 /.test(section) || /^a=bundle-only/m.test(section);
}

/** `index` is the section's place among the slots, or -1. */
function answerSection(
  section: string,
  index: number,
  transport: Transport,
  route: Route,
  ice: RemoteIce,
  stereo: boolean,
): string[] {
  const kind = section.startsWith("m=audio") ? "audio" : "video";
  const head = ["c=IN IP4 0.0.0.0", `a=mid:${midOf(section)}`];
  if (!isOpen(section)) return [section.slice(0, section.indexOf("\r\n")), ...head, "a=inactive"];

  const known = [
    transport.opusPayloadType,
    transport.redPayloadType,
    transport.vp8PayloadType,
    transport.vp8RtxPayloadType,
    transport.h264PayloadType,
    transport.h264RtxPayloadType,
    transport.vp9PayloadType,
    transport.vp9RtxPayloadType,
    transport.av1PayloadType,
    transport.av1RtxPayloadType,
    transport.parityPayloadType,
    transport.videoRedPayloadType,
    transport.videoRedRtxPayloadType,
  ];
  const kept = formats(section).filter(({ type }) => type !== 0 && known.includes(type));
  const ssrc = route.ssrcs[index];
  // Audio that is asked for again keeps its SRTP index. With a new transport-wide number, that index would protect two packets.
  const sendsAudio = kind === "audio" && ssrc === undefined;
  const simulcast = /^a=simulcast:send/m.test(section);
  return [
    `m=${kind} 9 UDP/TLS/RTP/SAVPF ${kept.map(({ type }) => type).join(" ")}`,
    ...head,
    `a=ice-ufrag:${ice.ufrag}`,
    `a=ice-pwd:${ice.password}`,
    ...ice.candidates.map((candidate) => `a=${candidate}`),
    "a=setup:passive",
    "a=rtcp-mux",
    "a=rtcp-rsize",
    // With this, somebody who only watches can measure her round trip.
    ...(section.match(/^a=rtcp-xr:rcvr-rtt=all/m) ?? []),
    ...Object.entries(extensions)
      .filter(([, uri]) => extensionId(section, uri))
      // Not every viewer can turn a picture, so a sender is made to do that itself.
      .filter(([field]) => ssrc !== undefined || field !== "orientationExtension")
      .filter(([field]) => !sendsAudio || field !== "transportSequenceExtension")
      .map(([field, uri]) => `a=extmap:${transport[field as keyof typeof extensions]} ${uri}`),
    ...kept.flatMap(({ type, encoding, name, fmtp }) => [
      `a=rtpmap:${type} ${encoding}`,
      ...[name === "opus" ? opusParameters(stereo, sendsAudio) : videoParameters(name, fmtp, simulcast)]
        .filter(Boolean)
        .map((all) => `a=fmtp:${type} ${all}`),
      ...(sendsAudio ? [] : feedback(name)).map((what) => `a=rtcp-fb:${type} ${what}`),
    ]),
    ...(ssrc === undefined ? publishing(section) : slot(kind, index, ssrc)),
  ];
}

/** Returns the format parameters of Opus in an answer. A microphone is asked to send no silence (DTX). */
function opusParameters(stereo: boolean, sends: boolean): string {
  return `minptime=10;useinbandfec=1${stereo ? ";stereo=1" : sends ? ";usedtx=1" : ""}`;
}

/** Returns the format parameters of any other codec in an answer, from those of its offer. */
function videoParameters(codec: string | undefined, offered: string, simulcast: boolean): string {
  // Chromium then makes a keyframe only on the layer that is asked for, which spares the viewers of the others.
  const perLayerPli = simulcast && ["vp8", "vp9", "av1"].includes(codec ?? "");
  return [offered, perLayerPli && "x-google-per-layer-pli=1"].filter(Boolean).join(";");
}

function feedback(codec: string | undefined): string[] {
  if (codec === "rtx" || codec === "red" || codec === "ulpfec") return [];
  return codec === "opus" ? ["transport-cc"] : ["transport-cc", "nack", "nack pli", "ccm fir"];
}

// Each slot is a stream of its own. A browser fixes its lip-sync groups when it first sees an SSRC,
// and slots change hands, so any shared group would soon tie one person's voice to another's picture.
function slot(kind: string, index: number, ssrc: number): string[] {
  const ssrcs = kind === "video" ? [ssrc, ssrc + 1] : [ssrc];
  return [
    "a=sendonly",
    `a=msid:slot${index} slot${index}`,
    ...(kind === "video" ? [`a=ssrc-group:FID ${ssrcs.join(" ")}`] : []),
    ...ssrcs.map((each) => `a=ssrc:${each} cname:slot${index}`),
  ];
}

function publishing(section: string): string[] {
  // An older room has no SSRCs for the last audio slots.
  if (/^a=(inactive|recvonly)/m.test(section)) return ["a=inactive"];
  const rids = [...section.matchAll(/^a=rid:(\S+) send/gm)].map((match) => match[1]);
  // Chromium marks a stopped layer with a tilde, and restarts it if the answer does not.
  const layers = /^a=simulcast:send (\S+)/m.exec(section)?.[1];
  const simulcast = layers ? [`a=simulcast:recv ${layers}`] : [];
  return ["a=recvonly", ...rids.map((rid) => `a=rid:${rid} recv`), ...simulcast];
}
