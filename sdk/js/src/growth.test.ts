import { expect, test } from "vitest";
import { LanternError } from "./errors.js";
import { Growth } from "./growth.js";
import type { Session } from "./session.js";

test("slots are asked for again after an outage, and after a final refusal only on a retry", async () => {
  const errors = [new LanternError("unavailable", "no store"), new LanternError("invalid", "an old room")];
  const answers = [...errors];
  const [asked, refusals]: [unknown[], unknown[]] = [[], []];
  const request = ({ value }: { value: unknown }) => {
    asked.push(value);
    return { decided: answers.length ? Promise.reject(answers.shift()) : Promise.resolve() };
  };
  const growth = new Growth("videoSlots", (final) => refusals.push(final));
  growth.joined({ request } as unknown as Session, 9);
  for (const count of [9, 16, 25]) await growth.want(count);
  expect([refusals.filter(Boolean), growth.refused]).toEqual([[errors[1]], true]);
  growth.retry();
  for (const count of [25, 25]) await growth.want(count);
  expect([asked, growth.refused]).toEqual([[16, 16, 25].map((videoSlots) => ({ videoSlots })), false]);
});
