// The Go client has the same values. "Timeouts" in docs/protocol.md explains them, and a test on each
// side compares them with that table.

/** How long an expected thing may be missing before the client asks why. */
export const silenceMs = 300;
/** Takes the place of the silence for media that has been steady. A handoff is announced sooner than this. */
export const stallMs = 150;
/** How long media must come, with no pause of half a stall, to be steady. */
export const steadyAfterMs = 500;
/** How long a gateway may go unheard. */
export const beatIntervalMs = 5000;
/** How long gateway and worker may both go unheard. The worker sends something every second. */
export const idleIntervalMs = 1200;
/** How long the client may say nothing to its gateway. */
export const keepAliveMs = 10_000;
export const dialTimeoutMs = 8000;
/** How long a connection must last to end a run of failures. */
export const settledAfterMs = 1000;
export const firstBackoffMs = 100;
export const lastBackoffMs = 2000;
/** Takes its place after failed dials while the worker is silent too, since a gateway's return may bring media back. */
export const darkBackoffMs = 1000;
/** When the gateway hears that the worker is silent. */
export const lostAfterMs = 600;
/** A probe's packets may come this much later than the route that tells of them. */
export const probeMarginMs = 120;
/** How long a round trip must have been over a stall longer than it was, before that is reported. */
export const leapLastsMs = 8000;
/** How long after a handoff a stream is still waited for. */
export const longestGapMs = 30_000;

/** How often, and for how long, a join may be passed on by gateways that are in doubt, before it asks for their answer. */
export const joinProbes = 4;
export const joinProbingMs = 500;

/** The wait after a number of failures in a row, spread so that a crowd does not come back together. */
export function backoffMs(failures: number, hintMs = 0, lastMs = lastBackoffMs): number {
  const half = Math.min(firstBackoffMs * 2 ** Math.max(failures - 1, 0), lastMs) / 2;
  return Math.max(half, hintMs) + Math.random() * Math.max(half, hintMs / 2);
}

/** A client that is in a hurry makes so many dials with no back-off, since a load balancer may pick the same silent gateway again. */
export const quickDials = 3;

/** How long the newest of a number of unanswered dials has before another starts. */
export function dialWaitLimitMs(unanswered: number, lastDialMs: number): number {
  const wait = (silenceMs + 2 * lastDialMs) * 2 ** Math.max(unanswered - quickDials, 0);
  return Math.min(wait * (1 + Math.random() / 4), dialTimeoutMs);
}

/**
 * How many times the usual wait a pong gets, after a number of silent connections in a row. A large
 * message on a slow link holds the pong up on every connection, and must get through in the end.
 */
export function pongTimeoutFactor(silent: number): number {
  return 2 ** Math.min(Math.max(silent - 1, 0), 20);
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** Outlasts the 300 ms after a keyframe in which a browser ignores a request for another. */
export const recentKeyframeMs = 350;
