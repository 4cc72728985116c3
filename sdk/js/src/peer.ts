import { LanternError } from "./errors.js";
import type { Valve } from "./gate/valve.js";
import type { Transport } from "./gen/signalpb/room_pb.js";
import type { Route } from "./gen/signalpb/signal_pb.js";
import type { Encoding } from "./layers.js";
import {
  askForStereo,
  isCommonH264,
  readTransport,
  type SlotCounts,
  splitAddress,
  talkerSlots,
  writeAnswer,
} from "./sdp.js";
import type { Codec } from "./types.js";

const arrivalPollMs = 10;
// Firefox cannot connect with some 128 sections. Stopped ones are used again.
const mostIdleSections = 24;

/** What the worker is told of a connection before it exists. */
export interface Blueprint {
  readonly certificate: RTCCertificate;
  readonly transport: Transport;
}

export interface PeerListener {
  stateChanged(): void;
  warn(error: LanternError): void;
  valve(sender: RTCRtpSender, needsKeyframe: () => void): Valve;
  /** A negotiation failed, so this connection is of no more use. */
  broken(cause: unknown): void;
}

/** Makes a certificate, and learns from a throwaway offer how this browser numbers things. */
export async function draft(slots: SlotCounts): Promise<Blueprint> {
  if (typeof RTCPeerConnection === "undefined" || typeof RTCRtpScriptTransform === "undefined") {
    throw new LanternError("unsupported", "this browser lacks WebRTC with encoded transforms; update it");
  }
  const algorithm = { name: "ECDSA", namedCurve: "P-256" };
  const certificate = await RTCPeerConnection.generateCertificate(algorithm);
  const connection = new RTCPeerConnection({ certificates: [certificate], bundlePolicy: "max-bundle" });
  try {
    addSlots(connection, { videoSlots: 1, audioSlots: 0 });
    // Firefox offers the RID extensions only where it sends simulcast.
    add(connection, ["vp8"], { direction: "sendonly", sendEncodings: [{ rid: "0" }, { rid: "1" }] });
    const { sdp = "" } = await connection.createOffer();
    return { certificate, transport: readTransport(sdp, slots) };
  } finally {
    connection.close();
  }
}

function matches({ mimeType, sdpFmtpLine = "" }: RTCRtpCodec, codec: Codec | "red" | "rtx"): boolean {
  return mimeType.toLowerCase().endsWith(`/${codec}`) && (codec !== "h264" || isCommonH264(sdpFmtpLine));
}

export function supports(side: typeof RTCRtpSender | typeof RTCRtpReceiver, codec: Codec): boolean {
  const known = side.getCapabilities(codec === "opus" ? "audio" : "video")?.codecs ?? [];
  return known.some((each) => matches(each, codec));
}

function add(connection: RTCPeerConnection, codecs: Codec[], init: RTCRtpTransceiverInit): RTCRtpTransceiver {
  const kind = codecs.includes("opus") ? "audio" : "video";
  const transceiver = connection.addTransceiver(kind, init);
  const known = RTCRtpReceiver.getCapabilities(kind)?.codecs ?? [];
  // A browser sends redundant audio only if that comes before Opus.
  const wanted = kind === "audio" ? (["red", ...codecs] as const) : ([...codecs, "rtx"] as const);
  transceiver.setCodecPreferences(wanted.flatMap((codec) => known.filter((each) => matches(each, codec))));
  return transceiver;
}

function addSlots(connection: RTCPeerConnection, { videoSlots, audioSlots }: SlotCounts): RTCRtpReceiver[] {
  const slots = (length: number, codecs: Codec[]) =>
    Array.from({ length }, () => add(connection, codecs, { direction: "recvonly" }).receiver);
  return [
    ...slots(talkerSlots, ["opus"]),
    ...slots(videoSlots, ["vp8", "h264"]),
    ...slots(audioSlots, ["opus"]),
  ];
}

