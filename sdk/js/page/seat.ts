import type { Room } from "../src/index.js";
import type { Dev, Visit } from "./dev.js";

/** Resolves with whether this page got a lock. It then holds it until it is closed or reloaded. */
function tryLock(name: string): Promise<boolean> {
  return new Promise((resolve) =>
    navigator.locks.request(name, { ifAvailable: true }, (lock) => {
      resolve(lock !== null);
      return lock && new Promise(() => {});
    }),
  );
}

/** Takes the seat that this tab had before a reload, or else the first that no open tab holds. */
async function takeSeat(room: string): Promise<string> {
  const last = sessionStorage.getItem(`seat in ${room}`);
  if (last && (await tryLock(last))) return last;
  for (let number = 1; ; number++) {
    const seat = `seat ${number} in ${room}`;
    if (!(await tryLock(seat))) continue;
    sessionStorage.setItem(`seat in ${room}`, seat);
    return seat;
  }
}

/**
 * Seat is this tab's place in a room of `lantern dev`, which has no accounts.
 * The browser keeps one identity for each seat. So two open tabs are two people, and somebody who closes
 * her tab and opens another is the same person: still a host, or still removed.
 */
export class Seat {
  /** The last token for the main room. */
  mainToken = "";
  readonly #taken: Promise<string>;
  readonly #breakoutKey: string;
  readonly #movedKey: string;

  constructor(
    private readonly dev: Dev,
    readonly room: string,
    private readonly name: string,
    private readonly host: boolean,
  ) {
    this.#taken = takeSeat(room);
    this.#breakoutKey = `breakout of ${room}`;
    this.#movedKey = `last move in ${room}`;
  }

  /** Fetches a token for the room that the tab was last in. */
  readonly token = async (): Promise<string> => {
    const seat = await this.#taken;
    const previous = localStorage.getItem(seat) ?? "";
    const last: Visit = {
      breakout: sessionStorage.getItem(this.#breakoutKey) ?? "",
      moved_ms: Number(sessionStorage.getItem(this.#movedKey)),
    };
    const { token, breakout } = await this.dev
      .tokens(this.room, this.name, this.host, previous, last)
      .catch((error) => {
        if (!previous) throw error;
        return { token: previous, breakout: undefined };
      });
    localStorage.setItem(seat, token);
    this.mainToken = token;
    return breakout ?? token;
  };

  /** Has a reload lead back into a breakout, until she leaves or is put out. */
  follow(room: Room): void {
    room.on("moved", (to) => {
      sessionStorage.setItem(this.#breakoutKey, to);
      sessionStorage.setItem(this.#movedKey, String(Date.now()));
    });
    room.on("closed", (reason) => reason && this.forgetBreakout());
  }

  /** Follows a host's decision about somebody, which in a breakout must hold for the main room too. */
  async decided(where: string | undefined, identity: string): Promise<void> {
    if (where && where !== this.room) await this.dev.carryDecision(where, identity);
  }

  forgetBreakout(): void {
    sessionStorage.removeItem(this.#breakoutKey);
  }
}
