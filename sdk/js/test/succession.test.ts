// A page shows a replaced owner the proof of its successor, and only once that matters.
import { expect, onTestFinished, test } from "vitest";
import { unrelatedMs } from "../page/dev.js";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const rig = useRig();

test.each(["chromium", "firefox"] as const)("%s tells a failed owner of a removal", async (engine) => {
  const [link, room, proofs] = [new Link(), `succession-${engine}`, new Set<string>()];
  onTestFinished(() => link.close());
  let owner = 0;
  link.onSent = (datagram, port) => {
    const username = /[A-Za-z0-9+/]{32}[0-9a-f]{68,}:/.exec(datagram.toString("latin1"))?.[0];
    if (username) proofs.add(`${port} ${username}`);
    else if ((datagram[0] ?? 0) >= 128) owner ||= port;
  };
  const browser = await Participant.join(rig, engine, room, "ada", { link });
  await Participant.join(rig, "chromium", room, "eve");
  await browser.publish();
  await expect.poll(() => owner).not.toBe(0);

  await rig.cluster.dev.fault("kill", await browser.worker(), 1);
  await expect.poll(() => browser.events(/^handoff/)).toHaveLength(1);
  await sleep(unrelatedMs);
  expect([...proofs]).toEqual([]);

  const people: { name: string; identity: string }[] = JSON.parse(rig.cluster.rooms("show", room, "--json"))
    .roster.participants;
  rig.cluster.rooms("remove", room, people.find(({ name }) => name === "eve")?.identity ?? "");
  await expect.poll(() => [...proofs].map((proof) => Number.parseInt(proof, 10))).toEqual([owner]);
  expect(await browser.events(/^(left|closed)/)).toEqual([expect.stringMatching(/^left eve/)]);
});
