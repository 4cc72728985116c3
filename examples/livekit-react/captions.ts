// An ordinary LiveKit agent. It joins every meeting, and sends what each person says as her captions.
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream/promises";
import { fileURLToPath } from "node:url";
import { AutoSubscribe, cli, defineAgent, type JobContext, ServerOptions, WorkerPermissions } from "@livekit/agents";
import { AudioStream, type RemoteTrack, RoomEvent } from "@livekit/rtc-node";

// The recognizer reads 16-bit samples at this rate, and prints a line for each utterance.
const sampleRate = 16_000;
// `cat` gives it a pipe, since /dev/stdin cannot be opened while it is one of Node's sockets.
const { RECOGNIZER: recognizer = "cat | pocketsphinx_continuous -infile /dev/stdin -logfn /dev/null" } = process.env;

async function* samples(track: RemoteTrack) {
  for await (const { data } of new AudioStream(track, sampleRate, 1))
    yield Buffer.from(data.buffer, data.byteOffset, data.byteLength);
}

async function caption({ agent }: JobContext, track: RemoteTrack, speaker: string) {
  const child = spawn(recognizer, { shell: true, stdio: ["pipe", "pipe", "inherit"] });
  pipeline(samples(track), child.stdin).catch((error) => console.error(`the recognizer has stopped: ${error}`));
  for await (const line of createInterface(child.stdout)) {
    if (!line) continue;
    const stream = await agent?.streamText({ topic: "lk.transcription", senderIdentity: speaker });
    await stream?.write(line);
    await stream?.close();
  }
}

export default defineAgent({
  async entry(job) {
    job.room.on(RoomEvent.TrackSubscribed, (track, _, { identity }) => caption(job, track, identity).catch(console.error));
    await job.connect(undefined, AutoSubscribe.AUDIO_ONLY);
  },
});

const permissions = Object.assign(new WorkerPermissions(), { canPublish: false, hidden: true });
cli.runApp(new ServerOptions({ agent: fileURLToPath(import.meta.url), permissions }));
