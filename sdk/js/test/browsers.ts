import { existsSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { delimiter, join } from "node:path";
import { type Browser, launch, type Page } from "puppeteer-core";
import { bundle } from "../build.js";

/** The last two are an older Firefox, and a Chromium that refuses an offer which was edited to ask for stereo. */
export type Engine = "chromium" | "firefox" | "old firefox" | "strict chromium";

/** `make browsers` installs it. */
export const oldFirefox =
  process.env.OLD_FIREFOX ?? join(import.meta.dirname, "../../../.tools/firefox-140/bin/firefox");

function onPath(program: string): string {
  const path = (process.env.PATH ?? "")
    .split(delimiter)
    .map((dir) => join(dir, program))
    .find(existsSync);
  if (!path) throw new Error(`${program} is not on PATH; CHROMIUM and FIREFOX can name the browsers`);
  return path;
}

function start(engine: Engine): Promise<Browser> {
  if (engine === "firefox" || engine === "old firefox") {
    return launch({
      browser: "firefox",
      ...(engine === "old firefox" && { defaultViewport: null }),
      executablePath: engine === "firefox" ? (process.env.FIREFOX ?? onPath("firefox-esr")) : oldFirefox,
      extraPrefsFirefox: {
        "media.autoplay.default": 0,
        "media.navigator.streams.fake": true,
        // Firefox pairs loopback only with loopback, and offers that only to a page that may capture.
        "media.peerconnection.ice.loopback": true,
        "permissions.default.microphone": 1,
        "permissions.default.camera": 1,
        "media.peerconnection.ice.obfuscate_host_addresses": false,
      },
    });
  }
  return launch({
    executablePath: process.env.CHROMIUM ?? onPath("chromium"),
    // A muted browser would share a silent tab.
    ignoreDefaultArgs: ["--mute-audio"],
    args: [
      "--disable-audio-output",
      "--autoplay-policy=no-user-gesture-required",
      // A test that shares a tab gives it this title.
      "--auto-select-tab-capture-source-by-title=Shared document",
      "--disable-component-update",
      "--disable-features=WebRtcHideLocalIpsWithMdns",
      "--disable-gpu",
      // For TURN over TLS.
      "--ignore-certificate-errors",
      "--js-flags=--expose-gc",
      ...(engine === "strict chromium" ? ["--force-fieldtrials=WebRTC-NoSdpMangleReject/Enabled,68/"] : []),
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
    ],
  });
}

/** Browsers starts each stock browser once, and opens windows in it. */
export class Browsers {
  readonly #running = new Map<Engine, Promise<Browser>>();
  readonly #script: string;
  readonly #server = createServer((request, response) => {
    const script = request.url === "/probe.js";
    response.setHeader("Content-Type", script ? "text/javascript" : "text/html");
    response.end(
      script ? this.#script : '<!doctype html><body><script type="module" src="probe.js"></script>',
    );
  }).listen(0, "127.0.0.1");

  /** `absWorkingDir` holds another version of the SDK and its probe. */
  constructor(absWorkingDir?: string) {
    this.#script =
      bundle({ absWorkingDir, entryPoints: ["test/probe.ts"], write: false }).outputFiles?.[0]?.text ?? "";
  }

  /**
   * Opens a page, by default the probe. A tab behind another pauses its video. Chromium gives each page
   * a window, but Firefox gives it a tab, so only the newest of a Firefox's pages gets pictures.
   */
  async open(engine: Engine, url?: string): Promise<Page> {
    const browser = this.#running.get(engine) ?? start(engine);
    this.#running.set(engine, browser);
    const page = await (await (await browser).createBrowserContext()).newPage();
    // The driver sets a viewport by a command that Firefox 140 lacks.
    if (engine !== "old firefox") await page.setViewport({ width: 1366, height: 768 });
    await page.goto(url ?? `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}/`);
    return page;
  }

  /** What each open probe has seen, for a failure's report. */
  async report(): Promise<string> {
    const pages = await Promise.all(
      [...this.#running.values()].map(async (browser) => (await browser).pages()),
    );
    const reports = pages.flat().map((page) => page.evaluate(() => globalThis.probe?.room && probe.report()));
    return (await Promise.all(reports)).filter(Boolean).join("\n");
  }

  async stop(): Promise<void> {
    await Promise.allSettled([...this.#running.values()].map(async (browser) => (await browser).close()));
    this.#server.close();
  }
}
