import type { Size } from "./layers.js";

// Layout changes come in bursts, and each change of layer costs the publisher a keyframe.
export const resizeSettleMs = 200;
// Nothing tells a page that an element has moved to another window, as for Document Picture-in-Picture.
const moveCheckMs = 250;
const floatingEvents = ["enterpictureinpicture", "leavepictureinpicture"];

/** Sight knows whether anybody can see an element, and at what size, in whichever window it is. */
export class Sight {
  #document: Document | undefined;
  #onScreen = false;
  #wasPlaced = false;
  #unplaced = false;
  #unwatch = () => {};
  #removed = false;
  readonly #removals = new MutationObserver(() => {
    this.#removed ||= !this.element.isConnected;
    this.#watchAncestors();
  });
  /** A browser pauses an element that leaves the page, and does not play it when it returns. */
  readonly #paused = () => {
    if (this.#removed || !this.element.isConnected) this.element.play().catch(() => {});
    this.#removed = false;
  };
  readonly #timer = setInterval(() => this.#follow(true), moveCheckMs);

  constructor(
    private readonly element: HTMLVideoElement,
    private readonly changed: (resized: boolean) => void,
  ) {
    element.addEventListener("pause", this.#paused);
    this.#follow(false);
  }

  /** An element that is never put on a page can only be meant for a canvas, so it counts as seen. */
  get seen(): boolean {
    const { element } = this;
    const { hidden } = element.ownerDocument;
    // For an element in a shadow root, the document names the root's host.
    const { pictureInPictureElement } = element.getRootNode() as Partial<DocumentOrShadowRoot>;
    const floating = (pictureInPictureElement ?? element.ownerDocument.pictureInPictureElement) === element;
    return this.#unplaced || floating || (this.#onScreen && !hidden);
  }

  /** In device pixels. An element with no box has the size of its attributes, or else any. */
  get size(): Size {
    const { clientWidth, clientHeight, width, height, ownerDocument } = this.element;
    if (!clientWidth) return width || height ? { width, height } : { width: Infinity, height: Infinity };
    // Past two device pixels to a CSS pixel, moving pictures look no sharper.
    const density = Math.min(ownerDocument.defaultView?.devicePixelRatio ?? 1, 2);
    return { width: clientWidth * density, height: clientHeight * density };
  }

  close(): void {
    clearInterval(this.#timer);
    this.#unwatch();
    this.#removals.disconnect();
    this.element.removeEventListener("pause", this.#paused);
  }

  /** The element may be back before its `pause` event, which would then seem to be the application's doing. */
  #watchAncestors(): void {
    this.#removals.disconnect();
    for (let node: Node | null = this.element.parentNode; node; node = parentOf(node)) {
      this.#removals.observe(node, { childList: true });
    }
  }

  #follow(hadTime: boolean): void {
    const { element } = this;
    this.#watchAncestors();
    this.#wasPlaced ||= element.isConnected;
    if (this.#unplaced !== (hadTime && !this.#wasPlaced)) {
      this.#unplaced = !this.#unplaced;
      this.changed(false);
    }
    const { ownerDocument: home } = element;
    if (home === this.#document || !home.defaultView) return;
    this.#unwatch();
    this.#document = home;
    // An observer runs with the frames of the window that made it, and a hidden window has none.
    const sizes = new home.defaultView.ResizeObserver(() => this.changed(true));
    const visibility = new home.defaultView.IntersectionObserver((entries) => {
      this.#onScreen = entries.at(-1)?.isIntersecting ?? false;
      this.changed(false);
    });
    const toggled = () => this.changed(false);
    for (const observer of [sizes, visibility]) observer.observe(element);
    home.addEventListener("visibilitychange", toggled);
    for (const name of floatingEvents) element.addEventListener(name, toggled);
    this.#unwatch = () => {
      for (const observer of [sizes, visibility]) observer.disconnect();
      home.removeEventListener("visibilitychange", toggled);
      for (const name of floatingEvents) element.removeEventListener(name, toggled);
    };
  }
}

function parentOf(node: Node): Node | null {
  return node.nodeType === node.DOCUMENT_FRAGMENT_NODE
    ? ((node as ShadowRoot).host ?? null)
    : node.parentNode;
}
