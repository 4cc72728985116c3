import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { LanternError } from "./errors.js";
import { sleep } from "./timing.js";
import { firstToken, persistentToken } from "./token.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

const fails = () => Promise.reject("down");
const hangs = () => new Promise<string>(() => {});
const slow = () => sleep(30_000).then(() => "slow");
const gives = async () => "token";
const refuses = () => Promise.reject(new LanternError("forbidden", "no"));

test.each([
  ["fails and then works", [fails, fails, gives], "token"],
  ["hangs and then works", [hangs, gives], "token"],
  ["is always slow", [slow], "slow"],
  ["refuses", [refuses, gives], "LanternError: no"],
  ["never works", [fails], "down"],
])("a token function that %s", async (_, calls, expected) => {
  let asked = 0;
  const ask = () => (calls[Math.min(asked++, calls.length - 1)] ?? fails)();
  const outcome = persistentToken(ask, () => true).catch(String);
  await vi.runAllTimersAsync();
  expect(await outcome).toBe(expected);
  if (calls.length > 1) expect(asked).toBeLessThanOrEqual(calls.length);
});

test("the failure of the first call has a code, and keeps its cause", async () => {
  const cause = new TypeError("Failed to fetch");
  await expect(firstToken(() => Promise.reject(cause))).rejects.toMatchObject({
    code: "unauthenticated",
    message: "no token: Failed to fetch",
    cause,
  });
});
