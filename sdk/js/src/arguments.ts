// Checks of what an application passes in. Plain JavaScript has no compiler to do it, and on the wire a
// missing id means "everybody" or "oneself".
import { LanternError } from "./errors.js";

function describe(value: unknown): string {
  if (typeof value === "string") return JSON.stringify(value.slice(0, 40));
  if (value === null || (typeof value !== "object" && typeof value !== "function")) return String(value);
  return `a value of type ${typeOf(value)}`;
}

/** Names a built-in type, also for a value that was made in another window. */
export function typeOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/** Throws an error that names the argument, unless it is as wanted. */
export function check(ok: boolean, name: string, wanted: string, value: unknown): void {
  if (!ok) throw new LanternError("invalid", `${name} must be ${wanted}, not ${describe(value)}`);
}

export function checkType(name: string, value: unknown, type: "string" | "boolean" | "function"): void {
  check(typeof value === type, name, `a ${type}`, value);
}

/** Checks an option that may be left out. */
export function checkChoice(name: string, value: unknown, choices: readonly unknown[]): void {
  check(value === undefined || choices.includes(value), name, `one of ${JSON.stringify(choices)}`, value);
}

export function checkRange(name: string, value: number, least: number, most: number): void {
  check(Number.isInteger(value) && value >= least && value <= most, name, `from ${least} to ${most}`, value);
}

/** Checks a change to some of an object's fields, which the wire would drop if misspelt. */
export function checkFields(name: string, values: object, example: object): void {
  check(typeOf(values) === "Object", name, "an object", values);
  const types = new Map(Object.entries(example).map(([key, value]) => [key, typeof value]));
  for (const [key, value] of Object.entries(values)) {
    check(types.has(key), `each key of ${name}`, `one of ${[...types.keys()].join(", ")}`, key);
    check(typeof value === types.get(key), `${name}.${key}`, `a ${types.get(key)}`, value);
  }
}

export function checkOptions(options: unknown): void {
  check(typeOf(options) === "Object", "options", "an object", options);
}

/** Takes any subtype, such as a canvas's track or a `MediaStreamTrackGenerator`. */
export function checkTrack(track: MediaStreamTrack): void {
  check(typeOf(track).includes("MediaStreamTrack"), "track", "a MediaStreamTrack", track);
}

export function checkLiveTrack(track: MediaStreamTrack): void {
  checkTrack(track);
  if (track.readyState === "ended") throw new LanternError("invalid", "track has ended");
}

export function isId(value: unknown): value is number {
  return Number.isInteger(value) && (value as number) > 0 && (value as number) < 2 ** 32;
}

/** Copies the bytes, since a request may be sent again after the application has reused them. */
export function bytesOf(data: Uint8Array | string): Uint8Array {
  if (typeof data === "string") return new TextEncoder().encode(data);
  check(typeOf(data) === "Uint8Array", "data", "a string or a Uint8Array", data);
  return new Uint8Array(data);
}

/** On the wire, an empty value deletes its key. */
export function attributesOf(values: Record<string, string | null>): Record<string, string> {
  check(typeOf(values) === "Object", "values", "an object", values);
  const entries = Object.entries(values).map(([key, value]) => {
    check(value === null || typeof value === "string", `values.${key}`, "a string or null", value);
    return [key, value ?? ""];
  });
  return Object.fromEntries(entries);
}
