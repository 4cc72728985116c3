import { matches } from "./codecs.js";
import { LanternError } from "./errors.js";
import { accessConfiguration, frameAccess } from "./gate/access.js";
import type { KeyframeRequest, Valve } from "./gate/valve.js";
import { SlotKind, type Transport } from "./gen/signalpb/room_pb.js";
import type { Route } from "./gen/signalpb/signal_pb.js";
import type { Encoding } from "./layers.js";
import { LeftSsrcs } from "./posted.js";
import {
  askForStereo,
  type RemoteIce,
  readTransport,
  type SlotCounts,
  talkerSlots,
  writeAnswer,
} from "./sdp.js";
import { Steering } from "./steering.js";
import type { Codec } from "./types.js";

// Firefox cannot connect with some 128 sections. Stopped ones are used again.
const mostIdleSections = 24;
// From this far away a retransmission freezes the picture. A browser spends a part of its bitrate on parity at any loss.
const distantMs = 150;

/** What the worker is told of a connection before it exists. */
export interface Blueprint {
  readonly certificate: RTCCertificate;
  readonly transport: Transport;
}

export interface PeerListener {
  stateChanged(): void;
  /** Media may have begun or ended a detour. */
  wayChanged(): void;
  /** Tells whether the route's owner is still heard from, by signalling or by routes in the media. */
  routeIsCurrent(): boolean;
  roundTripMs(): number;
  warn(error: LanternError): void;
  valve(sender: RTCRtpSender, needsKeyframe: KeyframeRequest): Valve;
  /** Slots have been added, from this one on. They are about to be negotiated. */
  adding(first: number): void;
  /** All of `receivers` can take media. */
  added(): void;
  /** A negotiation failed, so this connection is of no more use. */
  broken(cause: unknown): void;
}

/** Makes a certificate, and learns from a throwaway offer how this browser numbers things. */
export async function draft(slots: SlotCounts): Promise<Blueprint> {
  if (!globalThis.RTCRtpTransceiver?.prototype.setCodecPreferences) {
    throw new LanternError("unsupported", "this browser's WebRTC is switched off, or too old; update it");
  }
  const algorithm = { name: "ECDSA", namedCurve: "P-256" };
  const certificate = await RTCPeerConnection.generateCertificate(algorithm);
  const connection = new RTCPeerConnection({ certificates: [certificate], bundlePolicy: "max-bundle" });
  try {
    addSlots(connection, { videoSlots: 1, audioSlots: 0 });
    // Firefox offers the RID extensions only where it sends simulcast.
    add(connection, ["vp8"], { direction: "sendonly", sendEncodings: [{ rid: "0" }, { rid: "1" }] });
    const { sdp = "" } = await connection.createOffer();
    const transport = readTransport(sdp, slots);
    transport.followsMoves = true;
    // With no epoch gate here, a relay must drop old epochs, and nothing could check resumed media or read a route.
    if (frameAccess() === "none")
      Object.assign(transport, { relayed: true, trackTags: true, resumesMedia: false, routesInMedia: false });
    return { certificate, transport };
  } finally {
    connection.close();
  }
}

function add(
  connection: RTCPeerConnection,
  codecs: Codec[],
  init: RTCRtpTransceiverInit,
  parity = init.direction === "recvonly",
): RTCRtpTransceiver {
  const kind = codecs.includes("opus") ? "audio" : "video";
  const transceiver = connection.addTransceiver(kind, init);
  const known = RTCRtpReceiver.getCapabilities(kind)?.codecs ?? [];
  const repairs = parity ? (["red", "ulpfec"] as const) : [];
  // A browser sends redundant audio only if that comes before Opus.
  const wanted = kind === "audio" ? (["red", ...codecs] as const) : ([...codecs, "rtx", ...repairs] as const);
  transceiver.setCodecPreferences(wanted.flatMap((codec) => known.filter((each) => matches(each, codec))));
  return transceiver;
}

function addSlots(
  connection: RTCPeerConnection,
  { videoSlots, audioSlots }: SlotCounts,
): RTCRtpTransceiver[] {
  const slots = (length: number, kind: SlotKind) => Array.from({ length }, () => addSlot(connection, kind));
  return [
    ...slots(talkerSlots, SlotKind.AUDIO),
    ...slots(videoSlots, SlotKind.VIDEO),
    ...slots(audioSlots, SlotKind.AUDIO),
  ];
}

function addSlot(connection: RTCPeerConnection, kind: SlotKind): RTCRtpTransceiver {
  return add(connection, kind === SlotKind.VIDEO ? ["vp8", "h264", "vp9", "av1"] : ["opus"], {
    direction: "recvonly",
  });
}

