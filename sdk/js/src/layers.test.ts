import { expect, test } from "vitest";
import { pickLayer, planLayers } from "./layers.js";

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
