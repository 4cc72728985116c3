import { expect, test } from "vitest";
import { LanternError } from "./errors.js";
import type { Session } from "./session.js";
import { Subscriptions } from "./subscriptions.js";
import { sleep } from "./timing.js";
import type { Track } from "./types.js";

test.each([
  ["an acknowledgement", () => ({})],
  ["a refusal", () => Promise.reject(new LanternError("forbidden", "this needs the subscribe grant"))],
])("a subscription is asked for again if the grant went and came back around %s", async (_, answer) => {
  const answers: ((event: object) => void)[] = [];
  const request = () => ({ decided: new Promise((resolve) => answers.push(resolve)) });
  const subscriptions = new Subscriptions(new Map([[7, {} as Track]]), () => expect.unreachable());
  subscriptions.joined({ request } as unknown as Session, [3]);
  const allow = (allowed: boolean) => {
    subscriptions.allow(allowed);
    subscriptions.choose(new Map([[7, 0]]));
    subscriptions.ask();
  };
  allow(true);
  answers[0]?.(answer());
  allow(false);
  allow(true);
  await sleep(0);
  answers[1]?.({});
  await sleep(0);
  expect(answers).toHaveLength(2);
});
