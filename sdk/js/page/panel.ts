import { type Gap, Room } from "../src/index.js";
import { sleep } from "../src/timing.js";
import { type Dev, type Fault, unrelatedMs } from "./dev.js";
import { find, toast } from "./dom.js";
import { testPicture, testTone } from "./testcard.js";

const guestNames = ["Amber", "Birch", "Cedar", "Dune", "Elm", "Fern", "Glen", "Heath"];
const mostRows = 8;
const loopbackHint =
  "No media connection. Firefox reaches a worker on this same machine only with " +
  "media.peerconnection.ice.loopback set in about:config, and the microphone always allowed for this page.";

/** Panel breaks the room's worker under `lantern dev`, and shows what that cost this browser. */
export class Panel {
  readonly #buttons = [...document.querySelectorAll<HTMLButtonElement>("[data-fault]")];
  readonly #rows = new Map<bigint, HTMLTableRowElement>();
  readonly #guests: Room[] = [];
  #worker = "";
  #asked: Fault | undefined;

  constructor(
    private readonly room: Room,
    private readonly dev: Dev,
    private readonly gateways: string[],
  ) {
    find("#panel").hidden = false;
    find("#guest").onclick = () => this.#addGuest().catch(toast);
    for (const button of this.#buttons) button.onclick = () => this.#break(button.dataset.fault as Fault);
    room.on("state", () => this.#drawOwner());
    room.on("error", ({ code }) => {
      if (code === "unreachable") find("#panel .hint").textContent = loopbackHint;
    });
    room.on("gap", (gap) => this.#drawGap(gap));
    room.on("handoff", ({ worker, epoch }, seamless) => {
      const row = find<HTMLTableSectionElement>("#gaps").insertRow(0);
      const cause = this.#asked ?? (seamless ? "drain" : "failure");
      for (const text of [`${cause} ${this.#worker} → ${worker}`, "–", "–"])
        row.insertCell().textContent = text;
      this.#rows.set(epoch, row);
      find<HTMLTableSectionElement>("#gaps").rows[mostRows]?.remove();
      find("#results").hidden = false;
      this.#asked = undefined;
      this.#drawOwner();
    });
    addEventListener("pagehide", () => {
      for (const guest of this.#guests) guest.leave();
    });
  }

  #drawOwner(): void {
    const { worker = "", epoch = 0n } = this.room.owner ?? {};
    this.#worker = worker;
    find("#worker").textContent = worker;
    // The high bits name the store's era, which does not change under `lantern dev`.
    find("#epoch").textContent = String(BigInt.asUintN(32, epoch));
  }

  #drawGap({ epoch, audioMs, videoMs }: Gap): void {
    for (const [index, ms] of [audioMs, videoMs].entries()) {
      const cell = this.#rows.get(epoch)?.cells[index + 1];
      if (cell && ms !== undefined) cell.textContent = `${ms} ms`;
    }
  }

  async #break(fault: Fault): Promise<void> {
    for (const button of this.#buttons) button.disabled = true;
    try {
      // With nobody to watch, there would be no gap to measure.
      if (this.room.participants.size === 1) {
        await this.#addGuest();
        await sleep(2000);
      }
      this.#asked = fault;
      await this.dev.fault(fault, this.#worker);
      await sleep(unrelatedMs);
    } catch (error) {
      this.#asked = undefined;
      toast(error);
    }
    for (const button of this.#buttons) button.disabled = false;
  }

  /** Joins a second participant from this same page. */
  async #addGuest(): Promise<void> {
    const name = `${guestNames[this.#guests.length % guestNames.length]} (test)`;
    const token = () => this.dev.token(this.room.name ?? "", name);
    const guest = new Room({ url: this.gateways, token, videoSlots: 0, playAudio: false });
    this.#guests.push(guest);
    await guest.connect();
    await Promise.all([guest.publish(testPicture(name)), guest.publish(testTone(name))]);
  }
}
