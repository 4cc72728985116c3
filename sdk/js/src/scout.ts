import { dialTimeoutMs } from "./timing.js";

/** Firefox allows six connections to a server, and the last is kept for a dial that will be answered. */
const spareConnections = 5;
const askEveryMs = 1500;

/** How often each gateway has been dialled since any answered. Firefox's connections outlive a call. */
const unanswered = new Map<string, number>();

/**
 * Scout keeps Firefox from running out of connections to a gateway. It holds on to that of a WebSocket
 * which is closed before it opens, but not to that of a request which is aborted.
 */
export class Scout {
  readonly #watches = new Map<string, () => void>();

  /** Counts a dial, unless none can be spared. Then `back` is called once the gateway is worth one. */
  allows(url: string, back: () => void): boolean {
    const dials = unanswered.get(url) ?? 0;
    if (dials < spareConnections || !globalThis.navigator?.userAgent.includes("Firefox")) {
      unanswered.set(url, dials + 1);
      return true;
    }
    if (!this.#watches.has(url)) this.#watch(url, back);
    return false;
  }

  /** A dial has ended by itself, and so holds no connection. */
  refused(url: string): void {
    unanswered.set(url, Math.max((unanswered.get(url) ?? 0) - 1, 0));
  }

  opened(): void {
    unanswered.clear();
  }

  stop(): void {
    for (const stop of this.#watches.values()) stop();
  }

  #watch(url: string, back: () => void): void {
    const watch = new AbortController();
    const stop = () => {
      clearInterval(timer);
      watch.abort();
      this.#watches.delete(url);
    };
    const ask = async () => {
      const request = new AbortController();
      const abort = () => request.abort();
      const expiry = setTimeout(abort, dialTimeoutMs);
      watch.signal.addEventListener("abort", abort, { signal: request.signal });
      // Without credentials it counts against another six. Any end will do, such as a policy's refusal.
      const init = { mode: "no-cors", credentials: "omit", cache: "no-store" } as const;
      await fetch(url.replace(/^ws/, "http"), { ...init, signal: request.signal }).catch(() => {});
      clearTimeout(expiry);
      if (request.signal.aborted) return;
      stop();
      unanswered.delete(url);
      back();
    };
    const timer = setInterval(ask, askEveryMs);
    this.#watches.set(url, stop);
    void ask();
  }
}
