import { CheckReporter, type Checks } from "./checks.js";
import { encryptTransport } from "./encryption.js";
import { backOff, LanternError } from "./errors.js";
import { Fallback, isRelayed, readBytesReceived } from "./fallback.js";
import type { KeyframeRequest, Valve } from "./gate/valve.js";
import type { Route } from "./gen/signalpb/signal_pb.js";
import { gatherKeyframeRequests } from "./keyframes.js";
import { type Blueprint, draft, Peer } from "./peer.js";
import { Reach, readPath, readRoundTrip, readTraffic } from "./reach.js";
import type { Session } from "./session.js";
import { idleIntervalMs, lostAfterMs, silenceMs } from "./timing.js";
import { readPacketsSent, Uplink } from "./uplink.js";

export interface MediaListener {
  /** A new connection takes the place of any earlier one. It has not negotiated yet. */
  peer(peer: Peer): void;
  /** The connection has more slots, from this one on. They have not been negotiated yet. */
  adding(peer: Peer, first: number): void;
  /** All of the connection's slots can take media. */
  added(peer: Peer): void;
  valve(sender: RTCRtpSender, needsKeyframe: KeyframeRequest): Valve;
  stateChanged(): void;
  /** Tells whether an owner serves the connection to the gateway. */
  served(): boolean;
  /** Media has begun to reach the successor of a crashed worker, which has no keyframe. */
  rescued(): void;
  error(error: LanternError): void;
  /** This browser can make no connection at all. */
  failed(error: LanternError): void;
}

// Browsers take 15 to 30 s to call a connection failed.
const timeoutMs = { secured: 3000, fresh: 10_000 };
// How long the first ICE checks of a worker may go unanswered, before another way is tried.
const directTimeoutMs = { detour: 1200, relay: 2500 };
const reachIntervalMs = 150;
const checksIntervalMs = 2000;
// How long after a sign of a new network a silence is blamed on that.
const suspectForMs = 1500;
// By this long after a change, ICE has settled on a path.
const pathSettlesMs = 2000;
// Some TURN servers end an allocation with its credentials, which then last a day.
const turnRenewalMs = 8 * 3_600_000;

/** Media keeps a session's peer connection pointed at the room's owner, and replaces it if it dies. */
export class Media {
  peer: Peer | undefined;
  /** The connection that the worker has been asked for. The old one serves until its route comes. */
  #next: { blueprint: Blueprint; transport: bigint } | undefined;
  #rebuilding = false;
  /** A negotiation of the present connection has failed, so it is replaced even if it connects. */
  #broken = false;
  #closed = false;
  #orphaned = false;
  /** The present owner can be counted on to have the pair that it kept as a standby. */
  #direct = false;
  /** The next connection is to go through a relay. */
  #relayed = false;
  readonly #fallback = new Fallback();
  readonly #uplink = new Uplink();
  /** The next route is the first of a new owner. */
  #moved = false;
  #needsTrailers = false;
  /** An older server ignores the wish for trailers, so each attachment may bring one that does not. */
  #trailers: "unasked" | "asked" | "refused" = "unasked";
  #suspectUntil = 0;
  #attachedAt = 0;
  /** When frames last stopped coming. */
  #stoppedAt = Number.NEGATIVE_INFINITY;
  #postedAt = Number.NEGATIVE_INFINITY;
  #heardAt = Number.NEGATIVE_INFINITY;
  #giveUpTimer: ReturnType<typeof setTimeout> | undefined;
  #pathCheck: ReturnType<typeof setTimeout> | undefined;
  readonly #turnRenewal = setInterval(() => this.#renewTurn(), turnRenewalMs);
  readonly #checks: CheckReporter;
  readonly #checksTimer = setInterval(() => this.#reportChecks(), checksIntervalMs);
  /** The next route is awaited for its TURN credentials. */
  #renewing = false;
  #reach = { epoch: 0n, judge: new Reach(), lost: false, told: false, checkedAt: 0 };

  constructor(
    private readonly session: Session,
    private readonly first: Blueprint,
    private readonly policy: RTCIceTransportPolicy,
    private readonly listener: MediaListener,
  ) {
    this.#next = { blueprint: first, transport: 0n };
    this.#checks = new CheckReporter(session);
  }

