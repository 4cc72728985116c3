// An encrypted meeting's key travels in the fragment of its link, which a browser sends to no server.
import type { ConnectOptions, Room, Undecryptable } from "../src/index.js";
import { find } from "./dom.js";
import { nameOf } from "./people.js";

const mostNames = 3;
const box = find<HTMLInputElement>("#encrypt");
/** The address says that there is a key, so a copy of it that lacks the key leads into a call in the clear only if the box is unticked. */
let required = new URLSearchParams(location.search).has("encrypted");

export const undecryptableTexts: Record<Undecryptable, string> = {
  wrong_key: "Encrypted under a different key from yours",
  no_key: "Encrypted, and you have no key",
  unencrypted: "Not encrypted, so not played",
};

/** Ties the stored key to a room, or forgets it if it is another's. The guests of one room must not know the key of the next. */
export function keepKeyFor(room: string): void {
  if (!room) return;
  if ((sessionStorage.getItem("keyRoom") ?? room) !== room) sessionStorage.removeItem("key");
  sessionStorage.setItem("keyRoom", room);
}

/** Call it once the address's fragment has been stored, with any room that the address names. */
export function offerEncryption(room: string): void {
  keepKeyFor(room);
  box.checked = required || sessionStorage.getItem("key") !== null;
  find("#room").addEventListener("change", () => {
    required = false;
  });
}

/** The room's options for the lobby's choice. The first to encrypt makes the key. */
export function encryptionOptions(): Pick<ConnectOptions, "encryptionKeys"> {
  box.disabled = true;
  const address = new URL(location.href);
  if (box.checked) address.searchParams.set("encrypted", "");
  else address.searchParams.delete("encrypted");
  history.replaceState(null, "", address);
  if (!box.checked) return {};
  const random = crypto.getRandomValues(new Uint8Array(32));
  const fresh = required ? "" : Array.from(random, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const key = sessionStorage.getItem("key") ?? fresh;
  if (!/^[0-9a-f]{64}$/.test(key))
    throw new Error("this meeting is encrypted, and your link lacks its key: ask for a new invitation");
  sessionStorage.setItem("key", key);
  return { encryptionKeys: [Uint8Array.from(key.match(/../g) ?? [], (byte) => Number.parseInt(byte, 16))] };
}

export function withKey(link: string): string {
  return box.checked ? `${link}${link.includes("#") ? "&" : "#"}key=${sessionStorage.getItem("key")}` : link;
}

/** Whether this page would send in the clear, where others encrypt. */
export function lacksKey(room: Room): boolean {
  return !room.encrypted && room.undecryptable.size > 0;
}

/** Names the senders of some tracks, or counts them if they are many. */
function sendersOf(room: Room, tracks: Iterable<number>): string {
  const ids = new Set([...tracks].map((track) => room.tracks.get(track)?.participant));
  const names = [...room.participants.values()].filter(({ id }) => ids.has(id)).map(nameOf);
  return names.length > mostNames ? `${names.length} people` : new Intl.ListFormat("en").format(names);
}

export function showEncryption(room: Room): void {
  find("#encrypted").hidden = find("#clear-chat").hidden = !room.encrypted;
  room.on("undecryptable", (tracks) => {
    let textContent = "";
    if (lacksKey(room))
      textContent = `You cannot see or hear ${sendersOf(room, tracks.keys())}, since you have no key to their encryption. What you send is not encrypted. Ask them for an invitation.`;
    else if ([...tracks.values()].includes("wrong_key"))
      textContent = "Somebody has a different key from yours. Everybody needs the same invitation.";
    Object.assign(find("#key-trouble"), { textContent, hidden: !textContent });
  });
}
