import type { Dev } from "./dev.js";

/**
 * Seats keeps who this tab is in each room of `lantern dev`, so that a reload or a lost network takes
 * its own place, and what a host decided holds. The tokens are stored only between two pages, since a
 * copied tab is another person.
 */
export class Seats {
  readonly #tokens = new Map<string, string>(JSON.parse(sessionStorage.getItem("seats") ?? "[]"));

  constructor(private readonly dev: Dev) {
    sessionStorage.removeItem("seats");
    addEventListener("pagehide", () => sessionStorage.setItem("seats", JSON.stringify([...this.#tokens])));
  }

  async token(room: string, name: string, host: boolean): Promise<string> {
    const previous = this.#tokens.get(room);
    const token = await this.dev.token(room, name, host, previous).catch((error) => {
      if (!previous) throw error;
      return previous;
    });
    this.#tokens.set(room, token);
    return token;
  }
}