  get connected(): boolean {
    return this.peer?.connection.connectionState === "connected" && !this.#reach.lost;
  }

  /** The worker has been heard so lately that no handoff can have been missed, unless a standby would have told of it. */
  get heard(): boolean {
    return performance.now() - this.#heardAt < idleIntervalMs * (this.patient ? 2 : 1) + reachIntervalMs;
  }

  /** A standby could nominate the browser with no gateway, and nothing suggests that its time for that has passed. */
  get covered(): boolean {
    return !!this.peer?.steering.hasStandby && !this.#reach.judge.heardOnlyStandby;
  }

  /** A silence may be taken for a stall of the page's own network, since a standby would move the browser or tell of a takeover. */
  get patient(): boolean {
    return this.covered && this.#reach.judge.seesStandbys;
  }

  attached(epoch: bigint, seamless: boolean, resumed: boolean): void {
    const moved = epoch !== this.#reach.epoch;
    this.#direct = epoch === this.#reach.epoch + 1n;
    this.#trailers = "unasked";
    this.#attachedAt = performance.now();
    this.#checks.reset();
    this.#moved ||= moved;
    if (moved && !seamless) this.#orphaned = true;
    // A new owner brings an ICE restart of its own, except behind a relay.
    const relayed = this.peer !== undefined && isRelayed(this.peer.route);
    if (moved && relayed && !seamless) this.#fallback.doubt();
    else this.#fallback.reset(performance.now());
    if (moved && !relayed) this.#suspectUntil = 0;
    else if (resumed) this.suspectNetwork();
    this.#reach = { epoch, judge: new Reach(), lost: false, told: false, checkedAt: 0 };
    this.#reportPathSoon();
  }

  /** This machine's address may have changed, which a browser would take many seconds to act on. */
  suspectNetwork(): void {
    this.#suspectUntil = performance.now() + suspectForMs;
    this.#fallback.reset(performance.now());
  }

  /** Frames are arriving, or a connection has come up, which settles whether the worker is in reach. */
  flowing(): void {
    this.#reach = { ...this.#reach, judge: new Reach() };
    this.#setLost(false);
  }

