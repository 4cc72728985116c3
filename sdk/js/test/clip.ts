// Raw 720p clips, which Chromium publishes with no loss before its encoder, and which a viewer scores.
import { createReadStream } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { onTestFinished } from "vitest";
import type { PublishOptions } from "../src/index.js";

declare const MediaStreamTrackGenerator: new (init: {
  kind: "video";
}) => MediaStreamTrack & { writable: WritableStream<VideoFrame> };
declare const MediaStreamTrackProcessor: new (init: {
  track: MediaStreamTrack;
}) => { readable: ReadableStream<VideoFrame> };

/** Serves a file of I420 frames until the test ends, and returns its URL. */
export async function serveClip(file: string): Promise<string> {
  const server = createServer((_, response) =>
    createReadStream(file).pipe(response.setHeader("Access-Control-Allow-Origin", "*")),
  );
  await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
  onTestFinished(() => void server.close());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
}

/** Runs in the page. A camera plays forward and backward at 30 frames a second, and a screen in a loop at 15. */
export async function publishClip(url: string, options: PublishOptions): Promise<void> {
  const [width, height, clip] = [1280, 720, await (await fetch(url)).arrayBuffer()];
  const [size, screen] = [width * height * 1.5, options.source === "screen"];
  const [count, frameMs, began] = [clip.byteLength / size, 1000 / (screen ? 15 : 30), performance.now()];
  const track = new MediaStreamTrackGenerator({ kind: "video" });
  const writer = track.writable.getWriter();
  track.getSettings = () => ({ width, height });
  track.contentHint = screen ? "detail" : "motion";
  const play = (number: number) => {
    const turn = number % (2 * count - 2);
    const shown = screen ? number % count : Math.min(turn, 2 * count - 2 - turn);
    const timestamp = Math.round(performance.now() * 1000);
    const layout = { format: "I420", codedWidth: width, codedHeight: height, timestamp } as const;
    writer.write(new VideoFrame(new Uint8Array(clip, shown * size, size), layout)).catch(() => {});
    setTimeout(play, began + (number + 1) * frameMs - performance.now(), number + 1);
  };
  play(0);
  await probe.room.publish(track, options);
}

/** Runs in the page. It returns the mean luma PSNR, in dB, of the frames that the only tile shows over some time. */
export async function scoreTile(url: string, ms: number): Promise<number> {
  const [width, height, clip] = [1280, 720, await (await fetch(url)).arrayBuffer()];
  const size = width * height * 1.5;
  const originals = Array.from({ length: clip.byteLength / size }, (_, n) => new Uint8Array(clip, n * size));
  /** The mean of the original's pixels under one of a frame that is smaller by some scale, each by its share. */
  const under = (original: Uint8Array, x: number, y: number, scale: number) => {
    const overlap = (at: number, n: number) => Math.min(n + 1, (at + 1) * scale) - Math.max(n, at * scale);
    let sum = 0;
    for (let row = Math.floor(y * scale); row < (y + 1) * scale; row++)
      for (let column = Math.floor(x * scale); column < (x + 1) * scale; column++)
        sum += (original[row * width + column] ?? 0) * overlap(y, row) * overlap(x, column);
    return sum / scale ** 2;
  };
  const squaredError = (original: Uint8Array, luma: Uint8Array, scale: number, step: number) => {
    const [columns, rows] = [Math.round(width / scale), Math.floor(height / scale) - 1];
    let [sum, count] = [0, 0];
    for (let y = 0; y < rows; y += step)
      for (let x = 0; x < columns; x += step, count++)
        sum += (under(original, x, y, scale) - (luma[y * columns + x] ?? 0)) ** 2;
    return sum / count;
  };

  const stream = document.querySelector("video")?.srcObject as MediaStream;
  const [track] = stream.getVideoTracks();
  const reader = new MediaStreamTrackProcessor({ track: track as MediaStreamTrack }).readable.getReader();
  const samples: { luma: Uint8Array; scale: number }[] = [];
  for (let number = 0, end = performance.now() + ms; performance.now() < end; number++) {
    const frame = (await reader.read()).value as VideoFrame;
    // A step of 7 visits every temporal layer.
    if (number % 7 === 0) {
      const luma = new Uint8Array(frame.allocationSize());
      await frame.copyTo(luma);
      samples.push({ luma, scale: width / frame.displayWidth });
    }
    frame.close();
  }
  await reader.cancel();
  const scores = samples.map(({ luma, scale }) => {
    const rough = originals.map((original) => squaredError(original, luma, scale, Math.ceil(12 / scale)));
    const original = originals[rough.indexOf(Math.min(...rough))] as Uint8Array;
    return 10 * Math.log10(255 ** 2 / Math.max(squaredError(original, luma, scale, 1), 0.1));
  });
  return scores.reduce((sum, score) => sum + score, 0) / scores.length;
}
