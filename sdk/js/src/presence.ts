import type { Emit } from "./call.js";
import * as wire from "./gen/signalpb/signal_pb.js";
import type { Guest, PauseReason, Quality, Track } from "./types.js";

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
  #qualities: wire.Qualities | undefined;
  /** No gateway passes the owner's reports on, so the last may be out of date. */
  #cutOff = false;

  constructor(
    private readonly emit: Emit,
    private readonly pausesChanged: () => void,
  ) {}

  /** A new owner reports from scratch. */
  clear(): void {
    this.setPaused("bandwidth", []);
    this.setGuests([]);
    this.setQualities(undefined);
  }

  /** Replaces the tracks that get no video for one of the reasons. */
  setPaused(reason: PauseReason, tracks: readonly number[]): void {
    const before = this.#pausedFor[reason];
    if (tracks.length === before.length && tracks.every((track) => before.includes(track))) return;
    this.#pausedFor[reason] = tracks;
    this.paused = new Set(Object.values(this.#pausedFor).flat());
    this.pausesChanged();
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

  setQualities(news: wire.Qualities | undefined): void {
    if (!news && !this.#qualities) return;
    this.#qualities = news;
    this.emit("quality");
  }

  setCutOff(cutOff: boolean): void {
    if (cutOff === this.#cutOff) return;
    this.#cutOff = cutOff;
    if (this.#qualities) this.emit("quality");
  }

  /** `tracks` are the room's. */
  quality(participant: number, tracks: Iterable<Track>): Quality {
    const news = this.#qualities;
    if (!news || this.#cutOff) return "unknown";
    const listed = news.participants.find((each) => each.participant === participant);
    if (listed) return qualities[listed.level] ?? "unknown";
    if (participant > news.measuredThrough || news.unmeasured.includes(participant)) return "unknown";
    const sends = () => [...tracks].some((track) => track.participant === participant && !track.muted);
    return news.sendersOnly && !sends() ? "unknown" : "good";
  }
}
