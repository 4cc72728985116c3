import type { Room } from "../src/index.js";
import type { DevConfig } from "./dev.js";
import { find, instantiate, toast } from "./dom.js";
import { nameOf } from "./people.js";

const topic = "chat";
const mostLines = 500;
/** A reader who is within this many pixels of the end follows new lines. */
const followWithin = 24;

/** Shows the messages since one has joined, and says whether the app's server gets them too. */
export function showChat(room: Room, config?: DevConfig): void {
  const [button, panel, lines] = [find("#show-chat"), find("#chat"), find("#chat ul")];
  const field = find<HTMLInputElement>("#chat input");
  const write = (who: string, text: string, kind = "") => {
    const line = instantiate("#line");
    [find("b", line).textContent, find("span", line).textContent, line.className] = [who, text, kind];
    const follows =
      kind === "pending" || lines.scrollHeight - lines.scrollTop - lines.clientHeight < followWithin;
    lines.append(line);
    if (lines.childElementCount > mostLines) lines.firstElementChild?.remove();
    if (follows) lines.scrollTop = lines.scrollHeight;
    return line;
  };
  button.onclick = () => {
    panel.hidden = !panel.hidden;
    button.ariaExpanded = String(!panel.hidden);
    button.classList.remove("unread");
    lines.scrollTop = lines.scrollHeight;
    field.focus();
  };
  find("form", panel).onsubmit = (event) => {
    event.preventDefault();
    const text = field.value;
    field.value = "";
    if (!text.trim()) return;
    const pending = write("Sending…", text, "pending");
    room
      .send(topic, text)
      .catch((error) => {
        field.value ||= text;
        toast(error);
      })
      .finally(() => pending.remove());
  };
  room.on("message", (message) => {
    if (message.topic !== topic) return;
    const sender = room.participants.get(message.from);
    const name = sender ? nameOf(sender) : message.from ? "A viewer" : "The app";
    write(message.private ? `${name}, in private` : name, new TextDecoder().decode(message.data));
    button.classList.toggle("unread", !!panel.hidden);
  });
  if (config && !config.webhooks)
    find("#kept").textContent =
      "Nothing keeps the messages, since lantern dev was started with no --webhook-url.";
  room.on("roster", () => {
    find("#kept").hidden = !room.policy.messageWebhooks;
  });
  room.on("moved", (to, from) => to !== from && write("", `You are now in ${to}.`, "note"));
}
