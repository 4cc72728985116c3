// What end-to-end encryption and the ways of older browsers cost a viewer, in a small and a large room.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { expect, onTestFinished, test } from "vitest";
import { withoutFrameAccess, withoutScriptTransforms } from "./imitations.js";
import { Link } from "./link.js";
import { Participant, sleep, total } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();
const rounds = Number(process.env.TRIALS ?? 3);
const watchMs = 4000;

/** The processor time of a process and all below it. */
function cpuMs(pid: number): number {
  const pairs = execFileSync("ps", ["-eo", "pid=,ppid="], { encoding: "utf8" }).trim().split("\n");
  const all = pairs.map((line) => line.trim().split(/ +/).map(Number));
  const of = (id = 0): number => {
    const ticks = readFileSync(`/proc/${id}/stat`, "utf8").split(") ")[1]?.split(" ").slice(11, 15) ?? [];
    return (
      10 * total(ticks, Number) +
      total(
        all.filter(([, parent]) => parent === id),
        ([child]) => of(child),
      )
    );
  };
  return of(pid);
}

const ways = {
  plain: {},
  encrypted: { keys: [1] },
  "as Chrome 127": { prepare: withoutScriptTransforms },
  "with no gate": { prepare: withoutFrameAccess },
};

test.each([{ keys: undefined }, { keys: [1] }])("sound under loss, with the keys $keys", async ({ keys }) => {
  const [up, down] = [new Link(), new Link()];
  onTestFinished(() => void [up, down].map((link) => link.close()));
  const ada = await Participant.join(rig, "chromium", `loss ${keys}`, "ada", { keys, link: up });
  const bob = await Participant.join(rig, "chromium", `loss ${keys}`, "bob", { keys, link: down });
  await ada.page.evaluate(() => probe.speak());
  let packets = 0;
  [up.uplinkLoss, down.drops] = [0.05, () => ++packets % 20 === 0];
  await sleep(3000);
  const before = await bob.sound();
  await sleep(15_000);
  const after = await bob.sound();
  console.log(
    `| ${after.lost - before.lost} packets lost | ${Math.round(after.concealedMs - before.concealedMs)} ms concealed |`,
  );
  await Promise.all([ada.leave(), bob.leave()]);
});

test.each(["chromium", "firefox"] as const)("a wrong key and a new key in %s", async (engine) => {
  const ada = await Participant.join(rig, "chromium", engine, "ada", { keys: [1] });
  const bob = await Participant.join(rig, engine, engine, "bob", { keys: [2] });
  await ada.publish({ width: 640, fps: 30 });
  const keyframes = async () =>
    total(
      await ada.stats<RTCOutboundRtpStreamStats>("outbound-rtp", "video"),
      (s) => s.keyFramesEncoded ?? 0,
    );
  const setKeys = ({ page }: Participant, key: number) =>
    page.evaluate((fill) => probe.room.setEncryptionKeys(probe.keys([fill])), key);
  const waits = [];
  await sleep(3000);
  const before = await keyframes();
  await sleep(10_000);
  const extra = (await keyframes()) - before;
  for (let key = 1; key <= 6; key++) {
    const at = Date.now();
    await setKeys(bob, key);
    await bob.sees("ada camera");
    waits.push(((await bob.shown(at))["ada camera"]?.[0]?.at ?? 0) - at);
    await setKeys(ada, key + 1);
    await sleep(1500);
  }
  console.log(
    `| ${engine} | ${extra} keyframes in 10 s of a wrong key | a picture ${waits.join(", ")} ms after the right one |`,
  );
  await Promise.all([ada.leave(), bob.leave()]);
});

// Each Go participant sends 17 tiny frames a second, so decoding hides little of the cost. Three of them talk.
test.each([2, 49])("a viewer of %d cameras", { timeout: 900_000 }, async (cameras) => {
  for (let n = 0; n < cameras; n++) {
    // A guest's first report shows that it has joined. All at once, they would overload a small machine.
    for (const keys of [[], [1]])
      await (await rig.cluster.guest(`${keys.length > 0} ${cameras}`, `go ${n}`, keys, n > 2))();
  }
  await sleep(2000);
  for (const engine of ["chromium", "firefox"] as const) {
    const rows = Object.entries(ways)
      .filter(([way]) => engine === "chromium" || !way.includes("Chrome"))
      .map(([way, options]) => ({ way, options, ready: [] as number[], cores: [] as string[] }));
    for (const { options, ready, cores } of Array.from({ length: rounds }, () => rows).flat()) {
      const room = `${"keys" in options} ${cameras}`;
      const viewer = await Participant.join(rig, engine, room, engine, { ...options, videoSlots: cameras });
      const joined = Date.now();
      // The probe would read every frame back, which costs more than all the rest.
      await viewer.page.evaluate(() => {
        HTMLVideoElement.prototype.requestVideoFrameCallback = () => 0;
      });
      await viewer.page.addStyleTag({ content: "video { width: 128px; height: 72px }" });
      await expect.poll(async () => (await viewer.inbound("video")).length).toBe(cameras);
      ready.push(Date.now() - joined);
      await sleep(1000);
      const browser = viewer.page.browser().process()?.pid ?? 0;
      const before = cpuMs(browser);
      await sleep(watchMs);
      cores.push(((cpuMs(browser) - before) / watchMs).toFixed(2));
      await viewer.leave();
    }
    for (const { way, ready, cores } of rows)
      console.log(`| ${cameras} | ${engine} | ${way} | ${ready.join(", ")} ms | ${cores.join(", ")} cores |`);
  }
});
