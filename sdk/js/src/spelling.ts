/** So many failures cost less than a dial that a proxy may not understand. */
const cheapFailures = 3;
/** Firefox forgets a path's failures this long after it would last have held a dial. */
const forgottenAfterMs = 60_000;

/** The longest that Firefox holds a WebSocket back after so many failures at its path. */
function holdMs(failures: number): number {
  return Math.min(400 * 1.5 ** (failures - 1), 60_000);
}

/**
 * Spelling keeps dials to one gateway clear of Firefox's back-off, which is kept by path and comes on top of ours.
 * While the plain path would be held, letters of it are percent-encoded. A proxy may know no other, so it is used whenever it is free.
 */
export class Spelling {
  static readonly #all = new Map<string, Spelling>();
  #failures = 0;
  #heldUntil = 0;
  #respelled = 0;

  private constructor(private readonly plain: string) {}

  /** Firefox's count outlives a call, so a rejoin needs the same one. */
  static of(url: string): Spelling {
    const spelling = Spelling.#all.get(url) ?? new Spelling(url);
    Spelling.#all.set(url, spelling);
    return spelling;
  }

  /** The address for the next dial. */
  next(): string {
    const now = performance.now();
    if (now > this.#heldUntil + forgottenAfterMs) this.#failures = 0;
    const firefox = globalThis.navigator?.userAgent.includes("Firefox");
    if (!firefox || this.#failures < cheapFailures || now >= this.#heldUntil) {
      this.#heldUntil = now + holdMs(this.#failures + 1);
      return this.plain;
    }
    const encoded = (this.#respelled++ % 63) + 1;
    const spell = (letter: string, place: number) =>
      (encoded >> place) & 1 ? `%${letter.charCodeAt(0).toString(16)}` : letter;
    return this.plain.replace(/signal(?=\?|$)/, (word) => Array.from(word, spell).join(""));
  }

  opened(address: string): void {
    if (address === this.plain) this.#failures = 0;
  }

  failed(address: string): void {
    if (address === this.plain) this.#heldUntil = performance.now() + holdMs(++this.#failures);
  }
}
