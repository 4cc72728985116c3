import type { Recording, Room, StoppedRecording } from "../src/index.js";
import type { DevConfig } from "./dev.js";
import { find, toast } from "./dom.js";

const kindOf = (format: Recording["format"]) =>
  format === "rtmp" || format === "hls" ? "Streaming" : "Recording";

function describe({ state, format, problem }: Recording): string {
  const what = kindOf(format);
  const text = { active: what, starting: `${what} is starting`, interrupted: `${what} is interrupted` };
  return problem ? `${text[state]}: ${problem}` : text[state];
}

function tellOfEnd({ id, state, format, problem }: StoppedRecording): void {
  if (state === "failed") toast(`${kindOf(format)} has failed: ${problem}.`);
  else if (problem) toast(`${kindOf(format)} has stopped: ${problem}.`);
  else if (state === "finished" && format !== "rtmp") toast(`The recording ${id} is saved.`);
}

/** Tells everybody of the meeting's recordings, and gives hosts a button that starts one or stops them. */
export function showRecording(room: Room, config?: DevConfig): void {
  const button = find<HTMLButtonElement>("#record");
  // A stream is the app's doing, and a host could not start it again.
  const own = () => room.recordings.filter(({ format }) => format === "mp4");
  button.onclick = async ({ detail: clicks }) => {
    if (clicks > 1) return; // A double click would stop what it has started.
    if (config && !config.ffmpeg) return toast("To record, install ffmpeg and start lantern dev again.");
    button.disabled = true;
    const changes =
      own().length > 0 ? own().map((each) => room.stopRecording(each)) : [room.startRecording()];
    await Promise.all(changes).catch(toast);
    button.disabled = false;
  };
  room.on("recordingStopped", (recording) => room.grants?.moderate && tellOfEnd(recording));
  room.on("roster", () => {
    const text = [...new Set(room.recordings.map(describe))].join(" · ");
    if (text !== find("#recording").textContent)
      Object.assign(find("#recording"), { hidden: !text, textContent: text, title: text });
    [button.hidden, button.ariaPressed] = [!room.grants?.moderate, String(own().length > 0)];
  });
}
