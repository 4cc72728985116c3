// The arguments are the URL and a token.
import { createHash } from "node:crypto";
import { createInterface } from "node:readline";
import * as lk from "@livekit/rtc-node";

const [url = "", token = ""] = process.argv.slice(2);
const say = (...words: unknown[]) => console.log(`@ ${Date.now()} ${words.join(" ")}`);
const kindOf = (track: { kind?: lk.TrackKind }) =>
  track.kind === lk.TrackKind.KIND_VIDEO ? "video" : "audio";

/** Reports each decoded picture, and each 10 ms of sound that is not silence. A short gap is concealed. */
async function play(track: lk.RemoteTrack, who: string) {
  say("subscribed", who, kindOf(track));
  if (kindOf(track) === "video") {
    for await (const _ of new lk.VideoStream(track)) say("picture", who);
    return;
  }
  for await (const { data } of new lk.AudioStream(track)) {
    if (data.some((sample) => sample > 1000)) say("sound", who);
  }
}

/** Returns bytes that no two places of a file share. */
const pattern = (size: number) => createHash("shake128", { outputLength: size }).digest();

const room = new lk.Room();
room
  .on("trackSubscribed", (track, _, from) => play(track, from.identity))
  .on("trackUnsubscribed", (track, _, from) => say("unsubscribed", from.identity, kindOf(track)))
  .on("dataReceived", (data, from, _, topic) =>
    say("data", from?.identity, topic, new TextDecoder().decode(data)),
  )
  .on("trackMuted", (track, of) => say("muted", of.identity, kindOf(track)))
  .on("participantAttributesChanged", (_, of) => say("attribute", of.identity, of.attributes.mood))
  .on("participantMetadataChanged", (_, of) => say("metadata", of.identity, of.metadata))
  .on("participantDisconnected", (who) => say("left", who.identity))
  .on("roomMetadataChanged", (metadata) => say("room-metadata", metadata))
  .on("activeSpeakersChanged", (all) => all.map((who) => say("speaking", who.identity)))
  .on("reconnecting", () => say("reconnecting"))
  .on("reconnected", () => say("reconnected"))
  .on("disconnected", (reason) => say("disconnected", reason));
room.registerTextStreamHandler("chat", async (text, from) =>
  say("chat", from.identity, (await text.readAll()).length),
);
room.registerByteStreamHandler("file", async (file, from) => {
  const whole = Buffer.concat(await file.readAll());
  say("file", from.identity, whole.length, whole.equals(pattern(whole.length)) ? "whole" : "damaged");
});
await room.connect(url, token, { autoSubscribe: true, dynacast: true });
const me = room.localParticipant as lk.LocalParticipant;
me.registerRpcMethod("greet", async ({ callerIdentity }) => `hello ${callerIdentity}`);

const [width, height] = [480, 270];
const pictures = new lk.VideoSource(width, height);
let shade = 0;
setInterval(() => {
  const planes = new Uint8Array((width * height * 3) / 2).fill(shade++);
  pictures.captureFrame(new lk.VideoFrame(planes, width, height, lk.VideoBufferType.I420));
}, 33);
// At a higher bitrate, publishing sometimes stops the SDK's received video for good, whatever the server.
const publishCamera = (simulcast = false, videoCodec = lk.VideoCodec.VP8) =>
  me.publishTrack(
    lk.LocalVideoTrack.createVideoTrack("camera", pictures),
    new lk.TrackPublishOptions({
      source: lk.TrackSource.SOURCE_CAMERA,
      simulcast,
      videoCodec,
      videoEncoding: { maxBitrate: 200_000n, maxFramerate: 30 },
    }),
  );
let camera = await publishCamera();

const sound = new lk.AudioSource(48_000, 1, 100);
await me.publishTrack(
  lk.LocalAudioTrack.createAudioTrack("microphone", sound),
  new lk.TrackPublishOptions({ source: lk.TrackSource.SOURCE_MICROPHONE, dtx: false }),
);
void (async () => {
  const tone = Int16Array.from({ length: 480 }, (_, i) => 8000 * Math.sin((i * Math.PI) / 48));
  for (;;) await sound.captureFrame(new lk.AudioFrame(tone, 48_000, 1, tone.length));
})();
say("joined");

const bytes = (text: string) => new TextEncoder().encode(text);
const commands: Record<string, (word: string) => unknown> = {
  send: (text) => me.publishData(bytes(text), { reliable: true, topic: "note" }),
  toss: (text) => me.publishData(bytes(text), { reliable: false, topic: "cursor" }),
  chat: (size) => me.sendText("x".repeat(Number(size)), { topic: "chat" }),
  file: async (size) => {
    const content = pattern(Number(size));
    say("sending");
    const writer = await me.streamBytes({ topic: "file", totalSize: content.length });
    await writer.write(content);
    await writer.close();
  },
  greet: async (who) =>
    say("answer", await me.performRpc({ destinationIdentity: who, method: "greet", payload: "" })),
  attribute: (mood) => me.setAttributes({ mood }),
  metadata: (text) => me.updateMetadata(text),
  camera: async (state) => {
    if (state === "vp9") camera = await publishCamera(true, lk.VideoCodec.VP9);
    else if (state !== "off") camera = await publishCamera(state === "simulcast");
    else await me.unpublishTrack(camera.sid ?? "");
  },
  watch: (state) => {
    for (const other of room.remoteParticipants.values()) {
      for (const track of other.trackPublications.values()) {
        if (kindOf(track) === "video") track.setSubscribed(state === "on");
      }
    }
  },
  resume: () => room.simulateScenario(lk.SimulateScenarioKind.SIMULATE_SIGNAL_RECONNECT),
  losses: async () => {
    const { publisherStats, subscriberStats } = await room.getRtcStats();
    let lost = 0n;
    for (const { stats } of [...publisherStats, ...subscriberStats]) {
      if (stats.case === "inboundRtp") lost += stats.value.received?.packetsLost ?? 0n;
    }
    say("lost", lost);
  },
  rest: async () => {
    for (const track of me.trackPublications.values()) await me.unpublishTrack(track.sid ?? "");
    say("resting");
  },
  bytes: async () => {
    const { publisherStats, subscriberStats } = await room.getRtcStats();
    let [up, down] = [0n, 0n];
    for (const { stats } of [...publisherStats, ...subscriberStats]) {
      if (stats.case !== "transport") continue;
      up += stats.value.transport?.bytesSent ?? 0n;
      down += stats.value.transport?.bytesReceived ?? 0n;
    }
    say("up", up);
    say("down", down);
  },
  leave: () => room.disconnect(),
};
for await (const line of createInterface(process.stdin)) {
  const [name = "", word = ""] = line.split(" ");
  try {
    await commands[name]?.(word);
  } catch (error) {
    say("failed", name, error);
  }
}
process.exit();
