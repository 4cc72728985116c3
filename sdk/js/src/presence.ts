import type { Emit } from "./call.js";
import * as wire from "./gen/signalpb/signal_pb.js";
import type { Guest, Quality } from "./types.js";

const qualities: Partial<Record<wire.Quality_Level, Quality>> = {
  [wire.Quality_Level.FAIR]: "fair",
  [wire.Quality_Level.POOR]: "poor",
  [wire.Quality_Level.AWAY]: "away",
};

/** Presence holds what the room's owner reports outside the log. Each report replaces the last. */
export class Presence {
  paused: ReadonlySet<number> = new Set();
  guests: readonly Guest[] = [];
  /** Those who are not listed are `good`. */
  qualities: ReadonlyMap<number, Quality> = new Map();

  constructor(private readonly emit: Emit) {}

  /** A new owner reports from scratch. */
  clear(): void {
    this.setPaused([]);
    this.setGuests([]);
    this.setQualities([]);
  }

  setPaused(tracks: number[]): void {
    if (!tracks.length && !this.paused.size) return;
    this.paused = new Set(tracks);
    this.emit("paused", this.paused);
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
