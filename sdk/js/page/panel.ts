import { type Gap, Room } from "../src/index.js";
import { sleep } from "../src/timing.js";
import { type Dev, type DevState, type Fault, unrelatedMs } from "./dev.js";
import { find, instantiate, toast } from "./dom.js";
import { encryptionOptions } from "./encryption.js";
import { testPicture, testTone } from "./testcard.js";

const guestNames = ["Amber", "Birch", "Cedar", "Dune", "Elm", "Fern", "Glen", "Heath"];
const mostRows = 8;
const loopbackHint =
  "No media connection. Firefox reaches a worker on this same machine only with " +
  "media.peerconnection.ice.loopback set in about:config, and the microphone always allowed for this page.";

/** Panel breaks the room's worker under `lantern dev`, and shows what that cost this browser. */
export class Panel {
  readonly #buttons = [...document.querySelectorAll<HTMLButtonElement>("[data-fault]")];
  readonly #rows = new Map<bigint, HTMLElement>();
  readonly #guests: Room[] = [];
  #worker = "";
  #down: string[] | "all" = [];
  /** The start of `lantern dev` that this page joined, whose workers alone it may break. */
  #run = "";
  /** From a rejoin until the next roster has been taken in. A new owner is then no handoff of this call. */
  #rejoining = false;

  constructor(
    private readonly room: Room,
    private readonly dev: Dev,
    private readonly gateways: string[],
  ) {
    find("#panel").hidden = false;
    find("#fold").onclick = () => {
      find("#fold").ariaExpanded = String(!find("#panel").classList.toggle("folded"));
    };
    find("#guest").onclick = () => this.#addGuest().catch(toast);
    for (const button of this.#buttons) button.onclick = () => this.#break(button.dataset.fault as Fault);
    room.on("state", () => this.#drawOwner());
    room.on("waiting", () => this.#drawOwner());
    room.on("rejoining", () => {
      [this.#rejoining, this.#run] = [true, ""];
    });
    room.on("roster", async () => {
      if (!this.#rejoining) return;
      await this.#look();
      this.#rejoining = false;
      this.#drawOwner();
    });
    room.on("error", ({ code }) => {
      if (code === "unreachable") find("#panel .hint").textContent = loopbackHint;
    });
    // Each room counts its own epochs.
    for (const change of ["moved", "rejoining"] as const) room.on(change, () => this.#rows.clear());
    room.on("gap", (gap) => this.#drawGap(gap));
    room.on("handoff", ({ worker, epoch }, seamless) => {
      if (this.#rejoining) return;
      const [before, label] = [this.#worker, find("td", this.#row(epoch))];
      this.#look().then((state) => {
        label.textContent = `${state?.faults[before] ?? (seamless ? "move" : "failure")} ${before} → ${worker}`;
      });
      const table = find<HTMLTableSectionElement>("#gaps");
      table.prepend(this.#row(epoch));
      table.rows[mostRows]?.remove();
      find("#results").hidden = false;
      this.#drawOwner();
    });
    this.#look();
    setInterval(() => this.#look(), 1000);
    const dismissGuests = () => {
      for (const guest of this.#guests) guest.leave();
    };
    room.on("closed", dismissGuests);
    addEventListener("pagehide", dismissGuests);
  }

  /** Shows which processes are down. It resolves with nothing if `lantern dev` has stopped. */
  async #look(): Promise<DevState | undefined> {
    const state = await this.dev.state().catch(() => undefined);
    this.#run ||= state?.run ?? "";
    find("#down").textContent = state ? state.down.join(" ") || "none" : "all";
    this.#down = state?.down ?? "all";
    this.#drawOwner();
    return state;
  }

  get #ownerless(): boolean {
    const { waiting, state } = this.room;
    const down = this.#down === "all" || this.#down.includes(this.#worker);
    const unserved = waiting !== undefined || state === "reconnecting";
    return this.#rejoining || waiting?.reason === "quarantine" || (down && unserved);
  }

  #drawOwner(): void {
    const { worker = "", epoch = 0n } = this.room.owner ?? {};
    this.#worker = worker;
    find("#worker").textContent = this.#ownerless ? "none" : worker;
    // The high bits name the store's era, which does not change under `lantern dev`.
    find("#epoch").textContent = String(BigInt.asUintN(32, epoch));
  }

  /** In a drain, the gap can be measured before the handoff is announced. The row is shown with the latter. */
  #row(epoch: bigint): HTMLElement {
    const row = this.#rows.get(epoch) ?? instantiate("#handoff");
    this.#rows.set(epoch, row);
    return row;
  }

  #drawGap({ epoch, audioMs, videoMs }: Gap): void {
    for (const [index, ms] of [audioMs, videoMs].entries()) {
      const cell = this.#row(epoch).children[index + 1];
      if (cell && ms !== undefined) cell.textContent = `${ms} ms`;
    }
  }

  async #break(fault: Fault): Promise<void> {
    // A button that was really disabled would drop the keyboard's focus.
    if (this.#buttons[0]?.ariaDisabled === "true") return;
    for (const button of this.#buttons) button.ariaDisabled = "true";
    try {
      // With nobody to watch, there would be no gap to measure.
      if (this.room.participants.size === 1 && !this.#ownerless) await this.#addCompany();
      if (this.#ownerless) throw new Error("the room has no worker just now");
      await this.dev.fault(fault, this.#worker, 0, this.#run);
      await sleep(unrelatedMs);
    } catch (error) {
      toast(error);
    }
    for (const button of this.#buttons) button.ariaDisabled = "false";
  }

  async #addCompany(): Promise<void> {
    const { locked, waitingRoom, maxParticipants } = this.room.policy;
    if (locked || waitingRoom || maxParticipants === 1)
      return toast("No test guest can get in, so there is no gap to measure.");
    await this.#addGuest();
    await sleep(2000);
  }

  /** Joins a second participant from this same page. */
  async #addGuest(): Promise<void> {
    const name = `${guestNames[this.#guests.length % guestNames.length]} (test)`;
    let last = "";
    const token = async () => {
      last = await this.dev.token(this.room.name ?? "", name, false, last);
      return last;
    };
    const guest = new Room({
      url: this.gateways,
      token,
      videoSlots: 0,
      playAudio: false,
      ...encryptionOptions(),
    });
    this.#guests.push(guest);
    await guest.connect();
    await Promise.all([guest.publish(testPicture(name)), guest.publish(testTone(name))]);
  }
}
