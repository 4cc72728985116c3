import type { Emit } from "./call.js";
import * as wire from "./gen/signalpb/signal_pb.js";
import type { Guest, PauseReason, Quality } from "./types.js";

const qualities: Partial<Record<wire.Quality_Level, Quality>> = {
  [wire.Quality_Level.FAIR]: "fair",
  [wire.Quality_Level.POOR]: "poor",
  [wire.Quality_Level.AWAY]: "away",
};

/** Presence holds what the room's owner reports outside the log, and which tracks lack a slot. Each report replaces the last. */
export class Presence {
  paused: ReadonlySet<number> = new Set();
  readonly #pausedFor: Record<PauseReason, readonly number[]> = { slots: [], bandwidth: [] };
  guests: readonly Guest[] = [];
  /** Those who are not listed are `good`. */
  qualities: ReadonlyMap<number, Quality> = new Map();

  constructor(private readonly emit: Emit) {}

  /** A new owner reports from scratch. */
  clear(): void {
    this.setPaused("bandwidth", []);
    this.setGuests([]);
    this.setQualities([]);
  }

  /** Replaces the tracks that get no video for one of the reasons. */
  setPaused(reason: PauseReason, tracks: readonly number[]): void {
    const before = this.#pausedFor[reason];
    if (tracks.length === before.length && tracks.every((track) => before.includes(track))) return;
    this.#pausedFor[reason] = tracks;
    this.paused = new Set(Object.values(this.#pausedFor).flat());
    this.emit("paused", this.paused);
  }

  pauseReason(track: number): PauseReason | undefined {
    return (["slots", "bandwidth"] as const).find((reason) => this.#pausedFor[reason].includes(track));
  }

  setGuests(guests: readonly Guest[]): void {
    if (!guests.length && !this.guests.length) return;
    this.guests = guests.map(({ identity, name }) => ({ identity, name }));
    this.emit("guests", this.guests);
  }

  setQualities(listed: wire.Quality[]): void {
    if (!listed.length && !this.qualities.size) return;
    this.qualities = new Map(
      listed.map(({ participant, level }) => [participant, qualities[level] ?? "good"]),
    );
    this.emit("quality");
  }
}
