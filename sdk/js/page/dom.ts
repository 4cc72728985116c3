/** Finds an element that index.html is known to have. */
export function find<Kind extends Element = HTMLElement>(
  selector: string,
  within: ParentNode = document,
): Kind {
  const element = within.querySelector<Kind>(selector);
  if (!element) throw new Error(`the page has no ${selector}`);
  return element;
}

export function describe(error: unknown): string {
  const text = error instanceof Error ? error.message : String(error);
  return text.charAt(0).toUpperCase() + text.slice(1);
}

let fading: ReturnType<typeof setTimeout> | undefined;

/** Shows a message, or an error, for a few seconds. */
export function toast(message: unknown): void {
  const element = find("#toast");
  element.textContent = describe(message);
  element.hidden = false;
  clearTimeout(fading);
  fading = setTimeout(() => element.toggleAttribute("hidden", true), 6000);
}
