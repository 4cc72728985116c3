import { LanternError } from "../src/index.js";

/** Finds an element that index.html is known to have. */
export function find<Kind extends Element = HTMLElement>(
  selector: string,
  within: ParentNode = document,
): Kind {
  const element = within.querySelector<Kind>(selector);
  if (!element) throw new Error(`the page has no ${selector}`);
  return element;
}

/** Copies the one element of a template. */
export function instantiate(template: string): HTMLElement {
  return find<HTMLTemplateElement>(template).content.firstElementChild?.cloneNode(true) as HTMLElement;
}

export interface Part {
  readonly element: HTMLElement;
  remove(): void;
}

/** Gives each item a part, and removes the rest. A part that stays is not moved, so it keeps focus and playback. */
export function reconcile<Item, Made extends Part>(
  parent: Element,
  parts: Map<string, Made>,
  items: readonly Item[],
  keyOf: (item: Item) => string,
  make: (item: Item) => Made,
): [Item, Made][] {
  const keys = new Set(items.map(keyOf));
  for (const [key, part] of parts) {
    if (keys.has(key)) continue;
    part.remove();
    parts.delete(key);
  }
  return items.map((item) => {
    const part = parts.get(keyOf(item)) ?? make(item);
    if (!part.element.parentNode) parent.append(part.element);
    parts.set(keyOf(item), part);
    return [item, part];
  });
}

/** When a click takes its row out of a list, the next row slides under the second half of a double click. */
export function guardRows(): void {
  let pressed: Element | null = null;
  const guard = (event: MouseEvent) => {
    const row = event.target instanceof Element ? event.target.closest("li") : null;
    if (event.detail <= 1) pressed = row;
    else if (row && row !== pressed) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener("click", guard, { capture: true });
}

/** The room words its refusals for programmers, with ids and the names of grants. These are for visitors. */
export function describeRefusal(error: unknown): string {
  const code = error instanceof LanternError && error.code;
  if (code === "not_found") return "That person is no longer here.";
  if (code === "forbidden") return "A host has to allow this.";
  return describe(error);
}

export function describe(error: unknown): string {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1);
}

let fading: ReturnType<typeof setTimeout> | undefined;

/** Shows a message, or an error, for a few seconds. */
export function toast(message: unknown): void {
  const element = find("#toast");
  element.textContent = describeRefusal(message);
  element.hidden = false;
  clearTimeout(fading);
  fading = setTimeout(() => element.toggleAttribute("hidden", true), 6000);
}
