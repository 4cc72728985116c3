// A microphone in a quiet room: what it sends, what a listener is sent, and that its next word is heard.
import { expect, onTestFinished, test } from "vitest";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

/** Publishes a hiss at -65 dBov, and has `window.talk` add a buzz. */
async function openMicrophone() {
  const context = new AudioContext();
  const buffer = context.createBuffer(1, 5 * context.sampleRate, context.sampleRate);
  buffer.copyToChannel(
    Float32Array.from({ length: buffer.length }, () => (Math.random() - 0.5) / 500),
    0,
  );
  const [hiss, buzz] = [
    new AudioBufferSourceNode(context, { buffer, loop: true }),
    new OscillatorNode(context, { type: "sawtooth", frequency: 140 }),
  ];
  const [volume, output] = [new GainNode(context, { gain: 0 }), context.createMediaStreamDestination()];
  hiss.connect(output);
  buzz.connect(volume).connect(output);
  hiss.start();
  buzz.start();
  Object.assign(window, { talk: (talks: boolean) => (volume.gain.value = talks ? 0.3 : 0) });
  for (const track of output.stream.getTracks()) await probe.room.publish(track);
}

/** Firefox's fake microphone hums, unless it is switched off. */
async function hummingMicrophone() {
  const audio = { echoCancellation: false, noiseSuppression: false, autoGainControl: false };
  for (const track of (await navigator.mediaDevices.getUserMedia({ audio })).getTracks()) {
    await probe.room.publish(track);
    Object.assign(window, { talk: (talks: boolean) => (track.enabled = talks) });
  }
}

test.each(["chromium", "firefox"] as const)(
  "%s sends next to nothing in a silence, and is heard at once after a kill",
  async (engine) => {
    const [ada, bob] = await Promise.all([
      Participant.join(rig, engine, engine, "ada", { videoSlots: 0 }),
      Participant.join(rig, "chromium", engine, "bob", { videoSlots: 0 }),
    ]);
    onTestFinished(async () => void (await Promise.all([ada.leave(), bob.leave()])));
    const talk = (talks: boolean) => ada.page.evaluate((talks) => Reflect.get(window, "talk")(talks), talks);
    const count = async (who: Participant, type: RTCStatsType, key: string) =>
      total(await who.stats<Record<string, number>>(type, "audio"), (each) => each[key] ?? 0);
    const packets = async (during: () => Promise<unknown>) => {
      const read = () =>
        Promise.all([
          count(ada, "outbound-rtp", "packetsSent"),
          count(bob, "inbound-rtp", "packetsReceived"),
        ]);
      const before = await read();
      await during();
      const after = await read();
      return { sent: after[0] - before[0], received: after[1] - before[1] };
    };

    await ada.page.evaluate(engine === "firefox" ? hummingMicrophone : openMicrophone);
    await talk(true);
    await bob.hears(1);
    await sleep(1000);
    await talk(false);
    await sleep(6000);
    const silent = await packets(() => sleep(2000));
    console.log(engine, "in 2 s of silence:", silent);
    expect(silent.sent).toBeLessThan(30);
    expect(silent.received).toBe(0);

    await rig.cluster.dev.fault("kill", await ada.worker());
    for (const each of [ada, bob]) await expect.poll(() => each.events(/^handoff/)).toHaveLength(1);
    await talk(true);
    await bob.hears(1);
    await talk(false);
    await sleep(6000);
    // All of a word is sent on, and so is the pause after it.
    const word = await packets(() =>
      talk(true)
        .then(() => sleep(500).then(() => talk(false)))
        .then(() => sleep(1000)),
    );
    console.log(engine, "in a word:", word);
    expect(word.sent).toBeGreaterThan(20);
    expect(word.received).toBeGreaterThanOrEqual(word.sent - 3);
    expect(await count(bob, "inbound-rtp", "packetsLost")).toBe(0);
  },
);
