import type { Page } from "puppeteer-core";
import { expect } from "vitest";
import type { ConnectOptions } from "../src/index.js";
import type { Browsers, Engine } from "./browsers.js";
import type { Link } from "./link.js";
import type { Camera, Shown } from "./probe.js";

export const smallCamera: Camera = { width: 480, fps: 15 };

export type Inbound = Required<RTCInboundRtpStreamStats>;

interface Entrance {
  gateways: string[];
  dev: { token(room: string, name: string, moderate?: boolean): Promise<string> };
}

export interface JoinOptions extends Partial<ConnectOptions> {
  link?: Link;
  host?: boolean;
  /** Encryption keys, each as the byte that it repeats. */
  keys?: number[];
  /** Runs in the page before the join. */
  prepare?(): void;
}

export const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

export function total<Item>(items: Item[], of: (item: Item) => number): number {
  return items.reduce((sum, item) => sum + of(item), 0);
}

/** Participant is the test's handle on one browser window that runs the probe. */
export class Participant {
  private constructor(
    readonly name: string,
    readonly page: Page,
  ) {}

  static async join(
    { cluster, browsers }: { cluster: Entrance; browsers: Browsers },
    engine: Engine,
    room: string,
    name: string = engine,
    { link, host, prepare, ...options }: JoinOptions = {},
  ): Promise<Participant> {
    const page = await browsers.open(engine);
    if (link) await page.exposeFunction("detour", (port: number) => link.to(port));
    if (prepare) await page.evaluate(prepare);
    const access = { url: cluster.gateways, token: await cluster.dev.token(room, name, host), videoSlots: 3 };
    await page.evaluate((all) => probe.join(all), { ...access, ...options });
    return new Participant(name, page);
  }

  async publish(camera = smallCamera): Promise<void> {
    await this.page.evaluate((c) => Promise.all([probe.speak(), probe.film(c)]), camera);
  }

  /** Opens a 1080p tab and shares it, with its sound. Only Chromium can. */
  async shareTab(): Promise<Page> {
    const tab = await this.page.browserContext().newPage();
    await tab.setViewport({ width: 1920, height: 1080 });
    await tab.goto(this.page.url());
    await tab.evaluate('document.title = "Shared document"');
    await this.page.bringToFront();
    await this.page.evaluate(() => probe.shareTab());
    return tab;
  }

  async leave(): Promise<void> {
    await this.page.evaluate(() => probe.room.leave());
    await this.page.browserContext().close();
  }

  worker(): Promise<string> {
    return this.page.evaluate(() => probe.room.owner?.worker ?? "");
  }

  /** The SDK's events so far, of those that match. */
  async events(pattern: RegExp): Promise<string[]> {
    return (await this.page.evaluate(() => probe.events)).filter((event) => pattern.test(event));
  }

  /** How many peer connections there have been, and how many DTLS handshakes. */
  connections(): Promise<number[]> {
    return this.page.evaluate(() => [probe.connections.length, probe.handshakes]);
  }

  stats<Stats>(type: RTCStatsType, kind?: "audio" | "video"): Promise<Stats[]> {
    return this.page.evaluate(
      async (type, kind) => {
        const all = [...((await probe.room.getStats())?.values() ?? [])];
        return all.filter((each) => each.type === type && (!kind || each.kind === kind));
      },
      type,
      kind,
    );
  }

  /** Names an ICE pair that has been answered, and that outranks the one in use. */
  async standby(): Promise<string | undefined> {
    return [...(await this.standbys()).values()][0];
  }

  /** Names one such pair for each priority, which is one for each standby. */
  async standbys(): Promise<Map<number, string>> {
    type Pair = RTCIceCandidatePairStats & { selected?: boolean };
    const all = await this.page.evaluate(async () => [...((await probe.room.getStats())?.values() ?? [])]);
    const pairs: Pair[] = all.filter(({ type, state }) => type === "candidate-pair" && state === "succeeded");
    const priority = (pair?: Pair) => all.find(({ id }) => id === pair?.remoteCandidateId)?.priority;
    const used = pairs.find(
      ({ id, selected }) => selected || all.some((s) => s.selectedCandidatePairId === id),
    );
    const spare = pairs.filter((pair) => priority(pair) > priority(used));
    return new Map(spare.map((pair) => [priority(pair), pair.id]));
  }

