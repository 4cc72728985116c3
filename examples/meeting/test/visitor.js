import { execFileSync } from "node:child_process";
import { launch } from "puppeteer-core";
import { expect, onTestFinished } from "vitest";
import { Link } from "../../../sdk/js/test/link.ts";

const where = (program) => execFileSync("which", [program], { encoding: "utf8" }).trim();

const engines = {
  chromium: () => ({
    executablePath: process.env.CHROMIUM ?? where("chromium"),
    ignoreDefaultArgs: ["--mute-audio"],
    args: [
      "--auto-select-tab-capture-source-by-title=Slides",
      "--auto-accept-camera-and-microphone-capture",
      "--use-fake-device-for-media-stream",
      "--autoplay-policy=no-user-gesture-required",
      "--disable-audio-output",
      "--disable-component-update",
      "--disable-features=WebRtcHideLocalIpsWithMdns",
      "--disable-gpu",
      ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
    ],
  }),
  firefox: () => ({
    browser: "firefox",
    executablePath: process.env.FIREFOX ?? where("firefox-esr"),
    extraPrefsFirefox: {
      "media.autoplay.default": 0,
      "media.navigator.streams.fake": true,
      "media.peerconnection.ice.loopback": true,
      "media.peerconnection.ice.obfuscate_host_addresses": false,
      "permissions.default.microphone": 1,
      "permissions.default.camera": 1,
    },
  }),
};

/** Runs in the page before the app, reports its errors, and sends its signalling and media by way of a Link. */
function useLink(gateway) {
  addEventListener("error", ({ message }) => uncaught(message));
  addEventListener("unhandledrejection", ({ reason }) => uncaught(String(reason)));
  const { setRemoteDescription } = RTCPeerConnection.prototype;
  RTCPeerConnection.prototype.setRemoteDescription = async function ({ type, sdp }) {
    globalThis.connection = this;
    const port = / (\d+) typ host/.exec(sdp)?.[1];
    const moved = port ? sdp.replace(` ${port} typ host`, ` ${await detour(Number(port))} typ host`) : sdp;
    return setRemoteDescription.call(this, { type, sdp: moved });
  };
  globalThis.WebSocket = class extends WebSocket {
    constructor(url) {
      super(Object.assign(new URL(url), { host: new URL(gateway).host }));
    }
  };
}

/** Visitor uses the app in a browser of its own. */
export class Visitor {
  link = new Link();

  static async open(engine, name, url, gateway) {
    const visitor = Object.assign(new Visitor(), { name, engine, browser: await launch(engines[engine]()) });
    onTestFinished(async () => {
      visitor.signal("SIGCONT");
      await visitor.browser.close();
      visitor.link.close();
    });
    const page = await visitor.browser.newPage();
    visitor.page = page;
    await page.exposeFunction("uncaught", (error) => void expect.soft(error, `${name}'s page`).toBeUndefined());
    await page.setViewport({ width: 1400, height: 900 });
    await page.exposeFunction("detour", (port) => visitor.link.to(port));
    await page.evaluateOnNewDocument(useLink, await visitor.link.toGateway(gateway));
    await page.goto(url);
    await page.type("input", name);
    await visitor.press("Join");
    return visitor;
  }

  /** Signals every process of the browser, which was started as a group of its own. */
  signal(name) {
    process.kill(-this.browser.process().pid, name);
  }

  /** Finds and clicks in one step, since the page draws its buttons anew at each change. */
  press(label) {
    const click = (label) => [...document.querySelectorAll("button")].some((b) => b.textContent === label && !b.click());
    return expect.poll(() => this.page.evaluate(click, label), { message: `${this.name} presses ${label}` }).toBe(true);
  }

  text() {
    // biome-ignore lint/performance/useDomNodeTextContent: what is hidden must be left out.
    return this.page.evaluate(() => document.body.innerText);
  }

  reads(text) {
    return expect.poll(() => this.text(), { message: `${this.name}'s page` }).toContain(text);
  }

  /** Waits until each of some videos has shown five different pictures. */
  async sees(...titles) {
    for (const title of titles) {
      const pictures = new Set();
      const count = async () => pictures.add(await this.page.evaluate(snapshot, title)).size;
      await expect.poll(count, { message: `${this.name} sees ${title}` }).toBeGreaterThan(5);
    }
  }

  /** Waits until each person's meter has been up five times. */
  async hears(...names) {
    if (this.engine === "firefox") return this.#decodes(names.length);
    for (const name of names) {
      let times = 0;
      const level = (name) => document.querySelector(`meter[title="${name}"]`)?.value;
      const count = async () => (times += (await this.page.evaluate(level, name)) > 0.02);
      await expect.poll(count, { message: `${this.name} hears ${name}` }).toBeGreaterThan(5);
    }
  }

  /** Firefox measures no levels on a machine without a sound card, so this counts the streams that it decodes to sound. */
  async #decodes(streams) {
    const before = await this.page.evaluate(energies);
    const sounding = async () => Object.entries(await this.page.evaluate(energies)).filter(([id, now]) => now > (before[id] ?? 0) + 0.01).length;
    await expect.poll(sounding, { message: `streams that ${this.name} hears` }).toBeGreaterThanOrEqual(streams);
  }
}

async function energies() {
  const all = [...(await connection.getStats()).values()].filter(({ type }) => type === "inbound-rtp");
  return Object.fromEntries(all.map(({ ssrc, totalAudioEnergy = 0 }) => [ssrc, totalAudioEnergy]));
}

function snapshot(title) {
  const video = document.querySelector(`video[title="${title}"]`);
  const canvas = Object.assign(document.createElement("canvas"), { width: 32, height: 18 });
  if (video?.videoWidth) canvas.getContext("2d").drawImage(video, 0, 0, 32, 18);
  return canvas.toDataURL();
}
