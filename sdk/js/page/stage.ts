import type { Room } from "../src/index.js";
import type { Device } from "./controls.js";
import { find, reconcile } from "./dom.js";
import { spacing, tileSize } from "./layout.js";
import { nameOf } from "./people.js";
import { type Subject, Tile } from "./tile.js";

const levelIntervalMs = 100;

/** Stage draws one page of tiles. Only those exist, so a room of thousands costs no more than a page. */
export class Stage {
  readonly #element = find("#stage");
  readonly #layout = find<HTMLSelectElement>("#layout");
  readonly #tiles = new Map<string, Tile>();
  #page = 0;
  #talkers: number[] = [];
  /** Participants who were brought to the first page by talking, latest first. */
  #promoted: number[] = [];
  #drawing = false;

  constructor(
    private readonly room: Room,
    private readonly preview: (source: Device) => MediaStreamTrack | undefined,
  ) {
    room.on("roster", this.redraw);
    // A rejoin detaches every element, though the ids may come back.
    room.on("left", (_, reason) => {
      if (reason !== "rejoined") return;
      this.#promoted = [];
      this.#place([]);
    });
    room.on("paused", this.redraw);
    room.on("quality", this.redraw);
    room.on("undecryptable", this.redraw);
    room.on("loudest", this.redraw);
    this.#layout.onchange = this.redraw;
    room.on("lossy", ({ from, topic }) => topic === "wave" && this.#tiles.get(String(from))?.wave());
    find("#wave").onclick = () => {
      room.sendLossy("wave", "");
      this.#tiles.get(String(room.self?.id))?.wave();
    };
    setInterval(() => {
      for (const tile of this.#tiles.values()) tile.drawLevel();
    }, levelIntervalMs);
    room.on("talkers", (talkers) => {
      this.#talkers = talkers;
      const unseen = this.#page === 0 ? talkers.filter((id) => !this.#tiles.has(String(id))) : [];
      this.#promoted = [...new Set([...unseen, ...this.#promoted])].slice(0, 3);
      this.redraw();
    });
    new ResizeObserver(this.redraw).observe(this.#element);
    find("#previous").onclick = () => this.#turn(-1);
    find("#next").onclick = () => this.#turn(1);
  }

  /** Draws once for a burst of changes. */
  readonly redraw = (): void => {
    if (this.#drawing) return;
    this.#drawing = true;
    requestAnimationFrame(() => {
      this.#drawing = false;
      if (this.room.state !== "closed") this.#draw();
    });
  };

  #turn(pages: number): void {
    this.#page += pages;
    this.redraw();
  }

  #subjects(): { screens: Subject[]; people: Subject[] } {
    const tracks = new Map([...this.room.tracks.values()].map((t) => [`${t.participant} ${t.source}`, t]));
    const [screens, people]: [Subject[], Subject[]] = [[], []];
    for (const participant of this.room.participants.values()) {
      const { id } = participant;
      const muted = tracks.get(`${id} microphone`)?.muted ?? true;
      const preview = id === this.room.self?.id ? this.preview("camera") : undefined;
      people.push({
        key: String(id),
        participant,
        screen: false,
        video: tracks.get(`${id} camera`),
        preview,
        muted,
      });
      const video = tracks.get(`${id} screen`);
      // One's own screen would show a hall of mirrors.
      if (video && id !== this.room.self?.id) {
        screens.push({ key: `${id} screen`, participant, screen: true, video, preview: undefined, muted });
      }
    }
    const rank = ({ participant: { id }, video }: Subject) =>
      id === this.room.self?.id ? 0 : this.#promoted.includes(id) ? 1 : video ? 2 : 3;
    screens.sort((a, b) => (b.video?.id ?? 0) - (a.video?.id ?? 0));
    return { screens, people: people.sort((a, b) => rank(a) - rank(b)) };
  }

  #draw(): void {
    const { clientWidth: width, clientHeight: height, style } = this.#element;
    const { screens, people } = this.#subjects();
    const speaker = this.#layout.value === "speaker" ? this.room.loudest : undefined;
    // The newest screen, or else the speaker, stays above the pages. Other screens take their turn among the people.
    const main = screens[0] ?? people.find(({ participant }) => participant.id === speaker?.id);
    const pinned = main ? [{ ...main, pinned: true }] : [];
    const paged = [...screens, ...people].filter((subject) => subject !== main);
    const mostTiles = Number(this.#layout.value) || 9;
    this.#layout.hidden = width < 600;
    const perPage = width < 600 ? (pinned.length ? 2 : 4) : pinned.length ? 5 : mostTiles;
    const pages = Math.max(1, Math.ceil(paged.length / perPage));
    this.#page = Math.max(0, Math.min(this.#page, pages - 1));
    const shown = paged.slice(this.#page * perPage, (this.#page + 1) * perPage);

    const size = tileSize(shown.length, width, pinned.length ? height / 5 : height);
    style.setProperty("--width", `${size.width}px`);
    style.setProperty("--height", `${size.height}px`);
    style.setProperty("--screen-height", `${Math.floor(height * 0.8) - spacing}px`);
    this.#place([...pinned, ...shown]);

    const unseen = people.filter(
      ({ key, participant }) => this.#talkers.includes(participant.id) && !this.#tiles.has(key),
    );
    find("#talking").textContent =
      `Talking: ${unseen.map(({ participant }) => nameOf(participant)).join(", ")}`;
    find("#talking").hidden = !unseen.length;
    find("#count").textContent =
      people.length !== 1 ? `${people.length} people` : this.room.self ? "only you" : "1 person";
    find("#pager").hidden = pages === 1;
    find("#page").textContent = `${this.#page + 1} / ${pages}`;
    find("#previous").ariaDisabled = String(this.#page === 0);
    find("#next").ariaDisabled = String(this.#page === pages - 1);
  }

  #place(subjects: Subject[]): void {
    const tiles = reconcile(
      this.#element,
      this.#tiles,
      subjects,
      ({ key }) => key,
      () => new Tile(this.room),
    );
    for (const [order, [subject, tile]] of tiles.entries()) {
      tile.element.style.order = String(order);
      tile.draw(subject, this.#talkers.includes(subject.participant.id));
    }
  }
}
