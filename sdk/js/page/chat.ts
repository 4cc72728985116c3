import type { Room } from "../src/index.js";
import { find, instantiate, toast } from "./dom.js";
import { nameOf } from "./people.js";

const topic = "chat";
const mostLines = 500;

/** Shows the messages since one has joined, and says whether the app's server gets them too. */
export function showChat(room: Room): void {
  const [button, panel, lines] = [find("#show-chat"), find("#chat"), find("#chat ul")];
  const field = find<HTMLInputElement>("#chat input");
  button.onclick = () => {
    panel.hidden = !panel.hidden;
    button.ariaExpanded = String(!panel.hidden);
    button.classList.remove("unread");
    field.focus();
  };
  find("form", panel).onsubmit = (event) => {
    event.preventDefault();
    const text = field.value;
    field.value = "";
    room.send(topic, text).catch((error) => {
      field.value ||= text;
      toast(error);
    });
  };
  room.on("message", (message) => {
    if (message.topic !== topic) return;
    const [line, sender] = [instantiate("#line"), room.participants.get(message.from)];
    const name = sender ? nameOf(sender) : message.from ? "A viewer" : "The app";
    find("b", line).textContent = message.private ? `${name}, in private` : name;
    find("span", line).textContent = new TextDecoder().decode(message.data);
    lines.append(line);
    if (lines.childElementCount > mostLines) lines.firstElementChild?.remove();
    lines.scrollTop = lines.scrollHeight;
    button.classList.toggle("unread", !!panel.hidden);
  });
  room.on("roster", () => {
    find("#kept").hidden = !room.policy.messageWebhooks;
  });
  room.on("moved", (to, from) => to !== from && lines.replaceChildren());
}
