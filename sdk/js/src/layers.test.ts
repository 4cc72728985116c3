import { expect, test } from "vitest";
import { drawnSize, pickLayer, planLayers } from "./layers.js";

const widths = (width: number, height: number) => planLayers("camera", { width, height }).map((l) => l.width);

test("a camera gets as many layers as a browser will encode", () => {
  expect(widths(1280, 720)).toEqual([320, 640, 1280]);
  expect(widths(720, 1280)).toEqual([180, 360, 720]);
  expect(widths(640, 480)).toEqual([320, 640]);
  expect(planLayers("camera", { width: 320, height: 180 })).toMatchObject([{ rid: "", bitrate: 150_000 }]);
});

test.each([
  [0, 0, 0],
  [400, 225, 0],
  [300, 300, 1],
  [800, 450, 1],
  [900, 500, 2],
  [4000, 2000, 2],
])("a box of %i by %i takes layer %i", (width, height, layer) => {
  expect(pickLayer(planLayers("camera", { width: 1280, height: 720 }), { width, height })).toBe(layer);
});

test.each([
  ["contain", 1280, 720, { width: 320, height: 180 }],
  ["cover", 1280, 720, { width: 1280, height: 720 }],
  ["contain", 720, 1280, { width: 568, height: 320 }],
])("with %s, a picture of %i by %i in a tall box is drawn at %j", (fit, width, height, want) => {
  const drawn = drawnSize({ width, height }, { width: 320, height: 720 }, fit, { width: 1280, height: 720 });
  expect({ width: Math.floor(drawn.width), height: Math.floor(drawn.height) }).toEqual(want);
});
