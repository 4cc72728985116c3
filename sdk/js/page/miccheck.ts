import type { Participant, Room } from "../src/index.js";

/** Shows the level of somebody's microphone, even if it is too quiet to be among the talkers. It returns what stops that. */
export function checkMicrophone(room: Room, { id }: Participant, meter: HTMLMeterElement, ended: () => void) {
  const microphone = [...room.tracks.values()].find((t) => t.participant === id && t.source === "microphone");
  if (!microphone) throw new Error("that person's microphone is off");
  const { track, close } = room.receiveAudio(microphone);
  const context = new AudioContext();
  const analyser = new AnalyserNode(context);
  context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
  const samples = new Float32Array(analyser.fftSize);
  const timer = setInterval(() => {
    analyser.getFloatTimeDomainData(samples);
    meter.value = Math.sqrt(Math.max(0, ...samples));
  }, 100);
  track.onended = ended;
  return () => {
    clearInterval(timer);
    close();
    context.close();
  };
}
