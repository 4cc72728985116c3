// Raw 720p clips in the page: they are played with no loss before the encoder, and what a viewer gets is scored against them.

declare const MediaStreamTrackGenerator: new (init: {
  kind: "video";
}) => MediaStreamTrack & { writable: WritableStream<VideoFrame> };
declare const MediaStreamTrackProcessor: new (init: {
  track: MediaStreamTrack;
}) => { readable: ReadableStream<VideoFrame> };

/** The luma of a picture, which may be followed by its colours. */
interface Plane {
  width: number;
  height: number;
  samples: ArrayLike<number>;
}

export interface Clip {
  width: number;
  height: number;
  /** Each is in I420. */
  frames: Uint8Array[];
}

/** The name ends in the clip's height, as in talk-720. */
export async function loadClip(name: string): Promise<Clip> {
  const height = Number(name.split("-")[1]);
  const [width, data] = [(height * 16) / 9, await (await fetch(`${name}.yuv`)).arrayBuffer()];
  const size = width * height * 1.5;
  const frames = Array.from(
    { length: data.byteLength / size },
    (_, n) => new Uint8Array(data, n * size, size),
  );
  return { width, height, frames };
}

/** A camera plays forward and backward at 30 frames a second, and a screen in a loop at 15. */
export function playClip({ width, height, frames }: Clip, screen: boolean): MediaStreamTrack {
  const [count, frameMs, began] = [frames.length, 1000 / (screen ? 15 : 30), performance.now()];
  const track = new MediaStreamTrackGenerator({ kind: "video" });
  const writer = track.writable.getWriter();
  track.getSettings = () => ({ width, height });
  track.contentHint = screen ? "detail" : "motion";
  const play = (number: number) => {
    const turn = number % (2 * count - 2);
    const shown = frames[screen ? number % count : Math.min(turn, 2 * count - 2 - turn)] as Uint8Array;
    const timestamp = Math.round(performance.now() * 1000);
    const layout = { format: "I420", codedWidth: width, codedHeight: height, timestamp } as const;
    writer.write(new VideoFrame(shown, layout)).catch(() => {});
    setTimeout(play, began + (number + 1) * frameMs - performance.now(), number + 1);
  };
  play(0);
  return track;
}

/** Keeps some of the frames that an element gets over a time. */
export async function sampleFrames(video: HTMLVideoElement, ms: number): Promise<Plane[]> {
  const [track] = (video.srcObject as MediaStream).getVideoTracks();
  const reader = new MediaStreamTrackProcessor({ track: track as MediaStreamTrack }).readable.getReader();
  const planes: Plane[] = [];
  for (let number = 0, end = performance.now() + ms; performance.now() < end; number++) {
    const frame = (await reader.read()).value as VideoFrame;
    // A step of 7 visits every temporal layer.
    if (number % 7 === 0) {
      const samples = new Uint8Array(frame.allocationSize());
      await frame.copyTo(samples);
      planes.push({ width: frame.displayWidth, height: frame.displayHeight, samples });
    }
    frame.close();
  }
  await reader.cancel();
  return planes;
}

/** Each pixel is the mean of those that it covers, by their shares. To enlarge, that is the same as bilinear filtering. */
function resize(from: Plane, width: number, height: number): Plane {
  if (from.width === width && from.height === height) return from;
  const taps = (source: number, target: number) =>
    Array.from({ length: target }, (_, at) => {
      const [middle, reach] = [((at + 0.5) * source) / target, Math.max(source / target, 1) / 2];
      const [start, end] = [Math.max(middle - reach, 0), Math.min(middle + reach, source)];
      return Array.from({ length: Math.ceil(end) - Math.floor(start) }, (_, n) => {
        const index = Math.floor(start) + n;
        return { index, share: (Math.min(index + 1, end) - Math.max(index, start)) / (end - start) };
      });
    });
  const [columns, samples] = [taps(from.width, width), new Float32Array(width * height)];
  let at = 0;
  for (const rows of taps(from.height, height))
    for (const covered of columns) {
      let sum = 0;
      for (const row of rows)
        for (const { index, share } of covered)
          sum += (from.samples[row.index * from.width + index] ?? 0) * row.share * share;
      samples[at++] = sum;
    }
  return { width, height, samples };
}

function squaredError(a: Plane, b: Plane, step: number): number {
  let [sum, count] = [0, 0];
  for (let at = 0; at < a.width * a.height; at += step, count++)
    sum += ((a.samples[at] ?? 0) - (b.samples[at] ?? 0)) ** 2;
  return sum / count;
}

/** The mean luma PSNR in dB of some frames, each against the clip's nearest, at the size at which a tile shows both. */
export function score(planes: Plane[], clip: Clip, tileWidth: number): number {
  const fit = (plane: Plane) => resize(plane, tileWidth, Math.round((tileWidth * 9) / 16));
  const originals = clip.frames.map((samples) => fit({ ...clip, samples }));
  const scores = planes.map(fit).map((plane) => {
    const rough = originals.map((original) => squaredError(original, plane, tileWidth > 320 ? 97 : 7));
    const original = originals[rough.indexOf(Math.min(...rough))] as Plane;
    return 10 * Math.log10(255 ** 2 / Math.max(squaredError(original, plane, 1), 0.1));
  });
  return scores.reduce((sum, each) => sum + each, 0) / scores.length;
}
