// What two distant browsers see of each other's cameras while both lose packets, each way. SECONDS_EACH is the length of a case.
import { expect, onTestFinished, test } from "vitest";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";
import { Uplink } from "./uplink.js";

const rig = useRig();
const seconds = Number(process.env.SECONDS_EACH ?? 60);

interface Counts {
  freezeCount?: number;
  framesDecoded?: number;
  keyFramesDecoded?: number;
}

/** Share counts the bytes of one direction, and those of parity. That has the timestamp of a frame that has ended, and no marker. */
class Share {
  #all = 0;
  #parity = 0;
  readonly #streams = new Map<number, { type: number; ended: number }>();

  note(datagram: Buffer): void {
    const [first = 0, second = 0] = datagram;
    if (first >> 6 !== 2 || (second >= 192 && second < 224)) return;
    const [timestamp, ssrc] = [datagram.readUInt32BE(4), datagram.readUInt32BE(8)];
    const stream = this.#streams.get(ssrc);
    const repair = first & 0x0f ? ssrc % 2 === 1 : false;
    this.#all += datagram.length;
    if (second >= 0x80) this.#streams.set(ssrc, { type: second & 0x7f, ended: timestamp });
    else if (!repair && second === stream?.type && timestamp === stream.ended)
      this.#parity += datagram.length;
  }

  toString(): string {
    return `${Math.round((100 * this.#parity) / this.#all)}% of ${Math.round(this.#all / 125 / seconds)} kbit/s`;
  }
}

test.each([
  { name: "parity at 220 ms, with 1% lost each way", delayMs: 220, loss: 0.01 },
  { name: "no parity at 80 ms, with 1% lost each way", delayMs: 80, loss: 0.01 },
])("$name", async ({ name, delayMs, loss }) => {
  const uplinks: Uplink[] = [];
  const links: Link[] = [];
  const call = await Promise.all(
    (["chromium", "firefox"] as const).map(async (engine) => {
      const uplink = new Uplink();
      const link = Object.assign(new Link(), { delayMs, onSent: uplink.note.bind(uplink) });
      uplinks.push(uplink);
      links.push(link);
      onTestFinished(() => link.close());
      const url = await Promise.all(rig.cluster.gateways.map((gateway) => link.toGateway(gateway)));
      return Participant.join(rig, engine, `parity${delayMs}`, engine, { link, url });
    }),
  );
  await sleep(6000); // The link does not delay a dial, so only a ping shows the distance.
  await Promise.all(call.map((each) => each.publish({ width: 640, fps: 30, busy: true })));
  await Promise.all(
    call.map((each) => each.page.addStyleTag({ content: "video { width: 640px; height: 360px }" })),
  );
  await sleep(5000);
  for (const link of links) Object.assign(link, { loss, uplinkLoss: loss });
  await sleep(5000);
  const read = () => Promise.all(call.map((each) => each.stats<Counts>("inbound-rtp", "video")));
  const shares = links.map((link, index) => {
    const [up, down] = [new Share(), new Share()];
    link.onSent = (datagram) => {
      uplinks[index]?.note(datagram);
      up.note(datagram);
    };
    link.drops = (datagram) => {
      down.note(datagram);
      return false;
    };
    return { up, down };
  });
  const [began, before] = [Date.now(), await read()];
  await sleep(seconds * 1000);
  const after = await read();
  for (const [index, viewer] of call.entries()) {
    const grown = (key: keyof Counts) =>
      total(after[index] ?? [], (slot) => slot[key] ?? 0) -
      total(before[index] ?? [], (slot) => slot[key] ?? 0);
    const pictures = Object.entries(await viewer.shown(began)).flatMap(([key, all]) =>
      key.endsWith("camera") ? all : [],
    );
    const spoilt = pictures.filter(({ captured }) => captured === undefined).length;
    const waits = pictures.filter(({ at }, i) => at - (pictures[i - 1]?.at ?? at) > 150).length;
    const delays = pictures.map(({ at, captured = at }) => at - captured).sort((a, b) => a - b);
    console.log(
      `${name}, ${viewer.name}: ${grown("freezeCount")} freezes, ${waits} waits of over 150 ms,`,
      `${grown("framesDecoded")} frames, ${grown("keyFramesDecoded")} keyframes, ${spoilt} spoilt,`,
      `${delays[delays.length >> 1]} ms late, parity ${shares[index]?.down} down and ${shares[index]?.up} up`,
    );
    expect.soft(spoilt).toBe(0);
  }
  expect(uplinks.map(({ reused }) => reused)).toEqual([0, 0]);
  await Promise.all(call.map((each) => each.leave()));
});
