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

type Standby = Pick<Route, "standby" | "standbyAddresses">;
const nobody: Standby = { standby: 0n, standbyAddresses: [] };

/**
 * Checklist has the workers that a controlled browser has been told of: the room's owner, and its standby.
 * Each outranks all before it. Firefox takes no nomination of a lower pair, and Chromium does not keep one.
 */
export class Checklist {
  #generation = 0;
  /** The highest priority of the owner's addresses, and of the standby's. */
  #owner = 0;
  #spare = 0;
  #standby: Standby = nobody;
  /** Each list confirms the route's SSRCs, while that waits for a word which signalling cannot bring. */
  confirming = false;

  /** Lists a new owner, or the same one again. */
  restart(route: Route, offer: string, standby = nobody): Promise<RemoteIce> {
    this.#owner = this.#above(offer);
    return this.#next(route, offer, standby, candidates(route.addresses, this.#owner));
  }

  /** Lists the owner again, and below it the standby as a second way there. */
  async detour(route: Route, offer: string): Promise<RemoteIce> {
    this.#spare = this.#above(offer);
    this.#owner = this.#spare + prioritySpan;
    this.#standby = route;
    return {
      lite: false,
      candidates: [
        ...candidates(route.addresses, this.#owner),
        ...candidates(route.standbyAddresses, this.#spare),
      ],
      ufrag: await this.#ufrag(route, offer, true),
      password: route.icePassword,
    };
  }

  #ufrag(route: Route, offer: string, detour: boolean): Promise<string> {
    const wishes = this.confirming && route.confirm ? { detour, confirms: route } : { detour };
    return controlledUfrag(route, offer, ++this.#generation, wishes);
  }

  /** Returns a priority above all that have been listed. */
  #above(offer: string): number {
    const first = /^o=mozilla/m.test(offer) ? firstPriority.firefox : firstPriority.libwebrtc;
    return (this.#owner || first) + 2 * prioritySpan;
  }

  /**
   * Lists only a new standby. That is for libwebrtc, which keeps its pair to an address that is left out, and
   * replaces that to one that is listed again. So the former standby is, with a priority too low to be checked.
   */
  amend(route: Route, offer: string, standby: Standby): Promise<RemoteIce> {
    const former = this.#standby.standbyAddresses.filter((each) => !standby.standbyAddresses.includes(each));
    return this.#next(route, offer, standby, candidates(former, prioritySpan));
  }

  async #next(route: Route, offer: string, standby: Standby, others: string[]): Promise<RemoteIce> {
    [this.#standby, this.#spare] = [standby, this.#owner + prioritySpan];
    return {
      lite: false,
      // From a TURN allocation Firefox checks in this order, and stops at the owner's nomination.
      candidates: [...candidates(standby.standbyAddresses, this.#spare), ...others],
      ufrag: await this.#ufrag(route, offer, false),
      password: route.icePassword,
    };
  }

  /** Takes a new owner's route, and tells whether that was the standby. */
  promotes(route: Route): boolean {
    if (route.addresses.join() !== this.#standby.standbyAddresses.join()) return false;
    this.#owner = this.#spare;
    this.#standby = nobody;
    return true;
  }

  /** A standby that is listed for a detour ranks too low to take Firefox from the owner. */
  lacksStandby({ standby }: Route): boolean {
    return standby !== 0n && (standby !== this.#standby.standby || this.#spare < this.#owner);
  }

  /** Tells whether a remote candidate leads to the owner, and how. */
  wayBy(priority: number): Way {
    const within = (best: number) => priority <= best && priority > best - prioritySpan;
    if (within(this.#owner)) return "direct";
    return this.#spare < this.#owner && within(this.#spare) ? "detour" : undefined;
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
