// A tile must never show anybody but the person whose track it was given.
import { beforeAll, describe, expect, onTestFinished, test, vi } from "vitest";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

/** Turns a gallery of one tile, and counts the pages on which the last person was seen in the new tile. */
async function turnPages(turns: number): Promise<number> {
  const pen = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
  const whoIsIn = (video: HTMLVideoElement) => {
    if (!pen || video.readyState < video.HAVE_CURRENT_DATA) return undefined;
    pen.clearRect(0, 0, 1, 1);
    pen.drawImage(video, 0, video.videoHeight - 2, 2, 2, 0, 0, 1, 1);
    const [red = 0, , blue = 0] = pen.getImageData(0, 0, 1, 1).data;
    return red > blue + 100 ? "red" : blue > red + 100 ? "blue" : undefined;
  };
  for (const video of Object.values(probe.videos)) video.remove();
  const cameras = [...probe.room.tracks.values()];
  let wrong = 0;
  for (let page = 0; page < turns; page++) {
    const track = cameras[page % cameras.length];
    if (!track) throw new Error("nobody has a camera");
    const name = probe.room.participants.get(track.participant)?.name;
    const video = document.body.appendChild(document.createElement("video"));
    const detach = probe.room.attach(track, video);
    const seen: string[] = [];
    while (seen.filter((who) => who === name).length < 25) {
      await new Promise((resolve) => setTimeout(resolve, 4));
      seen.push(whoIsIn(video) ?? "");
    }
    wrong += Number(seen.some((who) => who && who !== name));
    detach();
    video.remove();
  }
  return wrong;
}

test.each(["chromium", "firefox"] as const)(
  "%s pages a gallery on a link that delivers in bursts, and never shows the wrong person",
  async (engine) => {
    const link = Object.assign(new Link(), { burstMs: 120 });
    onTestFinished(() => link.close());
    const people = await Promise.all(
      ["red", "blue"].map(async (background) => {
        const person = await Participant.join(rig, "chromium", engine, background, { videoSlots: 0 });
        await person.page.evaluate((camera) => probe.film(camera), { width: 320, fps: 30, background });
        return person;
      }),
    );
    const viewer = await Participant.join(rig, engine, engine, "viewer", { link, videoSlots: 1 });
    await viewer.sees(Object.keys(await viewer.page.evaluate(() => probe.videos))[0] ?? "");
    expect(await viewer.page.evaluate(turnPages, Number(process.env.TURNS ?? 8))).toBe(0);
    await Promise.all([viewer, ...people].map((each) => each.leave()));
  },
);

const colourAt = (viewer: Participant) =>
  viewer.page.evaluate(() => {
    const [pen, video] = [new OffscreenCanvas(1, 1).getContext("2d"), probe.videos["ada screen"]];
    if (video) pen?.drawImage(video, 0, 0, 1, 1);
    const [red = 0, green = 0, blue = 0] = pen?.getImageData(0, 0, 1, 1).data ?? [];
    return red > 200 ? "red" : blue > 200 ? "blue" : green > 200 ? "lime" : "black";
  });