/** Peer is one RTCPeerConnection. It negotiates with itself, and outlives any number of workers. */
export class Peer {
  readonly connection: RTCPeerConnection;
  readonly steering: Steering;
  /** One for each slot, in the order of a Route's SSRCs. */
  readonly #slots: RTCRtpTransceiver[];
  /** How many of the route's added slots are there, or are queued. */
  #added = 0;
  /** The handshake has finished, so the SRTP keys exist on this side. */
  secured = false;
  route: Route;
  readonly #left = new LeftSsrcs();
  readonly #transport: Transport;
  #negotiations: Promise<void> = Promise.resolve();
  readonly #stereo = new Set<number>();
  /** By MID. */
  readonly #senders = new Map<number, { transceiver: RTCRtpTransceiver; valve: Valve }>();
  /** Each ends the wait for a call to the browser that is under way. */
  readonly #waits = new Set<(nothing: undefined) => void>();
  #version = 0;
  /** How many sections the first offer has, for as long as it can take more. */
  #firstSections: number | undefined;
  /** How many MIDs will have been used, once the queued negotiations are over. */
  mids: number;

  constructor(
    { certificate, transport }: Blueprint,
    route: Route,
    iceTransportPolicy: RTCIceTransportPolicy,
    private readonly listener: PeerListener,
  ) {
    this.#transport = transport;
    this.route = route;
    this.#left.note(route);
    this.connection = new RTCPeerConnection({
      certificates: [certificate],
      bundlePolicy: "max-bundle",
      iceTransportPolicy,
      ...accessConfiguration(),
    });
    this.steering = new Steering(this.connection, {
      route: () => this.route,
      settled: () => this.#negotiations,
      enqueue: (step) => this.#enqueue(step),
      describe: (iceRestart, ice) => this.#describe(iceRestart, ice),
      routeIsCurrent: () => listener.routeIsCurrent(),
      wayChanged: () => listener.wayChanged(),
      warn: (error) => listener.warn(error),
    });
    this.#slots = addSlots(this.connection, transport);
    this.mids = this.#firstSections = this.#slots.length;
    this.connection.onconnectionstatechange = () => {
      if (this.connection.connectionState === "connected") {
        this.secured = true;
        this.steering.connected();
      }
      listener.stateChanged();
    };
    this.#negotiate();
  }

  get receivers(): RTCRtpReceiver[] {
    return this.#slots.map(({ receiver }) => receiver);
  }

  /**
   * Moves to a new worker or to new SSRCs, and resolves when the browser is ready for them.
   * `direct` says that a new owner which was a standby still has its pair to the browser.
   */
  follow(route: Route, direct: boolean): Promise<void> {
    const before = this.route;
    this.#left.note(route, before);
    // The browser would start a new handshake if the fingerprint changed.
    this.route = { ...route, fingerprint: before.fingerprint };
    const same = !this.steering.follow(before, direct) && route.ssrcs.join() === before.ssrcs.join();
    return this.#addSlots(Infinity) ?? (same ? this.#negotiations : this.#negotiate());
  }

  /** Has a talker slot wait for a successor's routes on an earlier SSRC, if need be. The next route ends that. */
  listenBack(): void {
    const route = this.#left.stepBack(this.route);
    if (route) this.follow(route, false);
  }

