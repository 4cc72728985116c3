import { isRelayed } from "./fallback.js";
import type { Route } from "./gen/signalpb/signal_pb.js";
import { type RemoteIce, splitAddress } from "./sdp.js";

const digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";

const firstPriority = {
  // Above every local candidate's, so that pairs rank by their way before they rank by their worker.
  // Chromium then stops checking the standby through TURN when it has a direct way.
  libwebrtc: 2_124_000_000,
  // Below them, so that any pair to the standby outranks all to the owner, and is checked before them.
  firefox: 2_000_000,
};
/** Below a local UDP candidate, and above one from TURN. */
const tcpPriority = 1_000_000_000;
/** The priorities that one worker's addresses share. */
const prioritySpan = 8;

/** What a browser says to workers in their ufrag, beside its password. */
export interface Wishes {
  /** The standby is to pass the checks on to the owner. */
  readonly detour?: boolean;
  /** The route whose SSRCs the browser is ready for, if it has no signalling to say that by. */
  readonly confirms?: Confirmed;
}

type Confirmed = Pick<Route, "ssrcs" | "transportSequence" | "takesSequence">;

const flag = { detour: 1, confirms: 2, namesSequence: 4 };

function namesSequence({ takesSequence, transportSequence }: Confirmed): boolean {
  return takesSequence && transportSequence !== 0;
}

async function confirmation(route: Confirmed): Promise<string> {
  const all = new DataView(new ArrayBuffer(4 * route.ssrcs.length));
  for (const [index, ssrc] of route.ssrcs.entries()) all.setUint32(4 * index, ssrc);
  const bytes = new Uint8Array(await crypto.subtle.digest("SHA-256", all), 0, 7);
  new DataView(bytes.buffer).setUint32(3, route.transportSequence);
  const said = namesSequence(route) ? bytes : bytes.subarray(0, 3);
  return btoa(String.fromCharCode(...said)).replace(/=+$/, "");
}

/** What a browser calls the worker, to be controlled by it. That tells any worker the browser's password. */
export async function controlledUfrag(
  route: Route,
  offer: string,
  generation: number,
  { detour, confirms }: Wishes = {},
): Promise<string> {
  const own = (field: string) => new RegExp(`^a=ice-${field}:(\\S+)`, "m").exec(offer)?.[1] ?? "";
  const count = [12, 6, 0].map((shift) => digits[(generation >> shift) & 63]).join("");
  const key = new TextEncoder().encode(route.icePassword + count + own("ufrag"));
  const mask = new Uint8Array(await crypto.subtle.digest("SHA-512", key));
  let flags = detour ? flag.detour : 0;
  if (confirms) flags |= flag.confirms;
  if (confirms && namesSequence(confirms)) flags |= flag.namesSequence;
  const secret = `${own("pwd")}${confirms ? await confirmation(confirms) : ""}A${digits[flags]}`;
  const masked = [...secret].map((digit, at) => digits[(digits.indexOf(digit) + (mask[at] ?? 0)) & 63]);
  return route.iceUfrag + count + masked.join("");
}

function candidates(addresses: string[], best: number, protocol: "udp" | "tcp" = "udp"): string[] {
  return addresses.slice(0, prioritySpan).map((address, rank) => {
    const { host, port } = splitAddress(address);
    return `candidate:${best - rank} 1 ${protocol} ${best - rank} ${host} ${port} typ host${protocol === "tcp" ? " tcptype passive" : ""}`;
  });
}

/** An ICE-lite worker, toward which the browser chooses the pair. */
export function lite(route: Route): RemoteIce {
  const { iceUfrag: ufrag, icePassword: password } = route;
  const ways = isRelayed(route)
    ? [
        ...candidates(route.addresses, firstPriority.libwebrtc),
        ...candidates(route.addresses, tcpPriority, "tcp"),
      ]
    : candidates(route.addresses, 2_000_000);
  return { lite: true, ufrag, password, candidates: ways };
}

