// A worker that has lost every server goes on forwarding, since that looks just like a store outage. So it may
// still serve somebody whom its successor has removed. A page can reach it with the successor's proof, in an ICE check.
import { isRelayed } from "./fallback.js";
import { type Event, Leave_Reason } from "./gen/signalpb/room_pb.js";
import type { Route } from "./gen/signalpb/signal_pb.js";
import { lite } from "./ice.js";
import { readTransport, writeAnswer } from "./sdp.js";

/** Time for about five checks. Nothing answers them. */
const checkForMs = 1000;
/** As many as a room remembers. */
const maxOwners = 8;

/** Tells whether an event takes something away that a replaced owner would go on allowing. */
export function overrules(
  { kind, actor }: Event,
  publisherOf: (track: number) => number | undefined,
): boolean {
  if (kind.case === "left") return kind.value.reason === Leave_Reason.REMOVED;
  if (kind.case === "muted") return kind.value.muted && publisherOf(kind.value.track) !== actor;
  return ["barred", "granted", "restricted", "ended"].includes(kind.case ?? "");
}

/** FailedOwners has the workers that this page has left at a crash. It waits to tell them, so that no takeover gets more packets. */
export class FailedOwners {
  #routes: Route[] = [];
  #proof: Uint8Array = new Uint8Array();
  #last: Route | undefined;

  /** Takes each route that signalling brings. */
  note(now: Route): void {
    const before = this.#last;
    this.#last = now;
    if (!before || !now.succession.length || before.iceUfrag === now.iceUfrag || isRelayed(before)) return;
    [this.#routes, this.#proof] = [[...this.#routes, before].slice(-maxOwners), now.succession];
  }

  /** Shows each of them the proof, once. */
  tell(): void {
    // The successor tells them too, so a browser that refuses loses nothing more.
    for (const route of this.#routes.splice(0)) show(route, this.#proof).catch(() => {});
  }
}

async function show(route: Route, proof: Uint8Array): Promise<void> {
  const connection = new RTCPeerConnection();
  setTimeout(() => connection.close(), checkForMs);
  connection.addTransceiver("audio", { direction: "recvonly" });
  const { sdp: offer = "" } = await connection.createOffer();
  await connection.setLocalDescription({ type: "offer", sdp: offer });
  const hex = Array.from(proof, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const ice = { ...lite(route), ufrag: route.iceUfrag + hex };
  const transport = readTransport(offer, { videoSlots: 0, audioSlots: 0 });
  await connection.setRemoteDescription({
    type: "answer",
    sdp: writeAnswer(offer, transport, route, ice, 1, []),
  });
}
