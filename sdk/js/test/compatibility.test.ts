// Browsers that differ from the two which the other tests use.
import { existsSync } from "node:fs";
import { expect, onTestFinished, test } from "vitest";
import { type Engine, oldFirefox } from "./browsers.js";
import { expectIfQuiet } from "./limits.js";
import { type JoinOptions, Participant, sleep, smallCamera } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

async function join(engine: Engine, room: string, name: string, options?: JoinOptions): Promise<Participant> {
  const participant = await Participant.join(rig, engine, room, name, options);
  onTestFinished(() => participant.leave());
  return participant;
}

test.skipIf(!existsSync(oldFirefox))("Firefox 140 keeps its video while somebody speaks", async () => {
  const [ada, bob] = await Promise.all([join("chromium", "old", "ada"), join("old firefox", "old", "bob")]);
  await Promise.all([ada.publish(), bob.publish()]);
  await Promise.all([bob.sees("ada camera"), ada.sees("bob camera"), ada.hears(1)]);
  await sleep(6000);
  await bob.sees("ada camera");
  await expect.poll(() => ada.page.evaluate(() => probe.room.quality(probe.person("bob")))).toBe("good");
  await rig.cluster.dev.fault("kill", await bob.worker());
  await Promise.all([bob.sees("ada camera"), ada.sees("bob camera")]);
  expect(await bob.events(/^(error|paused|closed)/)).toEqual([]);
  expect(await bob.connections()).toEqual([1, 1]);
});

/**
 * Has the gate's worker see video frames as in Safari before 26, with no contributing sources. It also watches
 * what the gate lets through, by the sources that it hides, and notes each epoch that follows another.
 */
function imitateOldSafari(): void {
  const preamble = `{
    const { getMetadata } = RTCEncodedVideoFrame.prototype;
    RTCEncodedVideoFrame.prototype.getMetadata = function () {
      const { contributingSources, ...rest } = getMetadata.call(this);
      return rest;
    };
    const [{ write }, channel] = [WritableStreamDefaultWriter.prototype, new BroadcastChannel("epochs")];
    let last;
    WritableStreamDefaultWriter.prototype.write = function (frame) {
      const epoch = frame instanceof RTCEncodedVideoFrame ? getMetadata.call(frame).contributingSources[0] : last;
      if (epoch !== last) channel.postMessage(last = epoch);
      return write.call(this, frame);
    };
  }`;
  new BroadcastChannel("epochs").onmessage = ({ data }) => probe.events.push(`epoch ${data}`);
  globalThis.Blob = class extends Blob {
    constructor(parts: BlobPart[], options: BlobPropertyBag) {
      super([preamble, ...parts], options);
    }
  } as typeof Blob;
}

test.each(["vp8", "h264"] as const)(
  "a browser that hides a video frame's sources shows %s, and never an older epoch",
  async (codec) => {
    const [ada, bob] = await Promise.all([
      join("chromium", codec, "ada"),
      join("chromium", codec, "bob", { prepare: imitateOldSafari }),
    ]);
    await ada.publish({ ...smallCamera, codec });
    await Promise.all([bob.sees("ada camera"), bob.hears(1)]);
    for (const fault of ["drain", "pause"] as const) {
      const before = await bob.worker();
      await rig.cluster.dev.fault(fault, before, fault === "pause" ? 2000 : 0);
      await expect.poll(() => bob.worker()).not.toBe(before);
      await bob.sees("ada camera");
    }
    await rig.cluster.whole();
    await bob.sees("ada camera");
    const epochs = (await bob.events(/^epoch/)).map((event) => Number(event.split(" ")[1]));
    expect(epochs.length).toBeGreaterThanOrEqual(3);
    expectIfQuiet(epochs, "no other move").toHaveLength(3); // A worker that stutters is drained.
    expect(epochs).toEqual([...epochs].sort((a, b) => a - b));
    expect(await bob.events(/^(error|closed)/)).toEqual([]);
    // The second connection is the one that asks for trailers.
    expect(await bob.connections()).toEqual([2, 2]);
  },
);

test("a browser that refuses an edited offer has a call", async () => {
  const [ada, bob] = await Promise.all([
    join("chromium", "strict", "ada"),
    join("strict chromium", "strict", "bob"),
  ]);
  await Promise.all([ada.publish(), bob.publish()]);
  await Promise.all([bob.sees("ada camera"), ada.sees("bob camera"), bob.hears(1)]);
  expect(await bob.page.evaluate(() => probe.connections[0]?.localDescription?.sdp)).not.toContain(
    "stereo=1",
  );
  expect(await bob.events(/^error/)).toEqual([]);
});

test("what the system pauses is played again, or the application is asked for a click", async () => {
  const [ada, bob] = await Promise.all([
    join("chromium", "paused", "ada"),
    join("chromium", "paused", "bob"),
  ]);
  await ada.publish();
  await Promise.all([bob.sees("ada camera"), bob.hears(1)]);
  const elements = await bob.page.evaluateHandle(() => [...probe.speakers, ...Object.values(probe.videos)]);
  const stillPaused = () => elements.evaluate((all) => all.filter(({ paused }) => paused).length);
  const interrupt = () =>
    elements.evaluate((all) => {
      for (const element of all) HTMLMediaElement.prototype.pause.call(element);
    });
  await interrupt();
  await expect.poll(stillPaused).toBe(0);

  // While the interruption lasts, the browser refuses to play.
  const endInterruption = await bob.page.evaluateHandle(() => {
    const { play } = HTMLMediaElement.prototype;
    HTMLMediaElement.prototype.play = () => Promise.reject(new DOMException("", "NotAllowedError"));
    probe.room.on("audioBlocked", () => probe.events.push("audioBlocked"));
    return () => Object.assign(HTMLMediaElement.prototype, { play });
  });
  await interrupt();
  await sleep(2500);
  expect(await bob.events(/^audioBlocked/)).toHaveLength(1);
  await endInterruption.evaluate((end) => void end());
  await expect.poll(stillPaused).toBe(0);
  await bob.sees("ada camera");
});
