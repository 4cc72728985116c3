import { drawnSize, type Size } from "./layers.js";

// Layout changes come in bursts, and each change of layer costs the publisher a keyframe.
export const resizeSettleMs = 200;
// Nothing tells a page that an element has moved to another window, as for Document Picture-in-Picture,
// or that a style has scaled or hidden it.
const moveCheckMs = 250;
const floatingEvents = ["enterpictureinpicture", "leavepictureinpicture"];
// Only the event of entering names the window, and an element may be attached to other tracks while it floats.
const floatingWindows = new WeakMap<HTMLVideoElement, PictureInPictureWindow>();

/** Sight knows whether anybody can see an element, and at what size, in whichever window it is. */
export class Sight {
  #document: Document | undefined;
  #onScreen = false;
  #wasPlaced = false;
  #unplaced = false;
  #hadPicture = false;
  /** How the element looked at the last check. */
  #look = "";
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

  /** The element is on a page that can be seen, but `display: none` has taken its place away. */
  get collapsed(): boolean {
    const { element } = this;
    return element.isConnected && !element.ownerDocument.hidden && !element.getClientRects().length;
  }

  /** The element is in a picture-in-picture window. */
  get floating(): boolean {
    const { element } = this;
    // For an element in a shadow root, the document names the root's host.
    const { pictureInPictureElement } = element.getRootNode() as Partial<DocumentOrShadowRoot>;
    return (pictureInPictureElement ?? element.ownerDocument.pictureInPictureElement) === element;
  }

  /** The element has its place, but `visibility` or `opacity` hides it. */
  get transparent(): boolean {
    const { element } = this;
    if (this.floating || !element.clientWidth) return false;
    return element.checkVisibility?.({ opacityProperty: true, visibilityProperty: true }) === false;
  }

  /** The element has shown a frame of its track, or would have if no style hid it. */
  get hadPicture(): boolean {
    this.#hadPicture ||= this.element.videoWidth > 0;
    return this.#hadPicture;
  }

  /** The size in device pixels at which the track is drawn, given its largest layer. */
  sizeFor(largest: Size): Size {
    const { videoWidth: width, videoHeight: height } = this.element;
    const { fit, ...box } = this.#box;
    const picture = width && height ? { width, height } : largest;
    return picture.width && picture.height ? drawnSize(picture, box, fit, largest) : box;
  }

  /** In device pixels. An element with no box has the size of its attributes, or else any. */
  get #box(): Size & { fit: string } {
    const { element } = this;
    const floating = this.floating ? floatingWindows.get(element) : undefined;
    if (!floating && !element.clientWidth) {
      const { width, height } =
        element.width || element.height ? element : { width: Infinity, height: Infinity };
      return { width, height, fit: "cover" };
    }
    const home = element.ownerDocument.defaultView;
    const { width, height } = floating ?? scaledBox(element);
    // Past two device pixels to a CSS pixel, moving pictures look no sharper.
    const density = Math.min(home?.devicePixelRatio ?? 1, 2);
    const fit = (!floating && home?.getComputedStyle(element).objectFit) || "contain";
    return { width: width * density, height: height * density, fit };
  }

  close(): void {
    clearInterval(this.#timer);
    this.#unwatch();
  }

  #followStyle(): void {
    const { videoWidth, videoHeight } = this.element;
    const look = JSON.stringify([this.#box, this.transparent, this.hadPicture, videoWidth > videoHeight]);
    if (look !== this.#look) this.changed(true);
    this.#look = look;
  }

  #follow(hadTime: boolean): void {
    const { element } = this;
    this.#wasPlaced ||= element.isConnected;
    if (this.#unplaced !== (hadTime && !this.#wasPlaced)) {
      this.#unplaced = !this.#unplaced;
      this.changed(false);
    }
    if (hadTime) this.#followStyle();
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
    const toggled = (event: Event) => {
      const { pictureInPictureWindow } = event as Partial<PictureInPictureEvent>;
      if (pictureInPictureWindow) floatingWindows.set(element, pictureInPictureWindow);
      this.changed(false);
    };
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

/** An element's box as transforms have scaled it. The scale goes by areas, since a rotation swaps the sides on the screen. */
function scaledBox(element: HTMLElement): Size {
  const { width, height } = element.getBoundingClientRect();
  const area = element.offsetWidth * element.offsetHeight;
  const scale = area ? Math.sqrt((width * height) / area) : 1;
  return { width: element.clientWidth * scale, height: element.clientHeight * scale };
}
