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
  readonly #timer = setInterval(() => this.#follow(true), moveCheckMs);

  constructor(
    private readonly element: HTMLVideoElement,
    private readonly changed: (resized: boolean) => void,
  ) {
    this.#follow(false);
  }

  /** An element that is never put on a page can only be meant for a canvas, so it counts as seen. */
  get seen(): boolean {
    return this.#unplaced || this.floating || (this.#onScreen && !this.element.ownerDocument.hidden);
  }

  /** The element is in a picture-in-picture window. */
  get floating(): boolean {
    const { element } = this;
    // For an element in a shadow root, the document names the root's host.
    const { pictureInPictureElement } = element.getRootNode() as Partial<DocumentOrShadowRoot>;
    return (pictureInPictureElement ?? element.ownerDocument.pictureInPictureElement) === element;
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
  }

  #follow(hadTime: boolean): void {
    const { element } = this;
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
