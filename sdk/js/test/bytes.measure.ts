// What a meeting costs its viewers, and how near their pictures are to what was captured: on this build, on the
// last release and on LiveKit's server, in turns. CLIPS names a folder that bytes/clips.sh has filled.
import { createReadStream } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, join } from "node:path";
import type { Page } from "puppeteer-core";
import { afterAll, describe, onTestFinished, test } from "vitest";
import { bundle } from "../build.js";
import { Browsers } from "./browsers.js";
import { Interval } from "./bytes/account.js";
import type { Tiles } from "./bytes/page.js";
import { type Server, servers } from "./bytes/servers.js";
import { sleep, total } from "./participant.js";

const { CLIPS: clips = "", ROUNDS: rounds = "3" } = process.env;
// The counting takes whole loops of both clips.
const [settleMs, countedMs] = [25_000, 24_000];

const script = bundle({ entryPoints: ["test/bytes/page.ts"], format: "iife", write: false }).outputFiles?.[0]
  ?.text;
const site = createServer(({ url = "" }, response) => {
  if (url.endsWith(".yuv") || url.endsWith(".wav"))
    createReadStream(join(clips, basename(url))).pipe(response);
  else
    response
      .setHeader("Content-Type", "text/html")
      .end(`<body style="margin: 0; font-size: 0"><script>${script}</script>`);
}).listen(0, "127.0.0.1");
afterAll(() => void site.close());

/** Meeting is one room on one server, with a browser of its own. */
class Meeting {
  readonly #browsers = new Browsers();
  readonly #pages: Page[] = [];

  constructor(
    private readonly label: string,
    private readonly server: Server,
  ) {
    onTestFinished(() => this.#browsers.stop());
  }

  async open(): Promise<Page> {
    const page = await this.#browsers.open(
      "chromium",
      `http://127.0.0.1:${(site.address() as AddressInfo).port}/`,
    );
    await page.setViewport({ width: 1920, height: 1080 });
    await page.addScriptTag({ content: this.server.script });
    this.#pages.push(page);
    return page;
  }

  /** Joins a page, or else a new one. With no tiles, it receives nothing. */
  async join(name: string, tiles?: Tiles, shared?: Page): Promise<Page> {
    const page = shared ?? (await this.open());
    const access = { ...(await this.server.access(name)), videoSlots: tiles ? this.server.mostTiles : 0 };
    await page.evaluate((access, tiles) => caller.join(access, tiles), access, tiles ?? {});
    return page;
  }

  /** Prints the mean of what some viewers get, and the score of some people's tiles at the first of them. */
  async count(viewers: [Page, ...Page[]], clip: string, scored: string[]): Promise<void> {
    const [judge] = viewers;
    await sleep(settleMs);
    const read = () => Promise.all(this.#pages.map((page) => page.evaluate(() => caller.stats())));
    const before = await read();
    for (const name of scored) await judge.evaluate((name, ms) => caller.sample(name, ms), name, countedMs);
    await sleep(countedMs);
    const all = (await read()).map((after, n) => new Interval(before[n] ?? [], after));
    const watched = viewers.map((page) => all[this.#pages.indexOf(page)] as Interval);
    const scores = [];
    for (const name of scored)
      scores.push(await judge.evaluate((name, clip) => caller.score(name, clip), name, clip));
    const accounts = watched.map((each) => each.received() as Record<string, number>);
    const mean = (part: string) => Math.round(total(accounts, (each) => each[part] ?? 0) / accounts.length);
    const cells = [
      this.label,
      Object.keys(accounts[0] ?? {}).map((part) => `${part} ${mean(part)}`),
      scores.map((score) => `${score.toFixed(2)} dB`),
      tally(watched.flatMap((each) => each.played())),
      `limits: ${tally(all.flatMap((each) => each.limits())).join(", ") || "none"}`,
    ];
    console.log(`| ${cells.map((cell) => [cell].flat().join(", ")).join(" | ")} |`);
  }
}

const tally = (words: string[]) =>
  [...new Set(words)].sort().map((word) => `${words.filter((each) => each === word).length} ${word}`);

const meetings: Record<string, (meeting: Meeting) => Promise<void>> = {
  // Ada talks, and is in everybody's large tile. Hers shows Bob. The other tiles are 320 pixels wide.
  async "five people"(meeting) {
    const pages: Page[] = [];
    for (const name of ["eve", "dan", "cy", "bob", "ada"]) {
      const page = await meeting.join(name, { [name === "ada" ? "bob" : "ada"]: 1280, "*": 320 });
      await page.evaluate((talks) => caller.openMicrophone(talks), name === "ada");
      await page.evaluate(() => caller.show("talk-720", "camera"));
      pages.push(page);
    }
    await meeting.count(pages as [Page], "talk-720", ["ada", "cy"]);
  },

  // Seven rows of seven fill a screen of 1080p. One person talks, and the others have no microphone.
  // The cameras have 360p, which spares the machine, and has the same lowest layer as 720p.
  async "a gallery of 49"(meeting) {
    const viewer = await meeting.join("viewer", { "*": 274 });
    for (let row = 0; row < 7; row++) {
      const page = await meeting.open();
      for (let column = 0; column < 7; column++) {
        await meeting.join(`${row}${column}`, undefined, page);
        await page.evaluate(() => caller.show("talk-360", "camera"));
        if (row + column === 0) await page.evaluate(() => caller.openMicrophone(true));
        await sleep(700);
      }
    }
    await meeting.count([viewer], "talk-360", ["00", "11", "22"]);
  },

  async "a screen of text"(meeting) {
    const viewer = await meeting.join("viewer", { ada: 1280 });
    await (await meeting.join("ada")).evaluate(() => caller.show("text-720", "screen"));
    await meeting.count([viewer], "text-720", ["ada"]);
  },
};

describe.runIf(clips).each(Object.entries(meetings))("%s", (name, hold) => {
  for (let round = 1; round <= Number(rounds); round++)
    test.each(Object.entries(servers))(`on %s, round ${round}`, async (label, start) =>
      hold(new Meeting(`${name} on ${label}`, await start())),
    );
});

describe.runIf(clips).each(["vp8", "vp9", "av1"] as const)("one tile in %s", (codec) => {
  test.each([1280, 640, 320, 274, 180])("of %d pixels", async (width) => {
    const meeting = new Meeting(`${codec} in ${width} pixels`, (await servers.lantern?.()) as Server);
    const viewer = await meeting.join("viewer", { ada: width });
    await (await meeting.join("ada")).evaluate((codec) => caller.show("talk-720", "camera", codec), codec);
    await meeting.count([viewer], "talk-720", ["ada"]);
  });
});
