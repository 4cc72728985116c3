import { spawnSync } from "node:child_process";
import { readdirSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { expect, test } from "vitest";
import { startApp } from "./app.js";
import { Visitor } from "./visitor.js";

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
    // Chromium locks on to the area that keeps changing. If that shrinks, as from two digits to one, it captures nothing for up to a second.
    document.body.textContent = String(Math.floor(Date.now() / 100) % 100).padStart(2, "0");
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
  const { panel, gateway, guestLink, hostLink, show, lantern } = await startApp();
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
  const recording = () => JSON.parse(lantern("recordings", "list", "--json")).recordings[0];
  await expect.poll(recording).toMatchObject({ state: "finished", holes: [] });
  const folder = (await recording()).location;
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
  // When it is that slow, each frame shows the page as it was drawn just after the frame before.
  const frames = detect(screen, "-vf", "showinfo", /pts_time:([\d.]+)/g);
  const offset = (flash) => {
    const [earlier, last] = [0, 0, ...frames.filter((frame) => frame < flash - 0.001)].slice(-2);
    const before = last - earlier > 0.2 ? Math.max(flash - 0.8, earlier) : Math.max(flash - 0.4, last);
    return Math.min(...tones.map((tone) => Math.max(before - tone, tone - flash, 0)));
  };
  const offsets = flashes.map(offset).sort((a, b) => a - b);
  console.log(`picture against sound in ${offsets.length} flashes, ms:`, offsets.map((offset) => Math.round(offset * 1000)).join(" "));
  // Both are due at every even second of the clock, so these tell which of the two is off, and which way.
  const started = Date.parse((await recording()).started);
  const lateness = (times) => times.map((at) => Math.round(((started + 1000 * at + 1000) % 2000) - 1000)).join(" ");
  console.log(`flashes against the clock, ms: ${lateness(flashes)}\ntones against the clock, ms: ${lateness(tones)}`);
  expect(flashes.length).toBeGreaterThan(30);
  expect(offsets[Math.floor(offsets.length * 0.9)]).toBeLessThan(0.125);
});
