import { LanternError } from "./errors.js";
import { isRelayed } from "./fallback.js";
import type { Route } from "./gen/signalpb/signal_pb.js";
import {
  Checklist,
  confirmingLite,
  giveUpControl,
  isLibwebrtc,
  lite,
  restartControlled,
  selectedPriority,
  type Way,
} from "./ice.js";
import { type RemoteIce, splitAddress } from "./sdp.js";
import { silenceMs, stallMs } from "./timing.js";

const arrivalPollMs = 10;
// An ICE restart that leads to no nomination is repeated, after twice as long each time.
const restartTimeoutMs = { first: 1000, last: 4000 };
// A route that still asks for its confirmation after this long gets another.
const confirmTimeoutMs = 900;
// On a detour the direct way is tried again, after twice as long each time.
const returnTimeoutMs = { first: 4000, last: 60_000 };
// Firefox keeps the sockets of earlier TURN allocations until their connection closes, and can make none beyond about 120.
const mostAllocations = 90;
// Each also slows its next restart. So with TURN its detours that lead nowhere are twice as far apart each time.
const vainDetourSpacingMs = { first: 2000, last: 16_000 };

type ChooseIce = (route: Route, offer: string) => Promise<RemoteIce>;

const sameStandbys = (a: Route, b: Route) => a.standby === b.standby && a.secondStandby === b.secondStandby;

/** What Steering needs of its Peer. */
export interface Steered {
  route(): Route;
  /** Resolves when the negotiations so far are over. */
  settled(): Promise<void>;
  /** Runs a step when no negotiation is under way. */
  enqueue(step: () => Promise<void>): void;
  /** Sets an offer, and an answer with the chosen candidates and credentials. */
  describe(iceRestart: boolean, ice: ChooseIce): Promise<void>;
  routeIsCurrent(): boolean;
  /** Media may have begun or ended a detour. */
  wayChanged(): void;
  warn(error: LanternError): void;
}

/** Steering is a connection's ICE. It keeps media going to the room's owner, and a pair ready to each standby. */
export class Steering {
  #ice: RemoteIce | undefined;
  /** Set if workers are the controlling ICE agents. */
  readonly #checklist: Checklist | undefined;
  #review: ReturnType<typeof setTimeout> | undefined;
  /** The next negotiation is to restart ICE, and also to look for new addresses of this machine. */
  #restart = false;
  #regather = false;
  /** That restart is also to list the standby as a way to the owner. */
  #listsDetour = false;
  /** The first standby has failed as such a way, so the second is listed too. */
  #listsSecond = false;
  /** When a detour was last asked for, and the wait that follows. It is unset once media has found a way. */
  #vainDetour: { at: number; waitMs: number } | undefined;
  /** How long the last detour was kept before the direct way was tried, or 0 if media takes none. */
  #detourMs = 0;
  /** Set when a route's SSRCs were last confirmed by a restart. */
  #confirmed: { ssrcs: string; at: number } | undefined;
  #libwebrtc = false;
  #connected = false;
  /** How long the owner's nomination is waited for, or 0 if it is known to have come. */
  #timeoutMs = 0;
  /** The TURN allocations so far, and how many of them came before the last ICE restart. */
  readonly #allocations = { all: 0, earlier: 0 };

  constructor(
    private readonly connection: RTCPeerConnection,
    private readonly peer: Steered,
  ) {
    const route = peer.route();
    this.#useTurn(route);
    connection.addEventListener("icecandidate", ({ candidate }) => {
      if (candidate?.candidate.includes(" typ relay")) this.#allocations.all++;
    });
    // A page that is not a secure context cannot mask its password.
    if (route.nominates && !isRelayed(route) && crypto.subtle) {
      this.#checklist = new Checklist();
      peer.enqueue(() => giveUpControl(connection));
    }
  }

  /** Another ICE restart might get no TURN allocation. */
  get exhausted(): boolean {
    const { all, earlier } = this.#allocations;
    return !this.#libwebrtc && earlier > 0 && all >= mostAllocations;
  }

  /** The browser has been given a standby, which can nominate it with no signalling. */
  get hasStandby(): boolean {
    return this.detoured || !!this.#checklist?.hasStandby(this.peer.route());
  }

  get canDetour(): boolean {
    return !!this.#checklist && this.peer.route().standby !== 0n;
  }

