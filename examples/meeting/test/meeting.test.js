import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test } from "vitest";
import { Visitor } from "./visitor.js";

/** Starts a program, and returns the function that waits for a match in what it prints. */
function start(program, ...args) {
  const child = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
  onTestFinished(() => child.kill() && once(child, "exit"));
  let printed = "";
  child.stdout.on("data", (text) => (printed += text));
  return async (pattern) => {
    await expect.poll(() => printed).toMatch(pattern);
    return pattern.exec(printed)[1];
  };
}

/** A tab that turns white for half of every two seconds, with a tone on the left alone meanwhile. */
function slides() {
  document.title = "Slides";
  const audio = new AudioContext();
  const [tone, volume] = [new OscillatorNode(audio), new GainNode(audio)];
  tone.connect(volume).connect(new StereoPannerNode(audio, { pan: -1 })).connect(audio.destination);
  tone.start();
  document.body.style.cssText = "font-size: 20vh; color: grey";
  setInterval(() => {
    const on = Date.now() % 2000 < 1000;
    volume.gain.value = on ? 0.5 : 0;
    document.body.style.background = on ? "white" : "black";
    document.body.textContent = Math.floor(Date.now() / 100) % 100;
  }, 20);
}

/** Plays a file in ffmpeg, and returns the times that a filter reports. */
function detect(file, option, filter, pattern) {
  const args = ["-hide_banner", "-nostats", "-xerror", "-copyts", "-i", file, option, filter, "-f", "null", "-"];
  const { status, stderr } = spawnSync("ffmpeg", args, { encoding: "utf8", maxBuffer: 1 << 26 });
  expect(status, stderr.slice(-2000)).toBe(0);
  return [...stderr.matchAll(pattern)].map(([, value]) => Number(value));
}

