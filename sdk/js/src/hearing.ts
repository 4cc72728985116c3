import type { Growth } from "./growth.js";
import { talkerSlots } from "./sdp.js";
import type { Subscriptions } from "./subscriptions.js";
import type { Participant, Track } from "./types.js";

/** So many pinned people and screens can be heard beside the talkers. */
export const spareAudioSlots = 3;

/** How many audio slots it takes, beyond the worker's own, to be sure of hearing a number of talkers. */
export function slotsForTalkers(talkers: number): number {
  // The worker's three may pick the very people that these hold.
  return talkers > talkerSlots ? talkers : 0;
}

/** Hearing chooses the audio tracks that are heard whether or not they are among the three loudest. */
export class Hearing {
  self = 0;
  /** By identity, so that a pin outlasts its subject's reload. */
  readonly #pins = new Set<{ identity: string }>();
  /** When each track was last among the talkers, as a count of their changes. */
  readonly #spoke = new Map<number, number>();
  #turn = 0;

  constructor(
    private readonly roster: {
      participants: ReadonlyMap<number, Participant>;
      tracks: ReadonlyMap<number, Track>;
    },
    private readonly talkers: number,
    readonly subscriptions: Pick<Subscriptions, "choices" | "choose" | "ask">,
    /** How many slots there are for what the SDK plays. */
    readonly ownSlots: number,
    /** Returns the tracks that the application receives for itself. Those have slots besides. */
    private readonly tapped: () => ReadonlySet<number>,
    readonly growth: Growth,
  ) {}

  pin({ identity }: Participant): () => void {
    const pin = { identity };
    this.#pins.add(pin);
    this.update();
    return () => {
      if (this.#pins.delete(pin)) this.update();
    };
  }

  talking(tracks: number[]): void {
    this.#turn++;
    for (const track of this.#spoke.keys()) if (!this.roster.tracks.has(track)) this.#spoke.delete(track);
    for (const track of tracks) this.#spoke.set(track, this.#turn);
    if (slotsForTalkers(this.talkers)) this.update();
  }

  /** Forgets who has spoken, and returns whether anybody still was. */
  forget(): boolean {
    const talking = [...this.#spoke.values()].includes(this.#turn);
    this.#spoke.clear();
    return talking;
  }

  update(): void {
    const { subscriptions } = this;
    const tapped = [...this.tapped()].filter((id) => this.roster.tracks.has(id));
    const played = this.#wanted().slice(0, this.ownSlots);
    const tracks = [...new Set([...tapped, ...played.map(({ id }) => id)])];
    subscriptions.choose(new Map(tracks.slice(0, subscriptions.choices.length).map((id) => [id, 0])));
    subscriptions.ask();
    this.growth.want(tracks.length);
  }

  /** Pinned people first, then screens, then the open microphones that spoke last. */
  #wanted(): Track[] {
    const others = [...this.roster.tracks.values()].filter(({ participant }) => participant !== this.self);
    const microphones = others.filter(({ source }) => source === "microphone");
    const identities = new Set([...this.#pins].map(({ identity }) => identity));
    const pinned = (track: Track) =>
      identities.has(this.roster.participants.get(track.participant)?.identity ?? "");
    // A move between slots can be heard, so a tie goes to the track that has one.
    const held = new Set(this.subscriptions.choices.map(({ track }) => track));
    const rank = ({ id }: Track) => 2 * (this.#spoke.get(id) ?? 0) + Number(held.has(id));
    const open = microphones.filter((track) => !track.muted && !pinned(track));
    return [
      ...microphones.filter(pinned),
      ...others.filter(({ source, muted }) => source === "screen_audio" && !muted),
      ...open.sort((a, b) => rank(b) - rank(a)).slice(0, slotsForTalkers(this.talkers)),
    ];
  }
}