  /** Another detour so soon would cost Firefox TURN allocations that it will need for a successor. */
  get resting(): boolean {
    const [last, allocates] = [this.#vainDetour, !this.#libwebrtc && this.#allocations.all > 0];
    return allocates && !!last && performance.now() - last.at < last.waitMs;
  }

  /** Media goes to the owner through its standby. */
  get detoured(): boolean {
    return this.#detourMs > 0;
  }

  /** Where media goes. */
  get addresses(): string[] {
    const { addresses, standbyAddresses, secondStandbyAddresses } = this.peer.route();
    return this.detoured ? [...addresses, ...standbyAddresses, ...secondStandbyAddresses] : addresses;
  }

  /** Call it each time that the connection comes up. */
  connected(): void {
    this.#libwebrtc ||= isLibwebrtc(this.connection);
    if (!this.#connected) this.#hurryChecks();
    this.#connected = true;
    this.#reviewSoon();
  }

  /** Takes a change of route, and tells whether ICE must restart. `direct` is as for `Peer.follow`. */
  follow(before: Route, direct: boolean): boolean {
    const route = this.peer.route();
    if (route.iceUfrag !== before.iceUfrag) {
      const promoted = direct && !!this.#checklist?.promotes(route);
      this.#restart ||= !promoted;
      // Chromium does not replace the pair that it is using, so the same address takes a new socket.
      this.#regather ||= !promoted && route.addresses.join() === before.addresses.join();
      [this.#listsDetour, this.#listsSecond, this.#detourMs] = [false, false, 0];
      this.#awaitNomination(promoted ? stallMs : restartTimeoutMs.first);
    } else if (this.canDetour && this.#checklist?.listsDetour && !sameStandbys(before, route)) {
      // The one that media goes by may be about to stop. A first that is stays on as the second, for want of another.
      this.#listsSecond &&= route.secondStandby !== before.standby;
      this.#planDetour();
    }
    this.#reviewSoon();
    return this.#restart;
  }

  /** Looks for a new way to the same worker, from whatever addresses this machine has now. The old way stays in use meanwhile. */
  regather(): void {
    this.#restart = this.#regather = true;
    this.peer.enqueue(() => this.exchange());
  }

  /** Regathers, and also looks for a way through the standby. The owner prefers the direct one, if both work. */
  detour(): void {
    const { first, last } = vainDetourSpacingMs;
    const waitMs = this.#vainDetour ? Math.min(2 * this.#vainDetour.waitMs, last) : first;
    this.#vainDetour = { at: performance.now(), waitMs };
    // The present detour has failed, if there is one.
    this.#listsSecond ||= this.detoured;
    this.#tryWays();
  }

  #tryWays(): void {
    this.#planDetour();
    this.regather();
  }

  #planDetour(): void {
    this.#restart = this.#regather = this.#listsDetour = true;
    this.#awaitNomination(restartTimeoutMs.first);
  }

  /** Has the next route's SSRCs confirmed by an ICE restart, which is all that a page can say to a worker. */
  confirmByChecks(next: Route): void {
    const [last, ssrcs, at] = [this.#confirmed, next.ssrcs.join(), performance.now()];
    const underWay = last?.ssrcs === ssrcs && at - last.at < confirmTimeoutMs;
    if (underWay || !crypto.subtle) return;
    this.#confirmed = { ssrcs, at };
    if (this.#checklist) this.#checklist.confirming = true;
    this.#restart = this.#regather = true;
    this.#listsDetour = this.detoured;
  }

  #awaitNomination(timeoutMs: number): void {
    clearTimeout(this.#review);
    [this.#review, this.#timeoutMs] = [undefined, timeoutMs];
  }

  /** Resolves once media goes to the present route's worker, with false if the route has changed first. */
  async arrival(): Promise<boolean> {
    const { iceUfrag } = this.peer.route();
    const ice = this.connection.getReceivers()[0]?.transport?.iceTransport;
    const current = () =>
      this.peer.route().iceUfrag === iceUfrag && this.connection.signalingState !== "closed";
    if (!this.#checklist && ice?.onselectedcandidatepairchange !== undefined) {
      await new Promise((resolve) =>
        ice.addEventListener("selectedcandidatepairchange", resolve, { once: true }),
      );
      return current();
    }
    await this.peer.settled();
    while (current()) {
      if (await this.#way()) return current();
      await new Promise((resolve) => setTimeout(resolve, arrivalPollMs));
    }
    return false;
  }

  /**
   * Tells whether media goes elsewhere than to the owner, and if so sees to its return. Chromium leaves
   * a silent owner for the standby, and calls that connected. After 30 s it would never go back.
   */
  async astray(): Promise<boolean> {
    if (!this.#checklist || (await this.#way())) return false;
    this.#timeoutMs ||= restartTimeoutMs.first;
    this.#reviewSoon();
    return true;
  }

  /** Makes an offer and answers it, with any restart that is due. */
  async exchange(): Promise<void> {
    const [checklist, restart, regather] = [this.#checklist, this.#restart, this.#regather];
    const detour = this.#listsDetour && this.canDetour;
    this.#restart = this.#regather = this.#listsDetour = false;
    this.#libwebrtc ||= detour && isLibwebrtc(this.connection);
    // Chromium takes a restart of the worker's side alone, and so keeps its role, its sockets and its TURN allocations.
    const oneSided = !!checklist && this.#libwebrtc;
    if (oneSided ? regather : restart) this.#useTurn(this.peer.route());
    if (oneSided && regather) await restartControlled(this.connection);
    await this.#describe(
      restart && !oneSided,
      async (route, offer) =>
        (!restart && this.#ice) ||
        (detour ? checklist?.detour(route, offer, this.#listsSecond) : checklist?.restart(route, offer)) ||
        this.#lite(route, offer),
    );
  }

  async #lite(route: Route, offer: string): Promise<RemoteIce> {
    const confirms = route.confirm && isRelayed(route) && this.#confirmed?.ssrcs === route.ssrcs.join();
    return confirms ? confirmingLite(route, offer) : lite(route);
  }

  /** Tells how media goes to the owner, if it does. Toward ICE-lite only Firefox can tell, whose statistics list just the newest pairs. */
  async #way(): Promise<Way> {
    const priority = await selectedPriority(this.connection);
    if (priority === undefined) return undefined;
    return this.#checklist ? this.#checklist.wayBy(priority) : "direct";
  }

  /**
   * Restarts ICE if a nomination is overdue, or else adds a new standby. That waits until media goes
   * to the owner, since a browser that has no nominated pair would send to whoever answers first.
   */
  #reviewSoon(): void {
    const checklist = this.#checklist;
    if (!checklist || this.#review || !this.#connected || this.connection.signalingState === "closed") return;
    if (!this.#timeoutMs && !checklist.lacksStandby(this.peer.route())) return;
    const review = setTimeout(async () => {
      await this.peer.settled();
      const way = await this.#way();
      if (this.#review !== review) return;
      const waitedMs = this.#timeoutMs;
      const { first, last } = restartTimeoutMs;
      this.#timeoutMs = way ? 0 : Math.min(Math.max(2 * waitedMs, first), last);
      this.#review = undefined;
      this.#listsSecond = way !== "direct" && (this.#listsSecond || (!way && checklist.listsDetour));
      if (way) this.#arrived(way);
      // Otherwise it may as well be that a standby has taken over. Media asks for a detour if nothing comes.
      else if (waitedMs > 0 && this.peer.routeIsCurrent()) {
        this.#listsDetour = waitedMs >= first;
        this.regather();
      } else this.#reviewSoon();
    }, this.#timeoutMs || silenceMs);
    this.#review = review;
  }

  #arrived(way: Way): void {
    this.#vainDetour = undefined;
    const { first, last } = returnTimeoutMs;
    this.#detourMs = way === "detour" ? Math.min(2 * this.#detourMs || first, last) : 0;
    if (this.detoured) this.#review = setTimeout(() => this.#tryWays(), this.#detourMs);
    else this.peer.enqueue(() => this.#addStandby());
    this.peer.wayChanged();
  }

  /** Firefox checks nothing new once it is connected, so it needs a restart. Media keeps its way meanwhile. */
  async #addStandby(): Promise<void> {
    const checklist = this.#checklist;
    if (this.#restart || !checklist?.lacksStandby(this.peer.route())) return;
    if (this.#libwebrtc) await this.#describe(false, (route, offer) => checklist.amend(route, offer));
    else await this.#describe(true, (route, offer) => checklist.restart(route, offer, true));
  }

  async #describe(iceRestart: boolean, ice: ChooseIce): Promise<void> {
    if (iceRestart) this.#allocations.earlier = this.#allocations.all;
    await this.peer.describe(iceRestart, async (route, offer) => {
      this.#ice = await ice(route, offer);
      return this.#ice;
    });
    this.#reviewSoon();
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
      this.peer.warn(
        new LanternError("unsupported", `the browser refuses the TURN servers ${urls}: ${cause}`),
      );
    }
  }

  /**
   * Once connected, Chromium looks for ICE checks to send only every 250 ms, and a restart waits for
   * that timer. It looks every 48 ms while any candidate is still unchecked. So give it one that it
   * can never check, having no password for it, and that ranks too high to be pruned. Nothing is
   * ever sent there. A browser that follows the standard refuses the unknown ufrag, which is fine.
   */
  #hurryChecks(): void {
    const { host } = splitAddress(this.peer.route().addresses[0] ?? "");
    // The lowest port that Chromium accepts, and one that IANA keeps unassigned.
    const candidate = `candidate:9 1 udp 2130706431 ${host} 1024 typ host ufrag never`;
    this.connection.addIceCandidate({ candidate, sdpMid: "0", usernameFragment: "never" }).catch(() => {});
  }
}
