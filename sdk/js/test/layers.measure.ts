// What one viewer's changes of layer cost another viewer. FILMS names a folder in which films.sh has run.
import { readFileSync } from "node:fs";
import { describe, onTestFinished, test } from "vitest";
import { reaches } from "./fall.js";
import { publishFilm, resizeTile } from "./film.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

describe.runIf(process.env.FILMS).each(["chromium", "firefox"] as const)("%s", (engine) => {
  test.each([
    { name: "between two lower layers", kept: 960, widths: [480, 240], everyMs: 1700, changes: 10 },
    { name: "to a layer that was stopped", kept: 480, widths: [960, 240], everyMs: 7000, changes: 4 },
  ])("another viewer changes $name", async ({ name, kept, widths, everyMs, changes }) => {
    const [room, link, arrivals] = [`${engine} ${name}`, new Link(), [] as number[]];
    onTestFinished(() => link.close());
    link.drops = (datagram) => {
      const endsFrame = (datagram[0] ?? 0) >> 6 === 2 && (datagram[1] ?? 0) >= 224;
      return endsFrame && !arrivals.push(performance.now());
    };
    const ada = await Participant.join(rig, engine, room, "ada");
    const bob = await Participant.join(rig, "chromium", room, "bob", { link });
    const cy = await Participant.join(rig, "chromium", room, "cy");
    await resizeTile(bob, kept);
    for (const { page } of [bob, cy])
      await page.evaluate("HTMLVideoElement.prototype.requestVideoFrameCallback = () => 0");
    await ada.page.evaluate(publishFilm, readFileSync(`${process.env.FILMS}/sharp.ivf`, "base64"), 960);
    await reaches(bob, kept);
    await sleep(8000);

    const counts = async () => {
      const sent = await ada.stats<Required<RTCOutboundRtpStreamStats>>("outbound-rtp", "video");
      const [seen] = await bob.inbound("video");
      return {
        keyframes: seen?.keyFramesDecoded ?? 0,
        freezes: seen?.freezeCount ?? 0,
        frames: seen?.framesDecoded ?? 0,
        qpSum: seen?.qpSum ?? 0,
        kilobytes: (seen?.bytesReceived ?? 0) / 1000,
        encodeMs: 1000 * Math.max(...sent.map(({ totalEncodeTime }) => totalEncodeTime)),
      };
    };
    const [before, gaps] = [await counts(), [] as number[]];
    for (let change = 0; change < changes; change++) {
      arrivals.splice(0, arrivals.length - 1);
      await resizeTile(cy, widths[change % 2] ?? 0);
      await sleep(everyMs);
      gaps.push(Math.round(Math.max(...arrivals.slice(1).map((at, index) => at - (arrivals[index] ?? at)))));
    }
    const added = Object.entries(await counts()).map(
      ([key, count]) => `${key} ${Math.round(count - before[key as keyof typeof before])}`,
    );
    console.log(`| ${engine} | ${name} | longest gaps ${gaps} | ${added.join(" | ")} |`);
    await Promise.all([ada.leave(), bob.leave(), cy.leave()]);
  });
});