  /** The browser hides where video frames come from, so the worker must say that in the frames themselves. */
  needTrailers(): void {
    if (this.#closed || this.#rebuilding || !this.peer?.secured) return;
    if (this.#trailers === "unasked") {
      [this.#needsTrailers, this.#trailers] = [true, "asked"];
      this.#rebuild();
    } else if (this.#trailers === "asked") {
      this.#trailers = "refused";
      this.listener.error(
        new LanternError("unsupported", "this browser shows no video until the servers are upgraded"),
      );
    }
  }

  /** Asks by signalling, where the gate cannot send a PLI, or that would not be followed. */
  readonly requestKeyframe = gatherKeyframeRequests((slots) => {
    const keyframeSsrcs = slots.flatMap((slot) => this.peer?.route.ssrcs[slot] ?? []);
    this.session.send({ case: "report", value: { keyframeSsrcs } });
  });

  route(route: Route): void {
    if (this.#closed) return;
    try {
      if (route.transport === this.#next?.transport) this.#replace(this.#next.blueprint, route);
    } catch (cause) {
      this.listener.failed(new LanternError("unsupported", `the browser made no media connection: ${cause}`));
      return;
    }
    const [peer, moved] = [this.peer, this.#moved];
    this.#moved = false;
    if (route.probed) this.#probed();
    if (route.transport !== peer?.route.transport) {
      this.#rebuild();
    } else if ((moved || route.iceUfrag !== peer.route.iceUfrag) && !(route.keyed && peer.secured)) {
      // The handshake was cut short, and the new owner cannot finish it.
      this.#rebuild();
    } else {
      const moves = route.iceUfrag !== peer.route.iceUfrag;
      peer.follow(route, this.#direct).then(() => {
        if (route.confirm) this.session.send({ case: "confirm", value: { ssrcs: route.ssrcs } });
      });
      if (route.unheardMs && !isRelayed(route)) this.#judgeUplink(peer, route);
      if (this.#renewing && !moves) peer.steering.regather();
      this.#renewing = false;
      if (moves && this.#orphaned) this.#awaitRescue(peer);
      else if (moved && this.#orphaned) this.#rescued();
    }
  }

  /** Takes a route that came in the media, which lacks what a gateway adds. */
  posted(epoch: bigint, route: Route): void {
    const { peer } = this;
    if (!peer || route.transport !== peer.route.transport || epoch < this.#reach.epoch) return;
    this.#postedAt = performance.now();
    if (epoch > this.#reach.epoch) this.attached(epoch, !route.succession.length, false);
    // Its owner has reached the browser, whichever owners came between.
    this.#direct = true;
    if (route.confirm) peer.steering.confirmByChecks(route);
    this.route({ ...route, iceServers: peer.route.iceServers });
  }

  /** Takes only the standbys of such a route. */
  postedStandbys({
    iceUfrag,
    standby,
    standbyAddresses,
    secondStandby,
    secondStandbyAddresses,
  }: Route): void {
    const { peer } = this;
    if (iceUfrag !== peer?.route.iceUfrag) return;
    peer.follow({ ...peer.route, standby, standbyAddresses, secondStandby, secondStandbyAddresses }, false);
  }

  /** Frames or reports that were coming steadily have stopped. A probe tells a quiet room from a worker that is out of reach. */
  async stalled(): Promise<void> {
    const [reach, peer] = [this.#reach, this.peer];
    // A new owner gets the time for an ICE restart.
    if (performance.now() - this.#attachedAt < lostAfterMs) return;
    const stats = await peer?.connection.getStats().catch(() => undefined);
    if (!peer || !stats || reach !== this.#reach || this.#closed) return;
    reach.judge.probing(
      readTraffic(stats, peer.steering.addresses, false),
      readRoundTrip(stats),
      performance.now(),
    );
    this.session.send({ case: "report", value: { probe: true } });
  }

  #probed(): void {
    this.#fallback.probed(performance.now());
    const reach = this.#reach;
    const waitMs = reach.judge.probed(performance.now());
    if (waitMs === undefined) return;
    setTimeout(() => {
      reach.checkedAt = 0;
      if (reach === this.#reach) this.checkReach(false);
    }, waitMs + 1);
  }

  /** Called while no frames come: looks for a new way to the worker, and tells the gateway if there is none. */
  async checkReach(justStopped: boolean): Promise<void> {
    if (justStopped) {
      this.#stoppedAt = performance.now();
      this.#fallback.framesStopped(this.#stoppedAt);
    }
    const [reach, peer] = [this.#reach, this.peer];
    if (!peer?.secured || this.#closed) return;
    if (performance.now() < this.#suspectUntil) {
      this.#suspectUntil = 0;
      // Frames that stopped together with the signalling may show that a whole zone is out of reach.
      if (performance.now() - this.#stoppedAt < suspectForMs) peer.steering.detour();
      else peer.steering.regather();
    }
    const postsMissing =
      performance.now() - Math.max(this.#postedAt, this.#stoppedAt - silenceMs) > idleIntervalMs;
    if (postsMissing && !this.listener.served()) peer.listenBack();
    if (performance.now() - reach.checkedAt < reachIntervalMs) return;
    reach.checkedAt = performance.now();
    const stats = await peer.connection.getStats().catch(() => undefined);
    const astray = await peer.steering.astray();
    if (!stats || reach !== this.#reach) return;
    const down = astray || ["disconnected", "failed"].includes(peer.connection.connectionState);
    const traffic = readTraffic(stats, peer.steering.addresses, down);
    const lagSince = (at: number) => (reach.lost ? 0 : this.session.lagSince(at));
    this.#setLost(reach.judge.lost(traffic, performance.now(), lagSince));
    this.#heardAt = reach.judge.heardAt;
    if (!reach.lost && reach.judge.needsProbe(performance.now())) this.stalled();
    if (!(peer.route.relayAddresses.length || peer.steering.canDetour) || peer !== this.peer) return;
    const verdict = this.#fallback.look(readBytesReceived(stats), performance.now());
    const dark = this.#searchesAlone(peer) && this.#fallback.dark(performance.now());
    if (dark && !peer.steering.resting) this.#detour(peer);
    else if (verdict === "ask for a probe") this.session.send({ case: "report", value: { probe: true } });
    else if (verdict === "lost") this.#turnAway(peer);
  }

  /** With no gateway to ask for a probe, the silence alone decides when ICE restarts. */
  #searchesAlone({ steering }: Peer): boolean {
    return steering.canDetour && !this.listener.served();
  }

  async #judgeUplink(peer: Peer, { unheardMs, probed }: Route): Promise<void> {
    const cameAt = performance.now();
    const stats = await peer.connection.getStats().catch(() => undefined);
    if (!stats || peer !== this.peer || this.#closed) return;
    const verdict = this.#uplink.warned(unheardMs, probed, readPacketsSent(stats), cameAt);
    if (!verdict || this.#fallback.changing(cameAt)) return;
    if (!this.listener.served()) this.#detour(peer);
    else if (verdict === "ask for a probe") this.session.send({ case: "report", value: { probe: true } });
    else this.#turnAway(peer);
  }

  #turnToRelay(): void {
    this.#relayed = true;
    this.#rebuild();
  }

  /** Looks for other ways to a worker that runs. A relay needs the store, and a detour needs UDP, so both are tried. */
  #turnAway(peer: Peer): void {
    if (peer.route.relayAddresses.length) this.#turnToRelay();
    this.#detour(peer);
  }

  /** A needless detour does no harm: the owner prefers the direct way, and a standby that has taken over nominates its own. */
  #detour({ steering }: Peer): void {
    this.#fallback.reset(performance.now());
    if (steering.canDetour) steering.detour();
  }

  /** Gives a direct connection only a short while to find out that UDP gets through. */
  #awaitFirstAnswer(peer: Peer): void {
    const { connection, route } = peer;
    if (isRelayed(route)) return;
    const unlessAnswered = (waitMs: number, turn: () => void) =>
      setTimeout(() => {
        const answered = peer.secured || ["connected", "completed"].includes(connection.iceConnectionState);
        if (!answered && peer === this.peer && !this.#closed) turn();
      }, waitMs);
    const checking = () => {
      unlessAnswered(directTimeoutMs.detour, () => peer.steering.canDetour && peer.steering.detour());
      if (route.relayAddresses.length) unlessAnswered(directTimeoutMs.relay, () => this.#turnToRelay());
    };
    connection.addEventListener("iceconnectionstatechange", checking, { once: true });
  }

  #setLost(lost: boolean): void {
    if (lost === this.#reach.lost) return;
    this.#reach.lost = lost;
    this.#tellReach();
    this.listener.stateChanged();
  }

  /** On a detour the worker counts as lost, since one that nobody reaches must still be replaced. */
  #tellReach(): void {
    const lost = this.#reach.lost || !!this.peer?.steering.detoured;
    if (lost === this.#reach.told) return;
    this.#reach.told = lost;
    this.session.send({ case: "reach", value: { epoch: this.#reach.epoch, lost } });
  }

  close(): void {
    this.#closed = true;
    clearTimeout(this.#giveUpTimer);
    clearTimeout(this.#pathCheck);
    clearInterval(this.#turnRenewal);
    clearInterval(this.#checksTimer);
    this.peer?.close();
  }

  /** A gateway gives fresh credentials with each route, so also at a resume. */
  #renewTurn(): void {
    this.#renewing = !!this.peer?.route.iceServers.length;
    if (this.#renewing) this.session.resume();
  }

  async #reportChecks(): Promise<void> {
    const { peer } = this;
    const stats = peer?.secured && (await peer.connection.getStats().catch(() => undefined));
    if (!stats || peer !== this.peer) return;
    this.#checks.note(this.#checksIn(stats));
    if (peer.steering.exhausted && readPath(stats)?.startsWith("relay/")) this.#rebuild();
  }

  #checksIn(stats: ReadonlyMap<string, unknown>): Checks {
    // One lost check says little, so the silence must also be long.
    const unanswered = this.#reach.lost && performance.now() - this.#heardAt > checksIntervalMs;
    return { roundTripMs: unanswered ? 0 : readRoundTrip(stats), unanswered };
  }

  #reportPathSoon(): void {
    clearTimeout(this.#pathCheck);
    this.#pathCheck = setTimeout(async () => {
      const stats = (await this.peer?.connection.getStats().catch(() => undefined)) ?? new Map();
      const path = readPath(stats);
      if (path) this.#checks.tell(this.#checksIn(stats), path);
    }, pathSettlesMs);
  }

  async #awaitRescue(peer: Peer): Promise<void> {
    if (await peer.steering.arrival()) this.#rescued();
  }

  #rescued(): void {
    this.#orphaned = false;
    this.listener.rescued();
  }

  #replace(blueprint: Blueprint, route: Route): void {
    this.#orphaned = this.#moved = false;
    this.#next = undefined;
    this.#rebuilding = this.#broken = false;
    this.peer?.close();
    const peer = new Peer(blueprint, route, this.policy, {
      stateChanged: () => this.#watch(peer),
      wayChanged: () => this.#tellReach(),
      routeIsCurrent: () => this.listener.served() || performance.now() - this.#postedAt < idleIntervalMs,
      roundTripMs: () => this.session.roundTripMs,
      warn: (error) => this.listener.error(error),
      valve: (...args) => this.listener.valve(...args),
      adding: (first) => this.listener.adding(peer, first),
      added: () => this.listener.added(peer),
      broken: (cause) => {
        this.listener.error(new LanternError("unsupported", `the browser refused a negotiation: ${cause}`));
        this.#broken = true;
        this.#giveUpLater(peer);
      },
    });
    this.peer = peer;
    this.#checks.reset();
    this.listener.peer(peer);
    this.#fallback.reset(performance.now());
    this.#awaitFirstAnswer(peer);
    this.#watch(peer);
  }

  #watch(peer: Peer): void {
    const state = peer.connection.connectionState;
    if (state === "connected") {
      if (!this.#broken) clearTimeout(this.#giveUpTimer);
      this.flowing();
      this.#reportPathSoon();
    } else {
      if (state === "failed" && peer.secured) this.#rebuild();
      this.#giveUpLater(peer);
    }
    this.listener.stateChanged();
  }

  #giveUpLater(peer: Peer): void {
    clearTimeout(this.#giveUpTimer);
    const giveUp = () => {
      if (!peer.secured) {
        const where = peer.route.addresses.join(" or ");
        const guess =
          this.policy === "relay" ? "does the gateway name a TURN server that works?" : "is UDP blocked?";
        this.listener.error(new LanternError("unreachable", `no media connection to ${where}: ${guess}`));
        // Try the other way, if there is one.
        this.#relayed = peer.route.relayAddresses.length > 0 && !isRelayed(peer.route);
      } else if (!this.#broken) {
        // A new connection has to wait for the store, and a browser soon stops trying the old one.
        if (this.#rebuilding && !this.#searchesAlone(peer)) peer.steering.regather();
        this.#giveUpLater(peer);
      }
      this.#rebuild();
    };
    this.#giveUpTimer = setTimeout(giveUp, peer.secured ? timeoutMs.secured : timeoutMs.fresh);
  }

  async #rebuild(): Promise<void> {
    if (this.#rebuilding) return;
    this.#rebuilding = true;
    try {
      const blueprint = await draft(this.first.transport);
      blueprint.transport.frameTrailers = this.#needsTrailers;
      blueprint.transport.relayed ||= this.#relayed;
      if (this.first.transport.encryption) encryptTransport(blueprint.transport);
      for (const wait = backOff(); ; ) {
        const { counter, decided } = this.session.request({ case: "reconnect", value: blueprint.transport });
        this.#next = { blueprint, transport: counter };
        if (await decided.catch(wait)) return;
      }
    } catch (error) {
      this.#rebuilding = false;
      if (!this.#closed)
        this.listener.error(new LanternError("unreachable", `cannot reconnect media: ${error}`));
    }
  }
}
