// Which tracks get the video slots, and at which layer.
import { expect, onTestFinished, test } from "vitest";
import { type JoinOptions, Participant } from "./participant.js";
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
  ] as const) {
    await bob.page.evaluate((css) => probe.videos["ada camera"]?.setAttribute("style", css), css);
    await expect
      .poll(() => bob.page.evaluate(() => probe.videos["ada camera"]?.videoWidth), { message: css })
      .toBe(width);
  }
});
