import { create } from "@bufbuild/protobuf";
import { expect, test } from "vitest";
import { RouteSchema } from "./gen/signalpb/signal_pb.js";
import { lite } from "./ice.js";
import { readTransport, writeAnswer } from "./sdp.js";

const video = `a=extmap:3 urn:ietf:params:rtp-hdrext:sdes:mid
a=extmap:5 urn:ietf:params:rtp-hdrext:toffset
a=rtpmap:120 VP8/90000
a=rtpmap:122 red/90000
a=rtpmap:12 rtx/90000
a=fmtp:12 apt=1200
a=rtpmap:124 rtx/90000
a=fmtp:124 apt=120
a=rtpmap:97 H264/90000
a=fmtp:97 profile-level-id=42e01f;packetization-mode=0
a=rtpmap:126 H264/90000
a=fmtp:126 profile-level-id=42e01f;packetization-mode=1`;

// In Firefox's manner, where a section of a bundle has port 0 without being closed.
const offer = `v=0
a=fingerprint:sha-256 0A:FF
m=audio 9 UDP/TLS/RTP/SAVPF 109 0
a=mid:0
a=rtpmap:109 opus/48000/2
a=rtpmap:0 PCMU/8000
m=video 0 UDP/TLS/RTP/SAVPF 120
a=bundle-only
a=mid:1
${video}
m=video 0 UDP/TLS/RTP/SAVPF 120
a=mid:2
m=video 9 UDP/TLS/RTP/SAVPF 120
a=mid:3
${video}
a=extmap:9/sendonly urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id
a=rid:0 send
a=rid:1 send
a=simulcast:send 0;~1
`.replaceAll("\n", "\r\n");

const slots = { videoSlots: 1, audioSlots: 0 };
const transport = readTransport(offer, slots);

test("reads the browser's numbering, and 0 for what it lacks", () => {
  expect(transport).toMatchObject({
    fingerprint: Uint8Array.of(10, 255),
    opusPayloadType: 109,
    redPayloadType: 0,
    vp8PayloadType: 120,
    vp8RtxPayloadType: 124,
    h264PayloadType: 126,
    h264RtxPayloadType: 0,
    midExtension: 3,
    ridExtension: 9,
    audioLevelExtension: 0,
  });
});

test("takes RED for video only together with parity", () => {
  const withParity = offer.replace("a=rtpmap:122", "a=rtpmap:123 ulpfec/90000\r\n$&");
  expect(transport).toMatchObject({ videoRedPayloadType: 0, parityPayloadType: 0 });
  expect(readTransport(withParity, slots)).toMatchObject({
    videoRedPayloadType: 122,
    parityPayloadType: 123,
  });
});

test("answers with redundant audio first if the browser offers it so", () => {
  const withRed = offer.replace("a=rtpmap:109", "a=rtpmap:63 red/48000/2\r\na=fmtp:63 109/109\r\n$&");
  const answer = writeAnswer(
    withRed,
    readTransport(withRed, slots),
    create(RouteSchema),
    lite(create(RouteSchema)),
    1,
    [],
  );
  expect(answer).toContain("m=audio 9 UDP/TLS/RTP/SAVPF 63 109");
  expect(answer).toContain("a=fmtp:63 109/109");
});

test("answers each section by its role", () => {
  const route = create(RouteSchema, { addresses: ["[2001:db8::1]:4000"], ssrcs: [10, 20] });
  const sections = writeAnswer(offer, transport, route, lite(route), 1, ["0", "1"]).split(/^(?=m=)/m);
  const [session, audio, slot, closed, sender] = sections.map((section) => section.split("\r\n"));
  const having = (...lines: string[]) => expect.arrayContaining(lines);
  expect(session).toEqual(having("a=ice-lite", "a=extmap-allow-mixed", "a=group:BUNDLE 0 1 3"));
  expect(audio).toEqual(
    having("m=audio 9 UDP/TLS/RTP/SAVPF 109", "a=candidate:2000000 1 udp 2000000 2001:db8::1 4000 typ host"),
  );
  expect(slot).toEqual(
    having("m=video 9 UDP/TLS/RTP/SAVPF 120 124 126", "a=sendonly", "a=ssrc-group:FID 20 21"),
  );
  expect(closed).toEqual(having("m=video 0 UDP/TLS/RTP/SAVPF 120", "a=mid:2"));
  expect(sender).toEqual(having("a=recvonly", "a=rid:1 recv", "a=simulcast:recv 0;~1"));
  expect(sections.join("")).not.toContain("toffset");
});
