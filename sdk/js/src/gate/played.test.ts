import { expect, test } from "vitest";
import { breaksSimulcast } from "./access.js";
import { readOrigin } from "./played.js";

const sources = (rtpTimestamp: number, ...all: number[]) =>
  all.map((source) => ({ source: source >>> 0, rtpTimestamp }));

test("the track is told from the epoch in any order, and also if they are equal", () => {
  const earlier = sources(1, 9, ~9);
  const read = (...all: number[]) => readOrigin(2, [...earlier, ...sources(2, ...all)]);
  expect(read(2, 3, ~3)).toMatchObject({ epoch: 2, track: 3 });
  expect(read(~2, 3, 2)).toMatchObject({ epoch: 3, track: 2 });
  expect(read(2, ~2)).toMatchObject({ epoch: 2, track: 2 });
  // Sound that is repeated under loss has no tag.
  expect(read(2, 3)).toBeUndefined();
});

test("only Safari before 17.2 is known to break simulcast", () => {
  const agents = {
    "Version/16.6 Safari/605.1.15": true,
    "Version/17.1.2 Mobile/15E148 Safari/604.1": true,
    "Version/17.2 Safari/605.1.15": false,
    "Version/26.0 Safari/605.1.15": false,
    "Version/4.0 Chrome/141.0.0.0 Mobile Safari/537.36": false,
    "Gecko/20100101 Firefox/128.0": false,
  };
  for (const [agent, breaks] of Object.entries(agents)) expect(breaksSimulcast(agent), agent).toBe(breaks);
});