/** Peer is one RTCPeerConnection. It negotiates with itself, and outlives any number of workers. */
export class Peer {
  readonly connection: RTCPeerConnection;
  /** One for each slot, in the order of a Route's SSRCs. */
  readonly receivers: RTCRtpReceiver[];
  /** The handshake has finished, so the SRTP keys exist on this side. */
  secured = false;
  route: Route;
  readonly #transport: Transport;
  #negotiations: Promise<void> = Promise.resolve();
  readonly #stereo = new Set<number>();
  /** By MID. */
  readonly #senders = new Map<number, { transceiver: RTCRtpTransceiver; valve: Valve }>();
  #abandon = () => {};
  /** A call that is under way when the connection closes never settles, so this is raced against it. */
  readonly #closed = new Promise<void>((resolve) => {
    this.#abandon = resolve;
  });
  #version = 0;
  #answeredUfrag: string;
  /** How many MIDs have been used. */
  #mids: number;
  #hurried = false;
  #regather = false;

  constructor(
    { certificate, transport }: Blueprint,
    route: Route,
    iceTransportPolicy: RTCIceTransportPolicy,
    private readonly listener: PeerListener,
  ) {
    this.#transport = transport;
    this.route = route;
    this.#answeredUfrag = route.iceUfrag;
    this.connection = new RTCPeerConnection({
      certificates: [certificate],
      bundlePolicy: "max-bundle",
      iceTransportPolicy,
    });
    this.#useRelays(route);
    this.receivers = addSlots(this.connection, transport);
    this.#mids = this.receivers.length;
    this.connection.onconnectionstatechange = () => {
      if (this.connection.connectionState === "connected") {
        this.secured = true;
        this.#hurryChecks();
      }
      listener.stateChanged();
    };
    this.#negotiate();
  }

  /** Moves to a new worker or to new SSRCs, and resolves when the browser is ready for them. */
  follow(route: Route): Promise<void> {
    const before = this.route;
    // The browser would start a new handshake if the fingerprint changed.
    this.route = { ...route, fingerprint: before.fingerprint };
    const same = route.iceUfrag === before.iceUfrag && route.ssrcs.join() === before.ssrcs.join();
    return same ? this.#negotiations : this.#negotiate();
  }

  /** Looks for a new way to the same worker, from whatever addresses this machine has now. The old way stays in use meanwhile. */
  regather(): void {
    this.#regather = true;
    this.#negotiate();
  }

  /** Resolves once media goes to the present route's worker, with false if the route has changed first. */
  async arrival(): Promise<boolean> {
    const { iceUfrag } = this.route;
    const ice = this.receivers[0]?.transport?.iceTransport;
    const current = () => this.route.iceUfrag === iceUfrag && this.connection.signalingState !== "closed";
    if (ice?.onselectedcandidatepairchange !== undefined) {
      await new Promise((resolve) =>
        ice.addEventListener("selectedcandidatepairchange", resolve, { once: true }),
      );
      return current();
    }
    // Firefox has no such event, but its statistics list only the pairs of the newest restart.
    await this.#negotiations;
    while (current()) {
      const stats = await this.connection.getStats().catch(() => new Map());
      if ([...stats.values()].some(({ selected }) => selected)) return current();
      await new Promise((resolve) => setTimeout(resolve, arrivalPollMs));
    }
    return false;
  }

  /**
   * Adds a sender under the given MID, which must be above all earlier ones. Firefox numbers one offer's
   * new sections in any order once it has stopped ones to reuse, so the sender gets an offer of its own.
   */
  addSender(
    mid: number,
    codec: Codec,
    layers: readonly Encoding[],
    stereo: boolean,
    needsKeyframe: () => void,
  ): Promise<void> {
    if (stereo) this.#stereo.add(mid);
    const sendEncodings = layers.map(({ rid, scale, bitrate }) => ({
      maxBitrate: bitrate,
      ...(rid && { rid }),
      ...(codec !== "opus" && { scaleResolutionDownBy: scale }),
    }));
    return this.#enqueue(async () => {
      await this.#skipMids(mid - this.#mids);
      this.#mids = mid + 1;
      const transceiver = add(this.connection, [codec], { direction: "sendonly", sendEncodings });
      // Taking a track away waits for negotiations, and Firefox disables one late, on another thread.
      const valve = this.listener.valve(transceiver.sender, needsKeyframe);
      await this.#exchange();
      if (transceiver.mid !== String(mid)) throw new Error(`a sender got MID ${transceiver.mid}, not ${mid}`);
      this.#senders.set(mid, { transceiver, valve });
    });
  }

  removeSender(mid: number): void {
    this.#enqueue(async () => {
      this.#senders.get(mid)?.transceiver.stop();
      this.#senders.get(mid)?.valve.close();
      this.#senders.delete(mid);
      await this.#exchange();
    });
  }

  /** Gives a track, or none, to a sender that has been added. It does not wait for a negotiation. Nothing muted is sent. */
  async send(mid: number, track: MediaStreamTrack | null, muted: boolean): Promise<void> {
    const { transceiver: { sender } = {}, valve } = this.#senders.get(mid) ?? {};
    if (valve) valve.open = !muted;
    if (sender && sender.track !== track) await Promise.race([sender.replaceTrack(track), this.#closed]);
  }

  /** Drops a sender's frames at once, until the next `send`. */
  shut(mid: number): void {
    const valve = this.#senders.get(mid)?.valve;
    if (valve) valve.open = false;
  }

  /** Changes a sender when no negotiation is under way, if it is there by then. */
  adjust(mid: number, step: (sender: RTCRtpSender) => Promise<void>): Promise<void> {
    return this.#whenStable(async () => {
      const sender = this.#senders.get(mid)?.transceiver.sender;
      if (sender) await step(sender);
    });
  }

  close(): void {
    for (const { valve } of this.#senders.values()) valve.close();
    this.#senders.clear();
    this.#abandon();
    this.connection.close();
  }

  /** Browsers count MIDs up, so idle sections use up those that an earlier connection did. */
  async #skipMids(count: number): Promise<void> {
    for (let left = count; left > 0; left -= mostIdleSections) {
      const idle = Array.from({ length: Math.min(left, mostIdleSections) }, () =>
        add(this.connection, ["opus"], { direction: "inactive" }),
      );
      await this.#exchange();
      for (const transceiver of idle) transceiver.stop();
      await this.#exchange();
    }
  }

  /** Runs a step when no negotiation is under way, unless the connection has closed by then. */
  #whenStable(step: () => Promise<void>): Promise<void> {
    const done = this.#negotiations.then(() =>
      this.connection.signalingState === "closed" ? undefined : step(),
    );
    this.#negotiations = done.catch(() => {});
    return done;
  }

  /** Never rejects: a failure goes to the listener. */
  #enqueue(step: () => Promise<void>): Promise<void> {
    return this.#whenStable(step).catch((cause) => {
      if (this.connection.signalingState !== "closed") this.listener.broken(cause);
    });
  }

  /** Most people need no relay, so one that the browser will not take must not cost them the call. */
  #useRelays(route: Route): void {
    if (!route.iceServers.length) return;
    const iceServers = route.iceServers.map(({ urls, username, credential }) => ({
      urls,
      username,
      credential,
    }));
    try {
      this.connection.setConfiguration({ ...this.connection.getConfiguration(), iceServers });
    } catch (cause) {
      const urls = iceServers.flatMap((server) => server.urls).join(", ");
      this.listener.warn(
        new LanternError("unsupported", `the browser refuses the TURN servers ${urls}: ${cause}`),
      );
    }
  }

  #negotiate(): Promise<void> {
    return this.#enqueue(() => this.#exchange());
  }

  async #exchange(): Promise<void> {
    const { connection, route } = this;
    const iceRestart = this.#regather || route.iceUfrag !== this.#answeredUfrag;
    this.#regather = false;
    if (iceRestart) this.#useRelays(route);
    const offer = await this.#setOffer((await connection.createOffer({ iceRestart })).sdp ?? "");
    const sdp = writeAnswer(offer, this.#transport, route, ++this.#version, this.#stereo);
    await connection.setRemoteDescription({ type: "answer", sdp });
    this.#answeredUfrag = route.iceUfrag;
  }

  /** Returns the offer that was set. A browser may refuse one that was edited, and then only stereo is lost. */
  async #setOffer(untouched: string): Promise<string> {
    const set = (sdp: string) => this.connection.setLocalDescription({ type: "offer", sdp }).then(() => sdp);
    return set(askForStereo(untouched, this.#transport)).catch(() => set(untouched));
  }

  /**
   * Once connected, Chromium looks for ICE checks to send only every 250 ms, and a restart waits for
   * that timer. It looks every 48 ms while any candidate is still unchecked. So give it one that it
   * can never check, having no password for it, and that ranks too high to be pruned. Nothing is
   * ever sent there. A browser that follows the standard refuses the unknown ufrag, which is fine.
   */
  #hurryChecks(): void {
    if (this.#hurried) return;
    this.#hurried = true;
    const { host } = splitAddress(this.route.addresses[0] ?? "");
    // The lowest port that Chromium accepts, and one that IANA keeps unassigned.
    const candidate = `candidate:9 1 udp 2130706431 ${host} 1024 typ host ufrag never`;
    this.connection.addIceCandidate({ candidate, sdpMid: "0", usernameFragment: "never" }).catch(() => {});
  }
}