const slideTest = "a %s slide that changes while it is muted is shown after the unmute, and not before";
test.each(["2d", "webgl"])(slideTest, async (kind) => {
  const [ada, bob] = await Promise.all([
    Participant.join(rig, "chromium", kind, "ada"),
    Participant.join(rig, "chromium", kind, "bob"),
  ]);
  onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
  const slides = await ada.page.evaluateHandle(async (kind) => {
    // WebGL clears a drawing once the page has shown it.
    const pen = document.body.appendChild(document.createElement("canvas")).getContext(kind);
    const draw = (fillStyle: string) => {
      if (pen instanceof CanvasRenderingContext2D) Object.assign(pen, { fillStyle }).fillRect(0, 0, 300, 150);
      if (!(pen instanceof WebGLRenderingContext)) return;
      pen.clearColor(
        Number(fillStyle === "red"),
        Number(fillStyle === "lime"),
        Number(fillStyle === "blue"),
        1,
      );
      pen.clear(pen.COLOR_BUFFER_BIT);
    };
    const { canvas } = pen as CanvasRenderingContext2D;
    draw("red");
    const [track] = canvas.captureStream(2).getTracks() as [MediaStreamTrack];
    return { canvas, draw, publication: await probe.room.publish(track, { source: "screen" }) };
  }, kind);
  const colour = () => colourAt(bob);
  await expect.poll(colour).toBe("red");
  await slides.evaluate(async ({ publication, draw }) => {
    await new Promise((resolve) => setTimeout(resolve, 1000));
    publication.setMuted(true);
    // At this frame rate the browser captures the first of these, and never the second.
    draw("lime");
    await new Promise((resolve) => setTimeout(resolve, 50));
    draw("blue");
  });
  await sleep(1200);
  expect(await colour()).not.toBe("blue");
  await slides.evaluate(({ publication }) => publication.setMuted(false));
  const seen = new Set<string>();
  await expect.poll(async () => seen.add(await colour()), { timeout: 10_000 }).toContain("blue");
  // A new size clears it, and makes no frame.
  await slides.evaluate(async ({ publication, canvas, draw }) => {
    publication.setMuted(true);
    draw("lime");
    await new Promise((resolve) => setTimeout(resolve, 200));
    canvas.width += 2;
    publication.setMuted(false);
  });
  for (const until = Date.now() + 1500; Date.now() < until; await sleep(20)) seen.add(await colour());
  expect(seen).not.toContain("lime");
});

describe("a still WebGL slide that was drawn before it was published muted", () => {
  let shown = "";
  beforeAll(async () => {
    const [ada, bob] = await Promise.all([
      Participant.join(rig, "chromium", "still", "ada"),
      Participant.join(rig, "chromium", "still", "bob"),
    ]);
    const slides = await ada.page.evaluateHandle(async () => {
      const canvas = document.body.appendChild(document.createElement("canvas"));
      const pen = canvas.getContext("webgl") as WebGLRenderingContext;
      const [track] = canvas.captureStream().getTracks() as [MediaStreamTrack];
      const draw = async () => {
        pen.clearColor(1, 0, 0, 1);
        pen.clear(pen.COLOR_BUFFER_BIT);
        await new Promise((resolve) => setTimeout(resolve, 400));
      };
      await draw();
      track.enabled = false;
      const publication = await probe.room.publish(track, { source: "screen" });
      await new Promise((resolve) => setTimeout(resolve, 500));
      await publication.setMuted(false);
      return { draw };
    });
    await sleep(2500);
    shown = await colourAt(bob);
    await slides.evaluate(({ draw }) => draw());
    await vi.waitUntil(async () => (await colourAt(bob)) === "red", 20_000);
    await Promise.all([ada.leave(), bob.leave()]);
  });

  test("is shown at the unmute", () => expect(shown).toBe("red"));
});

test("a canvas that is captured only on request sends no draft after an unmute", async () => {
  const [ada, bob] = await Promise.all([
    Participant.join(rig, "chromium", "drafts", "ada"),
    Participant.join(rig, "chromium", "drafts", "bob"),
  ]);
  onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
  await ada.page.evaluate(async () => {
    const pen = document.createElement("canvas").getContext("2d") as CanvasRenderingContext2D;
    const draw = (fillStyle: string) => {
      Object.assign(pen, { fillStyle }).fillRect(0, 0, 300, 150);
      return new Promise((resolve) => setTimeout(resolve, 300));
    };
    const [track] = pen.canvas.captureStream(0).getTracks() as [CanvasCaptureMediaStreamTrack];
    const publication = await probe.room.publish(track, { source: "screen" });
    await draw("red");
    await publication.setMuted(true);
    track.requestFrame();
    await draw("blue");
    await draw("lime");
    await publication.setMuted(false);
  });
  await expect.poll(() => colourAt(bob)).toMatch(/blue|lime/);
  await sleep(1200);
  expect(await colourAt(bob)).toBe("blue");
});
