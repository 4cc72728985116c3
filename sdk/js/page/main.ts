// The meeting page. Under `lantern dev` it asks for a name and a room. From a gateway it needs a
// token, in the address as #token=... or in a field; #invite=... sets the link that Invite copies,
// and #key=... the key of an encrypted meeting.
import { base64Decode } from "@bufbuild/protobuf/wire";
import { type ConnectOptions, LanternError, Room } from "../src/index.js";
import { showLostRules, showTrouble } from "./banner.js";
import { followMoves } from "./breakouts.js";
import { showChat } from "./chat.js";
import { Controls } from "./controls.js";
import { Dev } from "./dev.js";
import { describe, find, guardRows, toast } from "./dom.js";
import { keepDoor } from "./door.js";
import {
  encryptionOptions,
  keepKeyFor,
  lacksKey,
  offerEncryption,
  showEncryption,
  withKey,
} from "./encryption.js";
import { choose, Lobby, mayUseCamera } from "./lobby.js";
import { showOverview } from "./overview.js";
import { Panel } from "./panel.js";
import { listPeople, showRole } from "./people.js";
import { showRecording } from "./recording.js";
import { Seat } from "./seat.js";
import { Stage } from "./stage.js";
import { showSummary } from "./summary.js";
import { hearViewers } from "./viewers.js";

const field = (id: string) => find<HTMLInputElement>(`#${id}`);
const here = new URL(".", location.href).href;
// Under `lantern dev`, whoever comes without an invitation is a host, unless the meeting keeps anybody out.
const invited = new URLSearchParams(location.search).has("invited");

// What the fragment brings outlasts a reload, but stays out of the history and of shared screens.
const fragment = new URLSearchParams(location.hash.slice(1));
if (fragment.has("token")) sessionStorage.removeItem("key");
if (fragment.has("key")) sessionStorage.removeItem("keyRoom");
for (const [key, value] of fragment) {
  if (["token", "invite", "key"].includes(key)) sessionStorage.setItem(key, value);
}
history.replaceState(null, "", location.pathname + location.search);
addEventListener("hashchange", () => location.reload());
// A page that Back brings out of the browser's cache has left its call.
addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
guardRows();

const dev = new Dev(location.origin);
const [config, cameraAllowed] = await Promise.all([dev.config().catch(() => undefined), mayUseCamera()]);
const gateways = config?.gateways;
const lobby = new Lobby(cameraAllowed);

field("name").value = sessionStorage.getItem("name") ?? "";
field("room").value = new URLSearchParams(location.search).get("room")?.toLowerCase() ?? "";
offerEncryption(field("room").value.trim());
field("token").value = sessionStorage.getItem("token") ?? "";
field("token").required = !gateways;
// A phone capitalises what is typed, and "Five" would not meet "five".
field("room").onchange = () => {
  field("room").value = field("room").value.toLowerCase();
};
for (const label of document.querySelectorAll<HTMLElement>("[data-mode]")) {
  label.hidden = label.dataset.mode !== (gateways ? "dev" : "token");
}
find("#notice").textContent = sessionStorage.getItem("notice");
sessionStorage.removeItem("notice");
find("#lobby").hidden = false;

find("#join").onsubmit = (event) => {
  event.preventDefault();
  find<HTMLButtonElement>("#enter").disabled = true;
  find("#notice").textContent = "";
  // The join has taken these. What to send can be changed for as long as it waits.
  for (const id of ["name", "room", "token", "talkers"]) field(id).disabled = true;
  meet().catch(backToLobby);
};

/** The room that the lobby leads to, or "" if its token names none. */
function chosenRoom(): string {
  if (gateways) return field("room").value.trim().toLowerCase() || "demo";
  const [, claims = ""] = field("token").value.split(".");
  try {
    return JSON.parse(new TextDecoder().decode(base64Decode(claims))).room ?? "";
  } catch {
    return ""; // The gateway will say what is wrong with it.
  }
}

