import { expect, test } from "vitest";
import { Fallback } from "./fallback.js";

/** Looks every 200 ms for 10 s, and returns the verdicts up to the first loss. */
function play(
  fallback: Fallback,
  bytesAt: (now: number, probes: number) => number,
  answerMs: number,
): string[] {
  const verdicts: string[] = [];
  let [answerAt, probes] = [Number.POSITIVE_INFINITY, 0];
  for (let now = 0; now <= 10_000 && !verdicts.at(-1)?.startsWith("lost"); now += 200) {
    if (now >= answerAt) {
      fallback.probed(answerAt);
      [answerAt, probes] = [Number.POSITIVE_INFINITY, probes + 1];
    }
    const verdict = fallback.look(bytesAt(now, probes), now);
    if (verdict) verdicts.push(`${verdict} at ${now}`);
    if (verdict === "ask for a probe") answerAt = Math.min(answerAt, now + answerMs);
  }
  return verdicts;
}

function afterFrames(): Fallback {
  const fallback = new Fallback();
  fallback.framesStopped(0);
  return fallback;
}

test("a new owner has two seconds to be heard", () => {
  const fallback = new Fallback();
  fallback.reset(-200);
  fallback.framesStopped(0);
  expect(play(fallback, () => 0, 80)).toEqual(["ask for a probe at 2000", "lost at 2200"]);
});

test("a viewer whose worker answers only by way of the gateway has lost its path", () => {
  expect(play(afterFrames(), () => 0, 80)).toEqual(["ask for a probe at 200", "lost at 400"]);
});

test("so has a publisher whose feedback stops", () => {
  const verdicts = play(new Fallback(), (now) => Math.min(now, 1000), 80);
  expect(verdicts).toEqual(["ask for a probe at 1600", "lost at 1800"]);
});

test("a talker who is sent only reports knows of a lost path within two seconds", () => {
  const verdicts = play(new Fallback(), (now) => Math.min(Math.floor(now / 1000), 1), 80);
  const waitMs = Number(verdicts.at(-1)?.replace("lost at ", "")) - 1000;
  expect(waitMs).toBeLessThan(2000);
});

test("a room that falls quiet costs one probe", () => {
  const verdicts = play(afterFrames(), (now, probes) => Math.floor(now / 1000) + probes, 80);
  expect(verdicts).toEqual(["ask for a probe at 200"]);
});

test("an idle client that loses every other report keeps its path", () => {
  const verdicts = play(new Fallback(), (now, probes) => Math.floor((now + 1000) / 2000) + probes, 80);
  expect(verdicts.join()).not.toContain("lost");
  const lostReports = 5;
  expect(verdicts.length).toBeLessThanOrEqual(lostReports);
});

test.each([1500, Number.POSITIVE_INFINITY])("an answer that takes %d ms blames no path", (answerMs) => {
  expect(play(afterFrames(), () => 0, answerMs).join()).not.toContain("lost");
});

// Bugs 4130 and 4804.
test.each<[string, (now: number) => number, number]>([
  ["frames", () => 9, 1000],
  ["a report", (now) => (now < 400 ? 9 : 10), 2000],
  ["frames, in which a restart replaces the pair,", (now) => (now < 800 ? 9 : 0), 1000],
])("with no gateway, a silence after %s is judged by its length", (_, bytesAt, darkAt) => {
  const fallback = afterFrames();
  let now = 0;
  for (fallback.look(bytesAt(now), now); !fallback.dark(now); fallback.look(bytesAt(now), now)) now += 200;
  expect(now).toBe(darkAt);
  fallback.look(20, now);
  expect(fallback.dark(now)).toBe(false);
});