  /**
   * Adds a sender under the given MID, which must be above all earlier ones. It joins the first offer if it can,
   * since a negotiation takes Firefox 100 ms or more. After that it gets an offer of its own: Firefox numbers
   * one offer's new sections in any order once it has stopped ones to reuse.
   */
  addSender(
    mid: number,
    codecs: Codec[],
    layers: readonly Encoding[],
    stereo: boolean,
    needsKeyframe: KeyframeRequest,
    camera: boolean,
  ): Promise<void> {
    const { videoRedRtxPayloadType: repairable } = this.#transport;
    const parity =
      camera && repairable > 0 && this.route.takesParity && this.listener.roundTripMs() >= distantMs;
    if (stereo) this.#stereo.add(mid);
    const sendEncodings = layers.map(({ rid, scale, bitrate }) => ({
      maxBitrate: bitrate,
      ...(rid && { rid }),
      ...(!codecs.includes("opus") && { scaleResolutionDownBy: scale }),
    }));
    // On an earlier connection, added slots may have had the MIDs before this one.
    this.#addSlots(mid - this.mids);
    const unused = mid - this.mids;
    this.mids = mid + 1;
    const open = () => {
      const transceiver = add(this.connection, codecs, { direction: "sendonly", sendEncodings }, parity);
      // Taking a track away waits for negotiations, and Firefox disables one late, on another thread.
      return { transceiver, valve: this.listener.valve(transceiver.sender, needsKeyframe) };
    };
    const openAlone = async () => {
      await this.#skipMids(unused);
      const opened = open();
      await this.steering.exchange();
      return opened;
    };
    const inFirstOffer = mid === this.#firstSections ? open() : undefined;
    if (inFirstOffer) this.#firstSections = mid + 1;
    return this.#enqueue(async () => {
      const { transceiver, valve } = inFirstOffer ?? (await openAlone());
      if (transceiver.mid !== String(mid)) throw new Error(`a sender got MID ${transceiver.mid}, not ${mid}`);
      this.#senders.set(mid, { transceiver, valve });
    });
  }

  removeSender(mid: number): void {
    this.#enqueue(async () => {
      this.#senders.get(mid)?.transceiver.stop();
      this.#senders.get(mid)?.valve.close();
      this.#senders.delete(mid);
      await this.steering.exchange();
    });
  }

  /** Gives a track, or none, to a sender that has been added. It does not wait for a negotiation. Nothing muted is sent. */
  async send(mid: number, track: MediaStreamTrack | null, muted: boolean): Promise<void> {
    const { transceiver: { sender } = {}, valve } = this.#senders.get(mid) ?? {};
    if (valve) valve.open = !muted;
    if (sender && sender.track !== track) await this.#unlessClosed(sender.replaceTrack(track));
  }

  /** Tells whether a sender is there, and has no track. */
  isIdle(mid: number): boolean {
    return this.#senders.get(mid)?.transceiver.sender.track === null;
  }

  /** Drops a sender's frames at once, until the next `send`. */
  shut(mid: number): void {
    const valve = this.valve(mid);
    if (valve) valve.open = false;
  }

  valve(mid: number): Valve | undefined {
    return this.#senders.get(mid)?.valve;
  }

  /** Changes a sender when no negotiation is under way, if it is there by then. */
  adjust(mid: number, step: (sender: RTCRtpSender) => Promise<void>): Promise<void> {
    return this.#whenStable(async () => {
      const sender = this.#senders.get(mid)?.transceiver.sender;
      if (sender) await step(sender);
    });
  }

  /** Firefox drops a request that is under way when the connection closes, but answers a later one. */
  async getStats(): Promise<RTCStatsReport> {
    return (await this.#unlessClosed(this.connection.getStats())) ?? this.connection.getStats();
  }

  close(): void {
    for (const { valve } of this.#senders.values()) valve.close();
    this.#senders.clear();
    this.connection.close();
    for (const end of this.#waits) end(undefined);
  }

  /**
   * A call that is under way when the connection closes may never settle, so this then resolves with nothing.
   * A race against one lasting promise would keep every result in memory until then.
   */
  #unlessClosed<Result>(call: Promise<Result>): Promise<Result | undefined> {
    return new Promise((resolve, reject) => {
      this.#waits.add(resolve);
      call.then(resolve, reject).finally(() => this.#waits.delete(resolve));
    });
  }

  /** Adds up to so many of the route's slots that are missing. It returns their negotiation, if there are any. */
  #addSlots(most: number): Promise<void> | undefined {
    const kinds = this.route.addedSlots.slice(this.#added, this.#added + most);
    if (!kinds.length) return undefined;
    this.#added += kinds.length;
    this.mids += kinds.length;
    return this.#enqueue(async () => {
      const first = this.#slots.length;
      this.#slots.push(...kinds.map((kind) => addSlot(this.connection, kind)));
      this.listener.adding(first);
      await this.steering.exchange();
      this.listener.added();
    });
  }

  /** Browsers count MIDs up, so idle sections use up those that an earlier connection did. */
  async #skipMids(count: number): Promise<void> {
    for (let left = count; left > 0; left -= mostIdleSections) {
      const idle = Array.from({ length: Math.min(left, mostIdleSections) }, () =>
        add(this.connection, ["opus"], { direction: "inactive" }),
      );
      await this.steering.exchange();
      for (const transceiver of idle) transceiver.stop();
      await this.steering.exchange();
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

  #negotiate(): Promise<void> {
    return this.#enqueue(() => this.steering.exchange());
  }

  async #describe(
    iceRestart: boolean,
    ice: (route: Route, offer: string) => Promise<RemoteIce>,
  ): Promise<void> {
    const { connection } = this;
    this.#firstSections = undefined;
    const offer = await this.#setOffer((await connection.createOffer({ iceRestart })).sdp ?? "");
    const { route } = this;
    const remote = await ice(route, offer);
    const slots = this.#slots.map(({ mid }) => mid);
    const sdp = writeAnswer(offer, this.#transport, route, remote, ++this.#version, slots, this.#stereo);
    await connection.setRemoteDescription({ type: "answer", sdp });
  }

  /** Returns the offer that was set. A browser may refuse one that was edited, and then only stereo is lost. */
  async #setOffer(untouched: string): Promise<string> {
    const set = (sdp: string) => this.connection.setLocalDescription({ type: "offer", sdp }).then(() => sdp);
    return set(askForStereo(untouched, this.#transport)).catch(() => set(untouched));
  }
}
