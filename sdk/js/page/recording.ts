import type { Recording, Room } from "../src/index.js";
import { find, toast } from "./dom.js";

function describe({ state, format }: Recording): string {
  const what = format === "rtmp" || format === "hls" ? "Streaming" : "Recording";
  return { active: what, starting: `${what} is starting`, interrupted: `${what} is interrupted` }[state];
}

/** Tells everybody of the meeting's recordings, and gives hosts a button that starts one or stops them. */
export function showRecording(room: Room): void {
  const button = find<HTMLButtonElement>("#record");
  // A stream is the app's doing, and a host could not start it again.
  const own = () => room.recordings.filter(({ format }) => format === "mp4");
  button.onclick = async () => {
    button.disabled = true;
    const changes =
      own().length > 0 ? own().map((each) => room.stopRecording(each)) : [room.startRecording()];
    await Promise.all(changes).catch(toast);
    button.disabled = false;
  };
  room.on("roster", () => {
    const text = [...new Set(room.recordings.map(describe))].join(" · ");
    if (text !== find("#recording").textContent)
      Object.assign(find("#recording"), { hidden: !text, textContent: text });
    [button.hidden, button.ariaPressed] = [!room.grants?.moderate, String(own().length > 0)];
  });
}
