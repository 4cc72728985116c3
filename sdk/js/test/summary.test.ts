// "Why was this call bad?": what the app is told of a session.
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { afterAll, expect, onTestFinished, test } from "vitest";
import { Link } from "./link.js";
import { Participant, sleep } from "./participant.js";
import { useRig } from "./rig.js";

const notices: { type: string; summary?: object; stays?: object }[] = [];
const app = createServer(async (request, response) => {
  notices.push(...((await json(request).catch(() => ({ events: [] }))) as { events: [] }).events);
  response.end();
}).listen(0, "127.0.0.1");
afterAll(() => void app.close());
const rig = useRig(() => ({
  LANTERN_WEBHOOK_URL: `http://127.0.0.1:${(app.address() as AddressInfo).port}`,
}));

const summaryOf = (who: Participant) => who.page.evaluate(() => probe.room.getSummary());

/**
 * Makes trouble that includes some kills, and waits for each viewer to list a long freeze of its cause. If this
 * machine stalls, the worker rightly blames itself, or the room moves unbidden. Only then is the trouble made again.
 */
async function expectCauses(wanted: [Participant, string][], kills: number, trouble: () => Promise<void>) {
  const look = () =>
    Promise.all(
      wanted.map(async ([who, cause]) => {
        const { freezes, drains, crashes } = await summaryOf(who);
        const ms = (of: string) => freezes.byCause.find((total) => total.cause === of)?.totalMs ?? 0;
        return {
          name: who.name,
          cause,
          freezes,
          found: ms(cause) > 700,
          stalledMs: ms("server"),
          drains,
          crashes,
        };
      }),
    );
  for (let disturbed = true; disturbed; ) {
    const before = await look();
    await trouble();
    const missing = async () => {
      const now = await look();
      const lacking = now.filter(({ found }) => !found);
      disturbed =
        lacking.length > 0 &&
        now.some((is, n) => {
          const was = before[n] ?? is;
          return is.stalledMs > was.stalledMs || is.drains > was.drains || is.crashes > was.crashes + kills;
        });
      return disturbed ? [] : lacking;
    };
    await expect.poll(missing).toEqual([]);
  }
}

test("a viewer's summary tells her link from a sender's and from a crash, and outlasts handoffs", async () => {
  const [sending, viewing] = [new Link(), new Link()];
  onTestFinished(() => void [sending, viewing].map((link) => link.close()));
  const [ada, ...viewers] = await Promise.all([
    Participant.join(rig, "chromium", "why", "ada", { link: sending, host: true }),
    Participant.join(rig, "chromium", "why", "bob", { link: viewing }),
    Participant.join(rig, "firefox", "why", "cy"),
  ]);
  const [bob, cy] = viewers;
  await ada.publish({ width: 320, fps: 15 });
  const see = () => Promise.all(viewers.map((viewer) => viewer.sees("ada camera")));
  const identity = (who: Participant) => who.page.evaluate(() => probe.room.self?.identity ?? "");
  const [sender, viewer] = await Promise.all([identity(ada), identity(bob)]);
  const epoch = async () => BigInt(await bob.page.evaluate(() => String(probe.room.owner?.epoch)));
  const uncounted = async () => {
    const { drains, crashes } = await summaryOf(bob);
    return (await epoch()) - BigInt(drains + crashes);
  };
  const firstEpoch = await uncounted();
  const cut = async (
    link: Link,
    direction: "loss" | "uplinkLoss",
    meanwhile: () => Promise<unknown> = () => sleep(1000),
  ) => {
    await see();
    link[direction] = 1;
    await meanwhile();
    link[direction] = 0;
  };
  await expectCauses(
    [
      [bob, "sender"],
      [cy, "sender"],
      [bob, "link"],
    ],
    0,
    async () => {
      await cut(sending, "uplinkLoss");
      // The feedback that would show this loss never comes, since the connection is replaced.
      await cut(viewing, "loss", () => sleep(1000).then(() => bob.page.evaluate(() => probe.stageFailure())));
    },
  );
  const { reconnects, downlink } = await summaryOf(bob);
  expect(Math.min(reconnects, downlink?.loss ?? 0)).toBeGreaterThan(0);

  await rig.cluster.dev.fault("drain", await bob.worker());
  // A crash loses the causes that are not yet in the log.
  await expect.poll(() => rig.cluster.rooms("log", "why"), { interval: 500 }).toMatch(/drained.*tallies/s);
  // The successor is out of reach for a while, so that the crash freezes the picture.
  const kill = async () => rig.cluster.dev.fault("kill", await bob.worker()).then(() => sleep(1000));
  await expectCauses([[bob, "handoff"]], 1, () => cut(viewing, "loss", kill));
  await expect.poll(uncounted, { message: "each handoff is counted once" }).toBe(firstEpoch);
  const shown = rig.cluster.rooms("summary", "why", viewer);
  expect(shown).toMatch(new RegExp(`ms +sender +${sender}`));

  await bob.leave();
  await expect
    .poll(() => notices.find(({ type }) => type === "participant.left")?.summary)
    .toMatchObject({
      identity: viewer,
      vanished: false,
      drains: expect.toSatisfy((count: number) => count >= 1),
      crashes: expect.toSatisfy((count: number) => count >= 1),
      paths: expect.arrayContaining([expect.stringMatching(/udp/)]),
      round_trip_ms: expect.any(Number),
      downlink: { loss: expect.toSatisfy((loss: number) => loss > 0) },
      freezes: {
        by_cause: expect.arrayContaining(
          ["link", "sender", "handoff"].map((cause) => expect.objectContaining({ cause })),
        ),
      },
    });
  await ada.page.evaluate(() => probe.room.end().catch(() => {}));
  await expect
    .poll(() => notices.find(({ type }) => type === "room.ended")?.stays)
    .toMatchObject({ summaries: [{}, {}], omitted: 0 });
  await Promise.all([ada.leave(), cy.leave()]);
});

test("a summary that is asked for while the gateway is silent comes when that is heard again", async () => {
  const link = new Link();
  const url = await link.toGateway(rig.cluster.gateways[0] ?? "");
  const ada = await Participant.join(rig, "chromium", "silent", "ada", { url });
  onTestFinished(() => ada.leave().finally(() => link.close()));
  [link.signallingCut, link.refusing] = [true, true];
  await expect.poll(() => ada.page.evaluate(() => probe.room.state)).toBe("reconnecting");
  const asked = await ada.page.evaluateHandle(() => ({ summary: probe.room.getSummary() }));
  link.signallingCut = false;
  expect(await asked.evaluate(({ summary }) => summary)).toHaveProperty("freezes");
});