/** Lists a relay, with a ufrag that confirms the route's SSRCs. */
export async function confirmingLite(route: Route, offer: string): Promise<RemoteIce> {
  return { ...lite(route), ufrag: await controlledUfrag(route, offer, 0, { confirms: route }) };
}

export type Way = "direct" | "detour" | undefined;

interface Standby {
  readonly number: bigint;
  readonly addresses: string[];
}

/** A standby that the browser has been told of, and the highest priority of its addresses. */
interface Listed extends Standby {
  readonly priority: number;
}

/** Returns a route's standbys, the first before the second. */
function standbysOf(route: Route): Standby[] {
  return [
    { number: route.standby, addresses: route.standbyAddresses },
    { number: route.secondStandby, addresses: route.secondStandbyAddresses },
  ].filter(({ number }) => number !== 0n);
}

const candidatesOf = (standbys: Listed[]) =>
  standbys.flatMap((each) => candidates(each.addresses, each.priority));

/**
 * Checklist has the workers that a controlled browser has been told of: the room's owner, and its standbys.
 * Each outranks all that would own the room before it. Firefox takes no nomination of a lower pair, and Chromium does not keep one.
 */
export class Checklist {
  #generation = 0;
  /** The highest priority of the owner's addresses. */
  #owner = 0;
  #standbys: Listed[] = [];
  /** Each list confirms the route's SSRCs, while that waits for a word which signalling cannot bring. */
  confirming = false;

  /** Lists a new owner, or the same one again, and the standbys too if that is asked for. */
  restart(route: Route, offer: string, withStandbys = false): Promise<RemoteIce> {
    this.#owner = this.#above(offer);
    this.#standbys = withStandbys ? this.#rank(route) : [];
    // From a TURN allocation Firefox checks in this order, and stops at the owner's nomination.
    return this.#list(route, offer, [
      ...candidatesOf(this.#standbys),
      ...candidates(route.addresses, this.#owner),
    ]);
  }

