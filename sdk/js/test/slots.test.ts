// Which tracks get the video slots, and at which layer.
import { expect, onTestFinished, test } from "vitest";
import { type JoinOptions, Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

async function join(room: string, name: string, options?: JoinOptions): Promise<Participant> {
  const participant = await Participant.join(rig, "chromium", room, name, options);
  onTestFinished(() => participant.leave());
  return participant;
}

test("the one slot goes to what is live, a screen first, and the rest is reported", async () => {
  const [ada, bob, cy] = await Promise.all([
    join("one", "ada"),
    join("one", "bob"),
    join("one", "cy", { videoSlots: 1 }),
  ]);
  const film = (who: Participant, source: "camera" | "screen") =>
    who.page.evaluate((source) => probe.film({ width: 320, fps: 15, source }), source);
  const mute = (who: Participant, source: string, muted: boolean) =>
    who.page.evaluate((source, muted) => probe.publications.get(source)?.setMuted(muted), source, muted);
  const leftOut = () =>
    cy.page.evaluate(() =>
      [...probe.room.tracks.values()]
        .filter(({ id }) => probe.room.paused.has(id))
        .map(
          (track) =>
            `${probe.room.participants.get(track.participant)?.name} ${track.source}: ${probe.room.pauseReason(track)}`,
        ),
    );
  await film(ada, "camera");
  await cy.sees("ada camera");
  await mute(ada, "camera", true);
  await film(bob, "camera");
  await cy.sees("bob camera");
  expect(await cy.events(/^paused/)).toEqual([]);

  await mute(ada, "camera", false);
  await expect.poll(leftOut).toEqual(["ada camera: slots"]);
  await film(ada, "screen");
  await cy.sees("ada screen");
  expect(await leftOut()).toEqual(["ada camera: slots", "bob camera: slots"]);

  await cy.page.evaluate(() => probe.videos["ada camera"]?.setAttribute("style", "visibility: hidden"));
  await mute(ada, "screen", true);
  await cy.sees("bob camera");
  await mute(ada, "camera", true);
  await expect.poll(async () => (await cy.events(/^paused/)).at(-1)).toBe("paused 0");
});

test("the layer follows the picture as it is drawn, and not its element's box", async () => {
  const [ada, bob] = await Promise.all([join("drawn", "ada"), join("drawn", "bob")]);
  await ada.page.evaluate(() => probe.film({ width: 960, fps: 10 }));
  await bob.sees("ada camera");
  for (const [css, width] of [
    ["width: 240px; height: 540px; object-fit: cover", 960],
    ["width: 240px; height: 540px; object-fit: contain", 240],
    ["width: 240px; height: 540px; transform: scale(2)", 480],
    ["width: 640px; height: 360px; rotate: 90deg", 960],
  ] as const) {
    await bob.page.evaluate((css) => probe.videos["ada camera"]?.setAttribute("style", css), css);
    await expect
      .poll(() => bob.page.evaluate(() => probe.videos["ada camera"]?.videoWidth), { message: css })
      .toBe(width);
  }
});

test("a picture-in-picture window sets the layer, also of a track that is attached to it later", async () => {
  const [ada, bob] = await Promise.all([join("floating", "ada"), join("floating", "bob")]);
  await ada.page.evaluate(() => probe.film({ width: 960, fps: 10 }));
  await bob.sees("ada camera");
  const video = await bob.page.evaluateHandle(() => probe.videos["ada camera"] as HTMLVideoElement);
  const width = () => video.evaluate(({ videoWidth }) => videoWidth);
  await video.evaluate((element) => element.setAttribute("style", "width: 960px; height: 540px"));
  await expect.poll(width).toBe(960);
  // The browser chooses the window's size, which is far below the element's.
  await video.evaluate((element) => element.requestPictureInPicture());
  await expect.poll(width).toBe(240);
  await video.evaluate((element) => {
    for (const track of probe.room.tracks.values()) probe.room.attach(track, element);
  });
  await sleep(3000);
  await expect.poll(width).toBe(240);
  await bob.page.evaluate(() => document.exitPictureInPicture());
  await expect.poll(width).toBe(960);
});

test("a screen that the page hides until its first frame takes a camera's slot", async () => {
  const [ada, bob] = await Promise.all([join("fade", "ada"), join("fade", "bob", { videoSlots: 1 })]);
  await ada.page.evaluate(() => probe.film({ width: 320, fps: 15 }));
  await bob.sees("ada camera");
  await bob.page.evaluate(() =>
    probe.room.on("published", () => {
      const video = probe.videos["ada screen"] as HTMLVideoElement;
      video.style.opacity = "0";
      video.onloadeddata = () => video.removeAttribute("style");
    }),
  );
  await ada.page.evaluate(() => probe.film({ width: 320, fps: 15, source: "screen" }));
  await bob.sees("ada screen");
  // Once it has been shown, hiding it gives the slot back.
  await bob.page.evaluate(() => probe.videos["ada screen"]?.setAttribute("style", "opacity: 0"));
  await bob.sees("ada camera");
});

test("a page that hides its paused tracks does not flicker", async () => {
  const [ada, bob] = await Promise.all([join("hides", "ada"), join("hides", "bob", { videoSlots: 1 })]);
  await ada.page.evaluate(() => probe.film({ width: 320, fps: 15 }));
  await bob.sees("ada camera");
  await bob.page.evaluate(() => {
    probe.room.on("paused", ({ size }) =>
      probe.videos["ada camera"]?.style.setProperty("display", size ? "none" : ""),
    );
  });
  await ada.page.evaluate(() => probe.film({ width: 320, fps: 15, source: "screen" }));
  await bob.sees("ada screen");
  expect(await bob.events(/^paused/)).toEqual(["paused 1"]);
  await ada.page.evaluate(() => probe.publications.get("screen")?.unpublish());
  await bob.sees("ada camera");
});
