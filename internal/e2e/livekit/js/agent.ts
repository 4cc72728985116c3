// A captions bot on LiveKit's agents framework, which counts the sound that it hears in place of words.
// The environment has the URL, the key, AGENT_NAME and AGENT_TYPE. The end of its input stops the server and its jobs.
import { fileURLToPath } from "node:url";
import { cli, defineAgent, ServerOptions } from "@livekit/agents";
import { AudioStream, type RemoteTrack, TrackKind } from "@livekit/rtc-node";

const say = (...words: unknown[]) => console.log(`@ ${Date.now()} ${words.join(" ")}`);

export default defineAgent({
  prewarm: () => say("ready"),
  entry: async (context) => {
    const { room, job } = context;
    const send = (topic: string, text: string) =>
      room.localParticipant?.publishData(new TextEncoder().encode(text), { reliable: true, topic });
    const caption = async (track: RemoteTrack, who: string) => {
      let frames = 0;
      for await (const _ of new AudioStream(track)) if (++frames % 20 === 0) await send("caption", who);
    };
    room
      .on("trackSubscribed", (track, _, from) => {
        if (track.kind === TrackKind.KIND_AUDIO) caption(track, from.identity).catch(() => {});
      })
      .on("dataReceived", (_data, _from, _kind, topic) => topic === "goodbye" && context.shutdown())
      .on("disconnected", () => say("disconnected", process.pid));
    await context.connect();
    const about = [job.room?.name, job.metadata || "-", job.participant?.identity ?? "-"];
    say("bot", process.pid, room.localParticipant?.identity, ...about);
  },
});

const self = fileURLToPath(import.meta.url);
if (process.argv[1] === self) {
  process.stdin.on("end", () => process.kill(-process.pid, "SIGKILL")).resume();
  cli.runApp(
    new ServerOptions({
      agent: self,
      agentName: process.env.AGENT_NAME ?? "",
      serverType: Number(process.env.AGENT_TYPE ?? 0),
      host: "127.0.0.1",
      port: Number(process.env.AGENT_PORT),
      numIdleProcesses: 1,
      initializeProcessTimeout: 60_000,
      loadFunc: async () => 0,
    }),
  );
}
