import { expect, test } from "vitest";
import { Mender } from "./mender.js";

test("after a barred frame, a keyframe is asked for until one passes", () => {
  const mender = new Mender();
  const frames = {
    0: "delta",
    30: "barred",
    60: "barred",
    229: "delta",
    230: "delta",
    430: "barred key",
    700: "key",
    999: "delta",
  };
  const asked = Object.entries(frames).filter(([at, kind]) =>
    mender.asks(!kind.includes("barred"), kind.includes("key"), Number(at)),
  );
  expect(asked.map(([at]) => at)).toEqual(["30", "230", "430"]);
});
