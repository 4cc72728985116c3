import { LanternError } from "./errors.js";
import { isRelayed } from "./fallback.js";
import type { Valve } from "./gate/valve.js";
import type { Transport } from "./gen/signalpb/room_pb.js";
import type { Route } from "./gen/signalpb/signal_pb.js";
import { Checklist, giveUpControl, isLibwebrtc, lite, restartControlled, selectedPriority } from "./ice.js";
import type { Encoding } from "./layers.js";
import {
  askForStereo,
  isCommonH264,
  type RemoteIce,
  readTransport,
  type SlotCounts,
  splitAddress,
  talkerSlots,
  writeAnswer,
} from "./sdp.js";
import { silenceMs, stallMs } from "./timing.js";
import type { Codec } from "./types.js";

const arrivalPollMs = 10;
// An ICE restart that leads to no nomination is repeated, after twice as long each time.
const restartPatienceMs = { first: 1000, last: 4000 };
// Firefox cannot connect with some 128 sections. Stopped ones are used again.
const mostIdleSections = 24;

/** What the worker is told of a connection before it exists. */
export interface Blueprint {
  readonly certificate: RTCCertificate;
  readonly transport: Transport;
}

export interface PeerListener {
  stateChanged(): void;
  /** Tells whether an owner serves the connection to the gateway. */
  served(): boolean;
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
  #ice: RemoteIce | undefined;
  /** Set if workers are the controlling ICE agents. */
  readonly #checklist: Checklist | undefined;
  #review: ReturnType<typeof setTimeout> | undefined;
  /** The next negotiation is to restart ICE, and also to look for new addresses of this machine. */
  #restart = false;
  #regather = false;
  /** How many MIDs have been used. */
  #mids: number;
  #libwebrtc = false;
  #hurried = false;
  /** How long the owner's nomination is waited for, or 0 if it is known to have come. */
  #patienceMs = 0;

  constructor(
    { certificate, transport }: Blueprint,
    route: Route,
    iceTransportPolicy: RTCIceTransportPolicy,
    private readonly listener: PeerListener,
  ) {
    this.#transport = transport;
    this.route = route;
    this.connection = new RTCPeerConnection({
      certificates: [certificate],
      bundlePolicy: "max-bundle",
      iceTransportPolicy,
    });
    this.#useTurn(route);
    this.receivers = addSlots(this.connection, transport);
    this.#mids = this.receivers.length;
    this.connection.onconnectionstatechange = () => {
      if (this.connection.connectionState === "connected") {
        this.secured = true;
        this.#libwebrtc ||= isLibwebrtc(this.connection);
        this.#hurryChecks();
        this.#reviewSoon();
      }
      listener.stateChanged();
    };
    // A page that is not a secure context cannot mask its password.
    if (route.nominates && !isRelayed(route) && crypto.subtle) {
      this.#checklist = new Checklist();
      this.#enqueue(() => giveUpControl(this.connection));
    }
    this.#negotiate();
  }

