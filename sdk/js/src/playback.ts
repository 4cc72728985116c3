// A system that has just paused an element, as for a phone call, may refuse to play it until that is over.
const retryMs = 1000;

/**
 * Playback keeps a media element playing. Browsers pause one that leaves the page, and iOS pauses any at
 * an interruption, and neither plays it again. A pause by the application or by the viewer holds.
 */
export class Playback {
  /** The application has called `pause`, and nobody has played the element since. */
  #held = false;
  /** The browser wants a click first, and the listener has been told. */
  #blocked = false;
  #resumedAt = Number.NEGATIVE_INFINITY;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #closing = new AbortController();

  constructor(
    private readonly element: HTMLMediaElement,
    private readonly listener: { blocked?(): void; viewerCanPause?(): boolean } = {},
  ) {
    const { signal } = this.#closing;
    // The `pause` event does not say who caused it.
    element.pause = () => {
      this.#held = true;
      Object.getPrototypeOf(element).pause.call(element);
    };
    const paused = () => {
      if (!listener.viewerCanPause?.()) this.#resumeSoon();
    };
    const playing = () => {
      if (!element.paused) this.#held = this.#blocked = false;
    };
    element.addEventListener("pause", paused, { signal });
    element.addEventListener("play", playing, { signal });
  }

  /** Plays the element now, and goes on trying if the browser refuses. */
  play(): void {
    this.#blocked = false;
    this.#attempt();
  }

  close(): void {
    clearTimeout(this.#timer);
    this.#closing.abort();
    Reflect.deleteProperty(this.element, "pause");
  }

  #resumeSoon(): void {
    clearTimeout(this.#timer);
    const resume = () => {
      if (this.#held || !this.element.paused || !this.element.srcObject) return;
      this.#resumedAt = performance.now();
      this.#attempt();
    };
    this.#timer = setTimeout(resume, Math.max(this.#resumedAt + retryMs - performance.now(), 0));
  }

  #attempt(): void {
    this.element.play().catch(({ name }: DOMException) => {
      if (this.#closing.signal.aborted) return;
      this.#resumeSoon();
      // Any other error means that the stream was replaced, or paused again, before it began.
      if (name !== "NotAllowedError" || this.#blocked) return;
      this.#blocked = true;
      this.listener.blocked?.();
    });
  }
}
