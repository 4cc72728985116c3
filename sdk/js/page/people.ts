import type { Grants, Participant, Room } from "../src/index.js";
import { offerMoves } from "./breakouts.js";
import { find, instantiate, reconcile, toast } from "./dom.js";
import { checkMicrophone } from "./miccheck.js";
import type { Seat } from "./seat.js";

export function nameOf({ name, identity }: Pick<Participant, "name" | "identity">): string {
  return name || identity;
}

/** The grants that a moderator can switch from the list. */
const switchable = ["microphone", "publish", "moderate"] as const satisfies (keyof Grants)[];

/** How somebody is heard here. Like the room's own settings, it holds if they leave and come back. */
interface Hearing {
  volume: number;
  unpin?: (() => void) | undefined;
}

/** Row is one person in the list: how they are heard here, and for moderators what they may do. */
class Row {
  readonly element = instantiate("#person");
  #stopCheck: (() => void) | undefined;

  constructor(
    private readonly room: Room,
    private participant: Participant,
    hearing: Hearing,
    seat?: Seat,
  ) {
    const decide = (decision: Promise<unknown>) => {
      const where = room.name;
      decision.then(() => seat?.decided(where, participant.identity)).catch(toast);
    };
    const [volume, pin] = [this.#input("volume"), this.#input("pin")];
    [volume.valueAsNumber, pin.checked] = [hearing.volume, !!hearing.unpin];
    volume.oninput = () => {
      hearing.volume = volume.valueAsNumber;
      room.setVolume(this.participant, hearing.volume);
    };
    pin.onchange = () => {
      hearing.unpin?.();
      hearing.unpin = pin.checked ? room.pin(this.participant) : undefined;
    };
    this.#input("meter").onchange = () => this.#check(!this.#stopCheck);
    for (const grant of switchable) {
      // The box follows the room, which may refuse.
      this.#input(grant).onclick = (event) => {
        event.preventDefault();
        decide(room.setGrants(this.participant, { [grant]: !this.participant.grants?.[grant] }));
      };
    }
    find(".remove", this.element).onclick = () => decide(room.remove(this.participant));
  }

  draw(participant: Participant, audible: boolean): void {
    const { room, element } = this;
    this.participant = participant;
    const quality = room.quality(participant);
    const notes = [
      participant.grants?.moderate && "host",
      !audible && "muted",
      !["good", "unknown"].includes(quality) && quality,
    ];
    const shown = notes.filter(Boolean).join(", ");
    find("bdi", element).textContent = `${nameOf(participant)} ${shown && `(${shown})`}`;
    const own = participant.id === room.self?.id;
    find(".hearing", element).hidden = own;
    offerMoves(room, find(".move", element), () => [this.participant]);
    find(".roles", element).hidden = own || !room.grants?.moderate;
    for (const grant of switchable) this.#input(grant).checked = participant.grants?.[grant] ?? false;
  }

  remove(): void {
    this.#check(false);
    this.element.remove();
  }

  #check(on: boolean): void {
    const meter = find<HTMLMeterElement>("meter", this.element);
    this.#stopCheck?.();
    this.#stopCheck = undefined;
    try {
      if (on) this.#stopCheck = checkMicrophone(this.room, this.participant, meter, () => this.#check(false));
    } catch (error) {
      toast(error);
    }
    [this.#input("meter").checked, meter.hidden] = [!!this.#stopCheck, !this.#stopCheck];
  }

  #input(name: string): HTMLInputElement {
    return find(`[data-control="${name}"]`, this.element);
  }
}

/** Lists everybody's full name, while the list is open. */
export function listPeople(room: Room, seat?: Seat): void {
  const [panel, rows] = [find("#people"), new Map<string, Row>()];
  const hearings = new Map<string, Hearing>();
  const makeRow = (participant: Participant) => {
    const hearing = hearings.get(participant.identity) ?? { volume: 1 };
    hearings.set(participant.identity, hearing);
    return new Row(room, participant, hearing, seat);
  };
  const draw = () => {
    if (panel.hidden) return;
    const microphones = [...room.tracks.values()].filter(
      ({ source, muted }) => source === "microphone" && !muted,
    );
    const audible = new Set(microphones.map(({ participant }) => participant));
    const people = [...room.participants.values()];
    const list = reconcile(find("ul", panel), rows, people, ({ identity }) => identity, makeRow);
    for (const [participant, row] of list) row.draw(participant, audible.has(participant.id));
  };
  room.on("roster", draw);
  room.on("quality", draw);
  find("#count").onclick = () => {
    panel.hidden = !panel.hidden;
    find("#count").ariaExpanded = String(!panel.hidden);
    draw();
  };
}

/** Tells somebody that she has been made a host, or no longer is one. */
export function showRole(room: Room): void {
  let before: boolean | undefined;
  room.on("roster", () => {
    const now = room.grants?.moderate;
    if (before === !now) toast(now ? "You are now a host." : "You are no longer a host.");
    before = now;
  });
}