  /**
   * Moves to a new worker or to new SSRCs, and resolves when the browser is ready for them.
   * `direct` says that no owner has come between the last route's and this one's.
   */
  follow(route: Route, direct: boolean): Promise<void> {
    const before = this.route;
    // The browser would start a new handshake if the fingerprint changed.
    this.route = { ...route, fingerprint: before.fingerprint };
    if (route.iceUfrag !== before.iceUfrag) {
      const promoted = direct && !!this.#checklist?.promotes(route);
      this.#restart ||= !promoted;
      // Chromium does not replace the pair that it is using, so the same address takes a new socket.
      this.#regather ||= !promoted && route.addresses.join() === before.addresses.join();
      clearTimeout(this.#review);
      [this.#review, this.#patienceMs] = [undefined, promoted ? stallMs : restartPatienceMs.first];
    }
    this.#reviewSoon();
    const same = !this.#restart && route.ssrcs.join() === before.ssrcs.join();
    return same ? this.#negotiations : this.#negotiate();
  }

  /** Looks for a new way to the same worker, from whatever addresses this machine has now. The old way stays in use meanwhile. */
  regather(): void {
    this.#restart = this.#regather = true;
    this.#negotiate();
  }

  /** Resolves once media goes to the present route's worker, with false if the route has changed first. */
  async arrival(): Promise<boolean> {
    const { iceUfrag } = this.route;
    const ice = this.receivers[0]?.transport?.iceTransport;
    const current = () => this.route.iceUfrag === iceUfrag && this.connection.signalingState !== "closed";
    if (!this.#checklist && ice?.onselectedcandidatepairchange !== undefined) {
      await new Promise((resolve) =>
        ice.addEventListener("selectedcandidatepairchange", resolve, { once: true }),
      );
      return current();
    }
    await this.#negotiations;
    while (current()) {
      if (await this.#arrived()) return current();
      await new Promise((resolve) => setTimeout(resolve, arrivalPollMs));
    }
    return false;
  }

  /**
   * Tells whether media goes elsewhere than to the owner, and if so sees to its return. Chromium leaves
   * a silent owner for the standby, and calls that connected. After 30 s it would never go back.
   */
  async astray(): Promise<boolean> {
    if (!this.#checklist || (await this.#arrived())) return false;
    this.#patienceMs ||= restartPatienceMs.first;
    this.#reviewSoon();
    return true;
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

  /** Tells whether media goes to the owner. Toward ICE-lite only Firefox can tell, whose statistics list just the newest pairs. */
  async #arrived(): Promise<boolean> {
    const priority = await selectedPriority(this.connection);
    return priority !== undefined && (this.#checklist?.isOwners(priority) ?? true);
  }

  /**
   * Restarts ICE if a nomination is overdue, or else adds a new standby. That waits until media goes
   * to the owner, since a browser that has no nominated pair would send to whoever answers first.
   */
  #reviewSoon(): void {
    const checklist = this.#checklist;
    if (!checklist || this.#review || !this.secured || this.connection.signalingState === "closed") return;
    if (!this.#patienceMs && !checklist.lacksStandby(this.route)) return;
    const review = setTimeout(async () => {
      await this.#negotiations;
      const arrived = await this.#arrived();
      if (this.#review !== review) return;
      const overdue = this.#patienceMs > 0;
      const { first, last } = restartPatienceMs;
      this.#patienceMs = arrived ? 0 : Math.min(Math.max(2 * this.#patienceMs, first), last);
      this.#review = undefined;
      if (arrived) this.#enqueue(() => this.#addStandby());
      // Without signalling, it may as well be that the standby has taken over.
      else if (overdue && this.listener.served()) this.regather();
      else this.#reviewSoon();
    }, this.#patienceMs || silenceMs);
    this.#review = review;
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

  /** Most people need no TURN server, so one that the browser will not take must not cost them the call. */
  #useTurn(route: Route): void {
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
    const [checklist, restart, regather] = [this.#checklist, this.#restart, this.#regather];
    this.#restart = this.#regather = false;
    // Chromium takes a restart of the worker's side alone, and so keeps its role, its sockets and its TURN allocations.
    const oneSided = !!checklist && this.#libwebrtc;
    if (oneSided ? regather : restart) this.#useTurn(this.route);
    if (oneSided && regather) await restartControlled(this.connection);
    await this.#describe(
      restart && !oneSided,
      async (route, offer) => (!restart && this.#ice) || checklist?.restart(route, offer) || lite(route),
    );
  }

  /** Firefox checks nothing new once it is connected, so it needs a restart. Media keeps its way meanwhile. */
  async #addStandby(): Promise<void> {
    const checklist = this.#checklist;
    if (this.#restart || !checklist?.lacksStandby(this.route)) return;
    const how = this.#libwebrtc ? "amend" : "restart";
    await this.#describe(how === "restart", (route, offer) => checklist[how](route, offer, route));
  }

  async #describe(
    iceRestart: boolean,
    ice: (route: Route, offer: string) => Promise<RemoteIce>,
  ): Promise<void> {
    const { connection } = this;
    const offer = await this.#setOffer((await connection.createOffer({ iceRestart })).sdp ?? "");
    this.#ice = await ice(this.route, offer);
    const sdp = writeAnswer(offer, this.#transport, this.route, this.#ice, ++this.#version, this.#stereo);
    await connection.setRemoteDescription({ type: "answer", sdp });
    this.#reviewSoon();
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