  /** Lists the owner again, and below it the first standby, or both, as further ways there. */
  detour(route: Route, offer: string, both = false): Promise<RemoteIce> {
    const standbys = standbysOf(route).slice(0, both ? 2 : 1);
    this.#owner = this.#above(offer) + standbys.length * prioritySpan;
    this.#standbys = standbys.map((each, place) => ({
      ...each,
      priority: this.#owner - (place + 1) * prioritySpan,
    }));
    const ways = [...candidates(route.addresses, this.#owner), ...candidatesOf(this.#standbys)];
    return this.#list(route, offer, ways, true);
  }

  /**
   * Lists only the standbys that are new, or have another rank. That is for libwebrtc, which keeps its pair to an address that
   * is left out, and replaces that to one that is listed again. So a former standby is, with a priority too low to be checked.
   */
  amend(route: Route, offer: string): Promise<RemoteIce> {
    const [before, now] = [this.#standbys, this.#rank(route)];
    const kept = now.flatMap(({ addresses }) => addresses);
    const former = before.flatMap(({ addresses }) => addresses).filter((each) => !kept.includes(each));
    const changed = now.filter((each) => !this.#has(each));
    this.#standbys = now;
    return this.#list(route, offer, [...candidatesOf(changed), ...candidates(former, prioritySpan)]);
  }

  async #list(route: Route, offer: string, candidates: string[], detour = false): Promise<RemoteIce> {
    const wishes = this.confirming && route.confirm ? { detour, confirms: route } : { detour };
    const ufrag = await controlledUfrag(route, offer, ++this.#generation, wishes);
    return { lite: false, candidates, ufrag, password: route.icePassword };
  }

  /** Returns a priority above all that have been listed. */
  #above(offer: string): number {
    const first = /^o=mozilla/m.test(offer) ? firstPriority.firefox : firstPriority.libwebrtc;
    return (this.#owner || first) + 3 * prioritySpan;
  }

  #rank(route: Route): Listed[] {
    return standbysOf(route).map((each, place) => ({
      ...each,
      priority: this.#owner + (place + 1) * prioritySpan,
    }));
  }

  #has({ number, priority }: Listed): boolean {
    return this.#standbys.some((each) => each.number === number && each.priority === priority);
  }

  /** Takes a new owner's route, and tells whether that was a standby. */
  promotes(route: Route): boolean {
    const promoted = this.#standbys.find(({ addresses }) => addresses.join() === route.addresses.join());
    if (!promoted) return false;
    // One that was listed for a detour has answered no check, so it must be listed again.
    this.#standbys = this.#standbys.filter(
      ({ priority }) => priority > Math.max(promoted.priority, this.#owner),
    );
    this.#owner = promoted.priority;
    return true;
  }

  /** Tells whether any of a route's standbys has yet to be listed at its rank. */
  lacksStandby(route: Route): boolean {
    return !this.#rank(route).every((each) => this.#has(each));
  }

  /** Tells whether any could nominate the browser. One that is listed for a detour ranks too low to take Firefox from the owner. */
  hasStandby(route: Route): boolean {
    const usable = this.#standbys.filter(({ priority }) => priority > this.#owner);
    return standbysOf(route).some(({ number }) => usable.some((each) => each.number === number));
  }

  /** The standbys that are listed as ways to the owner. */
  get #detours(): Listed[] {
    return this.#standbys.filter(({ priority }) => priority < this.#owner);
  }

  get listsDetour(): boolean {
    return this.#detours.length > 0;
  }

  /** Tells whether a remote candidate leads to the owner, and how. */
  wayBy(priority: number): Way {
    const within = (best: number) => priority <= best && priority > best - prioritySpan;
    if (within(this.#owner)) return "direct";
    return this.#detours.some((each) => within(each.priority)) ? "detour" : undefined;
  }
}

/** Tells Chromium and Safari from Firefox, whose candidates have no generation. */
export function isLibwebrtc(connection: RTCPeerConnection): boolean {
  return /^a=candidate:.* generation \d/m.test(connection.localDescription?.sdp ?? "");
}

/** Has a new connection answer an empty offer, since whoever answers first is the controlled agent. */
export async function giveUpControl(connection: RTCPeerConnection): Promise<void> {
  const offer = (...lines: string[]) => {
    const sdp = ["v=0", "o=- 1 0 IN IP4 0.0.0.0", "s=-", "t=0 0", ...lines, ""].join("\r\n");
    return connection.setRemoteDescription({ type: "offer", sdp });
  };
  // Chromium insists on a bundle, and Firefox refuses one whose only section is closed.
  await offer().catch(() => offer("a=group:BUNDLE x", "m=audio 0 UDP/TLS/RTP/SAVPF 0", "a=mid:x"));
  await connection.setLocalDescription();
}

/** Restarts the browser's side of ICE by an offer in the worker's name. With one of its own, Chromium would take control. */
export async function restartControlled(connection: RTCPeerConnection): Promise<void> {
  const sdp = connection.remoteDescription?.sdp
    .replace(/^a=candidate:.*\r\n/gm, "")
    .replace(/^a=ice-ufrag:.*/gm, "a=ice-ufrag:none");
  await connection.setRemoteDescription({ type: "offer", sdp });
  await connection.setLocalDescription();
}

/** Returns the priority of the remote candidate that media is sent to, if there is one. */
export async function selectedPriority(connection: RTCPeerConnection): Promise<number | undefined> {
  const ice = connection.getReceivers()[0]?.transport?.iceTransport;
  if (ice?.getSelectedCandidatePair) return ice.getSelectedCandidatePair()?.remote.priority ?? undefined;
  const stats = await connection.getStats().catch(() => new Map());
  return stats.get([...stats.values()].find(({ selected }) => selected)?.remoteCandidateId)?.priority;
}