function access(): ConnectOptions & { seat?: Seat } {
  if (!gateways) {
    const token = field("token").value.trim();
    sessionStorage.setItem("token", token);
    return { url: here, token };
  }
  const [room, name] = [chosenRoom(), field("name").value.trim()];
  sessionStorage.setItem("name", name);
  history.replaceState(null, "", `?${new URLSearchParams({ room })}${invited ? "&invited" : ""}`);
  const seat = new Seat(dev, room, name || "Guest", !invited);
  return { url: gateways, token: seat.token, seat };
}

async function meet(): Promise<void> {
  keepKeyFor(chosenRoom());
  const { seat, ...options } = access();
  const room = new Room({
    ...options,
    ...encryptionOptions(),
    talkers: field("talkers").valueAsNumber,
  });
  const stage = new Stage(room, (source) => controls.track(source));
  const controls = new Controls(room, () => field("synthetic").checked, stage.redraw);
  if (gateways) new Panel(room, dev, gateways);
  const drawState = () => {
    find("#state").textContent = find("#state").dataset.state = room.state;
  };
  room.on("state", drawState);
  showTrouble(room);
  showLostRules(room);
  showRole(room);
  listPeople(room, seat);
  keepDoor(room);
  followMoves(room);
  hearViewers(room);
  showChat(room, config);
  showRecording(room, config);
  if (seat) showOverview(room, dev, seat);
  seat?.follow(room);
  showSummary(room);
  showEncryption(room);
  room.on("waitingRoom", () => {
    find("#enter").textContent = "Waiting for a host to let you in…";
  });
  room.on("error", toast);
  room.on("audioBlocked", () => {
    toast("Tap anywhere to hear the meeting.");
    addEventListener("click", () => room.startAudio(), { once: true });
  });
  find("#leave").onclick = find("#cancel").onclick = () => {
    seat?.forgetBreakout();
    room.leave();
  };
  find("#invite").onclick = invite;
  room.on("closed", backToLobby);

  find("#cancel").hidden = false;
  // A join that fails, or is cancelled, also closes the room.
  await room.connect().catch(() => {});
  if (room.state === "closed") return;
  lobby.close();
  drawState();
  find("#lobby").hidden = true;
  find("#meeting").hidden = false;
  if (lacksKey(room)) for (const source of ["microphone", "camera"] as const) choose(source, false);
  controls.start();
}

/** Never copies one's own token: a guest who used it would take one's place. */
async function invite(): Promise<void> {
  const given = gateways ? location.href + (invited ? "" : "&invited") : sessionStorage.getItem("invite");
  const link = withKey(given ?? here);
  const caveat = given ? "" : " Each guest needs a token of their own.";
  try {
    await navigator.clipboard.writeText(link);
    toast(`Link copied.${caveat}`);
  } catch {
    toast(`Share ${link}${caveat}`);
  }
}

/** The room bars a guest who was denied as it bars somebody who was removed. */
function explain(reason: unknown): string {
  const barred =
    reason instanceof LanternError && reason.code === "forbidden" && /removed/.test(reason.message);
  if (!barred) return describe(reason);
  const wayIn = gateways
    ? "A new tab is still you. To join as somebody else, use a private window or another browser."
    : "To come back, you need a new token.";
  return `You were removed from the room, or not let in. ${wayIn}`;
}

/** A fresh page is the surest way to release every timer, but only a server that answers can give one. */
async function backToLobby(reason?: unknown): Promise<void> {
  lobby.close();
  if (reason) sessionStorage.setItem("notice", explain(reason));
  const response = await fetch(location.href, { cache: "no-store", signal: AbortSignal.timeout(2000) }).catch(
    () => {},
  );
  if (response?.ok) return location.reload();
  [find("#meeting").hidden, find("#banners").hidden, find("#lobby").hidden] = [true, true, false];
  find("#cancel").hidden = true;
  find("#notice").textContent = "The server cannot be reached.";
  Object.assign(find("#enter"), { disabled: false, textContent: "Try again" }).focus();
  find("#join").onsubmit = (event) => {
    event.preventDefault();
    backToLobby();
  };
}
