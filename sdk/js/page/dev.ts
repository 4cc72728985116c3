// The endpoints that only `lantern dev` serves.

export type Fault = "kill" | "pause" | "drain";

export interface DevConfig {
  gateways: string[];
  /** The processes that have yet to recover from a fault. */
  down: string[];
  /** Whether it was given a webhook's URL, and whether its recorder has the program that makes MP4 files. */
  webhooks: boolean;
  ffmpeg: boolean;
}

/** A breakout that a tab has been moved to, and the Unix time of that. */
export interface Visit {
  breakout: string;
  moved_ms: number;
}

export interface DevState {
  /** Tells this start of `lantern dev` from any other. */
  run: string;
  down: string[];
  /** Each process's last fault, whoever caused it, until it is back. */
  faults: Record<string, Fault | "exit">;
}

/** What a host cannot see from inside one room. */
export interface Overview {
  breakouts: { room: string; people: string[] }[];
  recordings: { id: string; room: string; started: string; path: string; url: string }[];
  /** The names of those who wait at the main room's door. */
  guests: string[];
}

/**
 * A room whose owners keep dying sooner than this after taking it is suspected of killing them, and
 * waits longer and longer for the next. Faults that are meant as unrelated must be this far apart.
 */
export const unrelatedMs = 3600;

/** Dev is the API of `lantern dev` at one origin. */
export class Dev {
  constructor(private readonly origin: string) {}

  /** Resolves with nothing where a gateway serves the page. */
  async config(): Promise<DevConfig | undefined> {
    const response = await fetch(`${this.origin}/dev/config`);
    return response.ok ? response.json() : undefined;
  }

  async state(): Promise<DevState> {
    return (await fetch(`${this.origin}/dev/state`)).json();
  }

  /** Each token is for a new person, unless it follows a `previous` one. */
  async token(room: string, name: string, moderate = false, previous = ""): Promise<string> {
    return (await this.tokens(room, name, moderate, previous)).token;
  }

  /** Also has a token for one of the room's breakouts, if a meeting runs there and has not been called back. */
  tokens(room: string, name: string, moderate: boolean, previous: string, visit?: Visit) {
    return this.#post<{ token: string; breakout?: string }>("token", {
      room,
      name,
      moderate,
      previous,
      ...visit,
    });
  }

  /** These two take a host's token for her main room. */
  overview(token: string): Promise<Overview> {
    return this.#post("overview", { token });
  }

  recall(token: string): Promise<{ stayed: number }> {
    return this.#post("recall", { token });
  }

  /** Has the main room take over what a host has just decided about somebody in a breakout. */
  carryDecision(breakout: string, identity: string): Promise<unknown> {
    return this.#post("decision", { breakout, identity });
  }

  /** Resolves with the time of the fault, in Unix milliseconds. Another start than `run` refuses it. */
  async fault(fault: Fault, target: string, forMs = 0, run = ""): Promise<number> {
    return (await this.#post<{ at_ms: number }>("fault", { do: fault, target, for_ms: forMs, run })).at_ms;
  }

  async #post<Reply>(path: string, body: object): Promise<Reply> {
    const response = await fetch(`${this.origin}/dev/${path}`, {
      method: "POST",
      body: JSON.stringify(body),
    });
    if (!response.ok) throw new Error(await response.text());
    return response.json();
  }
}
