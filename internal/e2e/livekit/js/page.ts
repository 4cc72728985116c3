import {
  type RemoteTrack,
  type RemoteTrackPublication,
  Room,
  type ScalabilityMode,
  Track,
  type VideoCodec,
} from "livekit-client";

const query = new URLSearchParams(location.search);
for (const level of ["warn", "error"] as const) {
  console[level] = (...parts) => console.log(...parts.map((part) => String(part?.error ?? part)));
}
const lines: string[] = [];
const say = (...words: unknown[]) => void lines.push(`@ ${Date.now()} ${words.join(" ")}`);
setInterval(() => lines.length && console.log(lines.splice(0).join("\n")), 50);

const room = new Room({
  singlePeerConnection: query.get("connections") === "1",
  dynacast: true,
  videoCaptureDefaults: { resolution: { width: 480, height: 270, frameRate: 30 } },
  publishDefaults: { dtx: false, videoEncoding: { maxBitrate: 300_000, maxFramerate: 30 } },
});
const me = room.localParticipant;

/** Reports each picture that is shown, and each packet of sound that is played. */
function play(track: RemoteTrack, who: string) {
  const element = document.body.appendChild(track.attach());
  let last: number | undefined;
  if (element instanceof HTMLVideoElement) {
    element.requestVideoFrameCallback(function shown(_, { width }) {
      say("picture", who);
      if (width !== last) say("width", who, width);
      last = width;
      element.requestVideoFrameCallback(shown);
    });
    return;
  }
  setInterval(() => {
    const played = track.receiver?.getSynchronizationSources()[0]?.rtpTimestamp;
    if (played !== last && played !== undefined) say("sound", who);
    last = played;
  }, 10);
}

room
  .on("trackSubscribed", (track, _, from) => play(track, from.identity))
  .on("trackSubscribed", (track, _, from) => say("subscribed", from.identity, track.kind))
  .on("trackUnsubscribed", (track, _, from) => {
    for (const element of track.detach()) element.remove();
    say("unsubscribed", from.identity, track.kind);
  })
  .on("dataReceived", (data, from, _, topic) =>
    say("data", from?.identity, topic, new TextDecoder().decode(data)),
  )
  .on("localTrackUnpublished", (track) => say("unpublished", track.kind))
  .on("trackMuted", (track, of) => say("muted", of.identity, track.kind))
  .on("participantAttributesChanged", (_, of) => say("attribute", of.identity, of.attributes.mood))
  .on("participantMetadataChanged", (_, of) => say("metadata", of.identity, of.metadata))
  .on("participantPermissionsChanged", (_, of) => say("may-publish", of.identity, of.permissions?.canPublish))
  .on("participantDisconnected", (who) => say("left", who.identity))
  .on("roomMetadataChanged", (metadata) => say("room-metadata", metadata))
  .on("activeSpeakersChanged", (all) => all.map((who) => say("speaking", who.identity)))
  .on("connectionQualityChanged", (quality, of) => say("quality", of.identity, quality))
  .on("signalReconnecting", () => say("reconnecting"))
  .on("reconnecting", () => say("reconnecting"))
  .on("reconnected", () => say("reconnected"))
  .on("disconnected", (reason) => say("disconnected", reason));
room.registerRpcMethod("greet", async ({ callerIdentity }) => `hello ${callerIdentity}`);
room.registerTextStreamHandler("chat", async (text, from) =>
  say("chat", from.identity, (await text.readAll()).length),
);

const eachVideo = (change: (video: RemoteTrackPublication) => void) =>
  [...room.remoteParticipants.values()]
    .flatMap((p) => [...p.videoTrackPublications.values()])
    .forEach(change);
const bytes = (text: string) => new TextEncoder().encode(text);
const commands: Record<string, (word: string) => unknown> = {
  // If the SDK is given data while it joins again, it may refuse all data from then on.
  send: (text) =>
    room.state !== "reconnecting" && me.publishData(bytes(text), { reliable: true, topic: "note" }),
  toss: (text) => me.publishData(bytes(text), { reliable: false, topic: "cursor" }),
  chat: (size) => me.sendText("x".repeat(Number(size)), { topic: "chat" }),
  greet: async (who) =>
    say("answer", await me.performRpc({ destinationIdentity: who, method: "greet", payload: "" })),
  attribute: (mood) => me.setAttributes({ mood }),
  metadata: (text) => me.setMetadata(text),
  microphone: (state) => me.setMicrophoneEnabled(state === "on"),
  camera: (state) => {
    const track = me.getTrackPublication(Track.Source.Camera)?.track;
    return state === "off" && track
      ? me.unpublishTrack(track)
      : me.setCameraEnabled(true, {}, state === "on" ? {} : { videoCodec: state as VideoCodec });
  },
  // Chromium makes three spatial layers only of a picture this large.
  scalable: (scalabilityMode) =>
    me.setCameraEnabled(
      true,
      { resolution: { width: 960, height: 540, frameRate: 15 } },
      {
        videoCodec: "vp9",
        scalabilityMode: scalabilityMode as ScalabilityMode,
        videoEncoding: { maxBitrate: 1_200_000, maxFramerate: 15 },
      },
    ),
  watch: (state) => eachVideo((video) => video.setSubscribed(state === "on")),
  show: (state) => eachVideo((video) => video.setEnabled(state === "on")),
  width: (width) => eachVideo((video) => video.setVideoDimensions({ width: Number(width), height: 1 })),
  // The next offer goes nowhere, as if its gateway had just died.
  mislay: () => {
    const { send } = WebSocket.prototype;
    WebSocket.prototype.send = function (data) {
      if (!new TextDecoder().decode(data as BufferSource).includes("v=0")) return send.call(this, data);
      WebSocket.prototype.send = send;
      say("mislaid");
    };
  },
  resume: () => room.simulateScenario("signal-reconnect"),
  restrict: (participantIdentity) =>
    me.setTrackSubscriptionPermissions(false, [{ participantIdentity, allowAll: true }]),
  losses: async () => {
    let lost = 0;
    for (const other of room.remoteParticipants.values()) {
      for (const { track } of other.trackPublications.values()) {
        for (const s of (await track?.getRTCStatsReport())?.values() ?? []) {
          if (s.type === "inbound-rtp") lost += s.packetsLost;
        }
      }
    }
    say("lost", lost);
  },
  leave: () => room.disconnect(),
};
addEventListener("message", async ({ data }) => {
  const [name, word] = data.command.split(" ");
  try {
    await commands[name]?.(word);
  } catch (error) {
    say("failed", name, error);
  }
});

try {
  await room.connect(query.get("url") ?? "", query.get("token") ?? "");
  await me.enableCameraAndMicrophone();
  say("joined");
} catch (error) {
  say("refused", error);
}