test("a recorded meeting with a waiting room, a promotion and a shared tab outlasts a kill, a new address and a sleep", async () => {
  const dev = start("build/lantern", "dev");
  const panel = await dev(/Meeting page +(http:\/\/[^/]+)/);
  const gateway = (await dev(/Gateways +ws(\S+)\/v1\/signal/)).replace(/^/, "http");
  const credentials = await dev(/Credentials +(.+)/);
  const logs = await dev(/Logs +(.+)/);
  onTestFinished(({ task }) => {
    if (task.result.state === "fail") console.log(execFileSync("sh", ["-c", "sort w*.log | tail -n 60"], { cwd: logs, encoding: "utf8" }));
  });
  const recordings = mkdtempSync(join(tmpdir(), "lantern-recordings-"));
  onTestFinished(() => rmSync(recordings, { recursive: true }));
  const app = start("node", "server.js", "--gateway", gateway, "--credentials", credentials, "--port", "0", "--recordings", recordings);
  const [guestLink, hostLink] = [await app(/Guests: (\S+)/), await app(/Host: (\S+)/)];
  const show = (...flags) =>
    execFileSync("build/lantern", ["rooms", "show", "town-hall", "--gateway", gateway, "--credentials", credentials, ...flags], { encoding: "utf8" });
  const killWorker = async () => {
    const owner = () => JSON.parse(show("--json")).worker;
    const target = owner();
    await fetch(`${panel}/dev/fault`, { method: "POST", body: JSON.stringify({ do: "kill", target }) });
    await expect.poll(owner).not.toBe(target);
  };
  const step = async (name, action) => {
    const began = Date.now();
    await action();
    console.log(`${name}: ${Date.now() - began} ms`);
  };

  const guests = [await Visitor.open("firefox", "Fay", guestLink, gateway), await Visitor.open("chromium", "Cy", guestLink, gateway)];
  const [fay, cy] = guests;
  const everyGuest = (action) => Promise.all(guests.map(action));
  await everyGuest((guest) => guest.reads("Waiting for the host"));
  const host = await Visitor.open("chromium", "Hana", hostLink, gateway);

  await step("the waiting room, through a kill", async () => {
    await host.reads("Admit Fay");
    await killWorker();
    expect(await fay.text()).not.toContain("Hana");
    for (const guest of guests) await host.press(`Admit ${guest.name}`);
    await everyGuest((guest) => guest.reads(`${guest.name}: audience`));
    expect(await fay.text()).not.toContain("Start camera");
  });

  await step("the promotions", async () => {
    for (const guest of guests) {
      await host.press(`Promote ${guest.name}`);
      await guest.press("Start camera");
      await guest.reads("Mute");
    }
  });

  // The host has no microphone on, so whatever is heard from her is the tab.
  await step("the tab and the recording", async () => {
    await host.press("Record");
    const tab = await host.browser.newPage();
    await tab.goto(guestLink);
    await tab.evaluate(slides);
    await host.page.bringToFront();
    await host.press("Share");
    await everyGuest((guest) => guest.reads("being recorded"));
    // Chromium turns to the tab that is shared, and a page that is out of sight is sent no video.
    await fay.sees("Hana's screen");
    await host.page.bringToFront();
  });

  const flows = () =>
    Promise.all([
      host.sees("Fay's camera", "Cy's camera"),
      host.hears("Fay", "Cy"),
      fay.sees("Hana's screen", "Cy's camera"),
      fay.hears("Hana", "Cy"),
      cy.sees("Hana's screen", "Fay's camera"),
      cy.hears("Hana", "Fay"),
    ]);
  await step("everybody sees and hears", flows);
  await sleep(5000);
  console.log(show());
  expect(show().match(/ (host|prflx|srflx)\/udp /g), "the browsers' paths").toHaveLength(3);

  await step("a worker's kill", () => killWorker().then(flows));

  await step("a change of address", async () => {
    for (const guest of guests) guest.link.changeAddress();
    await sleep(500);
    await flows();
  });

  for (const guest of guests) guest.signal("SIGSTOP");
  const waking = sleep(60_000);
  await step("the host is told that they are away", () => everyGuest(({ name }) => host.reads(`${name}: on stage, away`)));
  await waking;
  expect(await host.text()).not.toMatch(/Fay|Cy/);
  await step("back from the sleep, still on stage and with no second wait", async () => {
    for (const guest of guests) guest.signal("SIGCONT");
    await everyGuest(({ name }) => host.reads(`${name}: on stage`));
    await flows();
  });
  expect(await host.text()).not.toContain("recorder");

  await host.press("End");
  const folder = await app(/Recorded (.+)/);
  const files = readdirSync(folder).map((name) => join(folder, name));
  const of = (source) => files.filter((file) => file.endsWith(`-${source}.mkv`));
  // Each guest has one file from before the sleep, and one from after.
  expect([of("camera"), of("microphone"), of("screen"), of("screen_audio")].map(({ length }) => length)).toEqual([4, 4, 1, 1]);
  for (const file of of("camera")) expect(detect(file, "-vf", "showinfo", /pts_time:([\d.]+)/g).length).toBeGreaterThan(5);
  for (const file of of("microphone")) expect(detect(file, "-af", "volumedetect", /max_volume: (\S+)/g)[0]).toBeGreaterThan(-40);

  const [[screen], [sound]] = [of("screen"), of("screen_audio")];
  const [left, right] = detect(sound, "-af", "astats", /RMS level dB: (-?[\d.]+)/g);
  expect(left - right, "the left channel over the right, in dB").toBeGreaterThan(20);
  const flashes = detect(screen, "-vf", "blackdetect=d=0.3:pic_th=0.8", /black_end:([\d.]+)/g);
  const tones = detect(sound, "-af", "silencedetect=d=0.5:n=0.05", /silence_end: ([\d.]+)/g);
  // Chromium captures a tab at intervals of up to 400 ms, so a flash happened somewhere between two frames.
  const frames = detect(screen, "-vf", "showinfo", /pts_time:([\d.]+)/g);
  const offset = (flash) => {
    const before = Math.max(flash - 0.4, frames.findLast((frame) => frame < flash - 0.001));
    return Math.min(...tones.map((tone) => Math.max(before - tone, tone - flash, 0)));
  };
  const offsets = flashes.map(offset).sort((a, b) => a - b);
  console.log(`picture against sound in ${offsets.length} flashes, ms:`, offsets.map((offset) => Math.round(offset * 1000)).join(" "));
  expect(flashes.length).toBeGreaterThan(30);
  expect(offsets[Math.floor(offsets.length * 0.9)]).toBeLessThan(0.125);
});
