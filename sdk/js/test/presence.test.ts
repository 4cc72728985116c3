// What a room says of a person must be true.
import { expect, onTestFinished, test } from "vitest";
import type { Engine } from "./browsers.js";
import { Link } from "./link.js";
import { type JoinOptions, Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

async function join(room: string, name: string, options?: JoinOptions, engine: Engine = "chromium") {
  const participant = await Participant.join(rig, engine, room, name, options);
  onTestFinished(() => participant.page.browserContext().close());
  return participant;
}

function openLink(): Link {
  const link = new Link();
  onTestFinished(() => link.close());
  return link;
}

const qualityAt = (viewer: Participant, name: string) => () =>
  viewer.page.evaluate((name) => probe.room.quality(probe.person(name)), name);

test.each(["chromium", "firefox"] as const)(
  "%s is measured while it neither sends nor receives",
  async (engine) => {
    const link = openLink();
    const [ada] = await Promise.all([join(engine, "ada"), join(engine, "bob", { link }, engine)]);
    const quality = qualityAt(ada, "bob");
    await expect.poll(quality).toBe("good");
    link.delayMs = 1200;
    await expect.poll(quality).toBe("poor");
  },
);

test("somebody whose media stops stays away, and is counted, while his browser tries new connections", async () => {
  const link = openLink();
  const [ada, bob] = await Promise.all([join("cut", "ada"), join("cut", "bob", { link })]);
  await bob.page.evaluate(() => probe.speak());
  const quality = qualityAt(ada, "bob");
  await expect.poll(quality).toBe("good");
  link.cut = true;
  await expect.poll(quality).toBe("away");
  const seen = new Set<string>();
  const connections = async () => {
    seen.add(await quality());
    return (await bob.connections())[0];
  };
  await expect.poll(connections, { timeout: 40_000 }).toBeGreaterThan(2);
  expect([...seen]).toEqual(["away"]);
  expect(rig.cluster.workerLogs()).toContain("no media arrives");
  link.cut = false;
  await expect.poll(quality).toBe("good");
});

test.each(["reloads", "presses Leave with no gateway"])(
  "somebody who %s in a handoff has left",
  async (how) => {
    const link = openLink();
    const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
    const prepare = () => probe.forgoStandbys();
    const [ada, bob] = await Promise.all([join(how, "ada"), join(how, "bob", { url, prepare })]);
    await bob.publish();
    await ada.sees("bob camera");
    // The news of the successor comes too late for him to ask it.
    link.delayMs = 60_000;
    if (how !== "reloads") {
      link.refusing = true;
      link.stallGateways();
    }
    await rig.cluster.dev.fault("kill", await bob.worker(), 1);
    await expect.poll(() => ada.events(/^handoff/)).toHaveLength(1);
    if (how === "reloads") await bob.page.reload();
    else await bob.page.evaluate(() => probe.room.leave());
    await sleep(500);
    Object.assign(link, { refusing: false, delayMs: 0 });
    await expect.poll(() => ada.events(/^left/)).toEqual(["left bob"]);
    expect(await ada.events(/^gap/)).toEqual([]);
  },
);

test.for(["reloaded", "sent to another address", "closed"] as const)(
  "a Firefox page that is %s in an outage has left",
  async (how) => {
    const room = how.replaceAll(" ", "-");
    const [ada, bob] = await Promise.all([join(room, "ada"), join(room, "bob", {}, "firefox")]);
    await expect.poll(() => ada.events(/^joined bob/)).toHaveLength(1);
    await Promise.all(["s1", "s2", "s3"].map((node) => rig.cluster.dev.fault("pause", node, 2000)));
    if (how === "reloaded") await bob.page.reload();
    else if (how === "closed") await bob.page.close();
    else await bob.page.goto(`${bob.page.url()}elsewhere`);
    await expect.poll(() => ada.events(/^left/)).toEqual(["left bob"]);
  },
);

test("a token that has expired on its short way is replaced, once", async () => {
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  const join = (tokens: string[]) =>
    page.evaluate(
      (url, tokens) =>
        probe.join({ url, token: async () => tokens.shift() ?? "" }).then(
          () => "in",
          ({ code }) => code,
        ),
      rig.cluster.gateways,
      tokens,
    );
  const good = await rig.cluster.dev.token("tokens", "ada");
  expect(await join(["bad", "bad", good])).toBe("unauthenticated");
  expect(await join(["bad", good])).toBe("in");
});
