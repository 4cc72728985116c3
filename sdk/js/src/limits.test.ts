import { expect, test } from "vitest";
import { planLayers } from "./layers.js";
import { limitLayers } from "./limits.js";

test.each([
  [undefined, [150, 470, 1500]],
  [5000, [150, 470, 4380]],
  [1200, [150, 470, 580]],
  [1000, [150, 850]],
  [300, [300]],
  [30, [30]],
])("a 720p camera with a limit of %s kbit/s sends layers of %s", (limit, want) => {
  const layers = limitLayers(planLayers("camera", { width: 1280, height: 720 }), limit && limit * 1000);
  expect(layers.map(({ bitrate }) => bitrate / 1000)).toEqual(want);
});