  /** The port that media goes to. */
  workerPort(): Promise<number> {
    return this.page.evaluate(() => {
      const ice = probe.connections.at(-1)?.getReceivers()[0]?.transport?.iceTransport;
      return ice?.getSelectedCandidatePair()?.remote.port ?? 0;
    });
  }

  /** The longest time since a moment without sound, and without a picture. */
  async gaps(moment: number): Promise<number[]> {
    const shown = Object.entries(await this.shown(moment));
    return [true, false].map((audio) => {
      const streams = shown.filter(([key]) => key.startsWith("audio") === audio);
      const times = [moment, ...streams.flatMap(([, all]) => all.map(({ at }) => at)).sort()];
      return Math.max(...times.slice(1).map((at, index) => at - (times[index] ?? at)));
    });
  }

  /** Takes every gateway out of the link's reach, and waits until the page has noticed. */
  async loseGateways(link: Link): Promise<void> {
    link.refuseGateways();
    await expect.poll(() => this.page.evaluate(() => probe.room.state)).toBe("reconnecting");
  }

  async standsBy(): Promise<void> {
    await expect.poll(() => this.standby(), { message: `${this.name}'s pair to a standby` }).toBeDefined();
  }

  /** The receive slots that have had media. */
  async inbound(kind: "audio" | "video"): Promise<Inbound[]> {
    const all = await this.stats<Inbound>("inbound-rtp", kind);
    return all.filter((each) => (kind === "video" ? each.framesDecoded : each.totalAudioEnergy) > 0);
  }

  /** The codecs that the video slots have last decoded. */
  async codecs(): Promise<string[]> {
    const all = await this.stats<RTCStats & { mimeType: string }>("codec");
    const playing = await this.inbound("video");
    return playing.map(
      ({ codecId }) => all.find(({ id }) => id === codecId)?.mimeType.slice("video/".length) ?? "",
    );
  }

  /** The counts of all audio slots together. */
  async sound() {
    const slots = await this.inbound("audio");
    return {
      packets: total(slots, (slot) => slot.packetsReceived),
      bytes: total(slots, (slot) => slot.bytesReceived),
      lost: total(slots, (slot) => slot.packetsLost),
      concealedMs: total(slots, (slot) => slot.concealedSamples) / 48,
    };
  }

  /** Each stream's frames since a time. */
  shown(since: number): Promise<Record<string, Shown[]>> {
    return this.page.evaluate((since) => {
      const recent = Object.entries(probe.shown).map(([key, all]) => [
        key,
        all.filter(({ at }) => at >= since),
      ]);
      return Object.fromEntries(recent);
    }, since);
  }

  /** Waits until frames that were captured from now on are on the screen, for each stream. */
  async sees(...streams: string[]): Promise<void> {
    const now = Date.now();
    const starved = async () => {
      const shown = await this.shown(now);
      // The Go participant's picture has no stamp.
      const fresh = (stream: string) =>
        (shown[stream] ?? []).filter(({ captured = stream.startsWith("go ") ? now : 0 }) => captured >= now);
      return streams.filter((stream) => fresh(stream).length < 8);
    };
    await expect.poll(starved, { message: `${this.name} sees no new frames of these` }).toEqual([]);
  }

  /** Waits until this many audio slots have each decoded half a second more of real, audible sound. */
  async hears(talkers: number): Promise<void> {
    const real = (slot?: Inbound) => (slot ? slot.totalSamplesReceived - slot.concealedSamples : 0);
    const before = await this.inbound("audio");
    const sounding = async () =>
      (await this.inbound("audio")).filter((slot) => {
        const was = before.find(({ ssrc }) => ssrc === slot.ssrc);
        return real(slot) - real(was) >= 24_000 && slot.totalAudioEnergy > (was?.totalAudioEnergy ?? 0);
      }).length;
    await expect
      .poll(sounding, { message: `talkers that ${this.name} hears` })
      .toBeGreaterThanOrEqual(talkers);
  }
}
