import type { Participant, Quality, Room, Track } from "../src/index.js";
import { find, instantiate, toast } from "./dom.js";
import { undecryptableTexts } from "./encryption.js";
import { nameOf } from "./people.js";
import { hueOf } from "./testcard.js";

/** What a tile is to show. */
export interface Subject {
  readonly key: string;
  readonly participant: Participant;
  readonly screen: boolean;
  /** It stays above the pages, at full width. */
  readonly pinned?: boolean;
  readonly video: Track | undefined;
  /** One's own picture, which needs no trip through the server. */
  readonly preview: MediaStreamTrack | undefined;
  readonly muted: boolean;
}

const qualities: Record<Quality, string> = {
  unknown: "",
  good: "",
  fair: "Weak connection",
  poor: "Poor connection",
  away: "Away",
};

export class Tile {
  readonly element = instantiate("#tile");
  readonly #video = find<HTMLVideoElement>("video", this.element);
  #showing: number | MediaStreamTrack | undefined;
  #speaker: Participant | undefined;
  #detach: (() => void) | undefined;

  constructor(private readonly room: Room) {
    const enlarge = find(".enlarge", this.element);
    enlarge.hidden = !document.fullscreenEnabled;
    enlarge.onclick = () =>
      (document.fullscreenElement ? document.exitFullscreen() : this.element.requestFullscreen()).catch(
        toast,
      );
  }

  draw({ participant, screen, pinned = false, video, preview, muted }: Subject, talking: boolean): void {
    const name = nameOf(participant);
    const own = participant.id === this.room.self?.id;
    find("bdi", this.element).textContent = name + (screen ? " (screen)" : own ? " (you)" : "");
    find(".initial", this.element).textContent = [...name][0]?.toUpperCase() ?? "";
    this.element.style.setProperty("--hue", String(hueOf(name)));
    const dark = !video || video.muted;
    const mirrored = !screen && preview !== undefined && !("canvas" in preview);
    const classes = { screen, pinned, dark, mirrored, muted: muted && !screen, talking: talking && !screen };
    for (const [name, on] of Object.entries(classes)) this.element.classList.toggle(name, on);
    const why = dark ? undefined : this.room.pauseReason(video);
    const paused = why && `Video paused: ${why === "slots" ? "too many videos" : "slow connection"}`;
    const [, locked] =
      [...this.room.undecryptable].find(([id]) => this.room.tracks.get(id)?.participant === participant.id) ??
      [];
    // The server says here what is wrong with an encoder's video.
    const textContent =
      (locked && undecryptableTexts[locked]) ?? paused ?? participant.attributes["lantern.problem"] ?? "";
    Object.assign(find(".paused", this.element), { textContent, hidden: !textContent });
    const quality = qualities[this.room.quality(participant)];
    Object.assign(find(".quality", this.element), { textContent: quality, hidden: !quality || screen });
    this.#speaker = muted || screen ? undefined : participant;

    const showing = own ? preview : video?.id;
    if (showing === this.#showing) return;
    this.#showing = showing;
    this.#detach?.();
    this.#video.srcObject = preview ? new MediaStream([preview]) : null;
    try {
      if (video && !own) this.#detach = this.room.attach(video, this.#video);
    } catch (error) {
      toast(error);
    }
  }

  drawLevel(): void {
    const level = this.#speaker ? this.room.level(this.#speaker) : 0;
    // Speech is seldom near full scale.
    find(".level", this.element).style.scale = `${Math.sqrt(level)} 1`;
  }

  wave(): void {
    find(".wave", this.element).animate(
      { opacity: [0, 1, 1, 0], rotate: ["0deg", "25deg", "-15deg", "0deg"] },
      1500,
    );
  }

  remove(): void {
    this.#detach?.();
    this.element.remove();
  }
}
