import type { Participant } from "./participant.js";

/** Runs in the page. It publishes an IVF file in a loop, through a canvas, since Firefox slows a video element down. */
export async function publishFilm(base64: string, width = 1280): Promise<void> {
  const film = await (await fetch(`data:;base64,${base64}`)).arrayBuffer();
  const [fileHeader, frameHeader, frames] = [32, 12, [] as Uint8Array[]];
  for (let at = fileHeader; at < film.byteLength; ) {
    const size = new DataView(film).getUint32(at, true);
    frames.push(new Uint8Array(film, at + frameHeader, size));
    at += frameHeader + size;
  }
  const canvas = Object.assign(document.createElement("canvas"), { width, height: (width * 9) / 16 });
  const pen = canvas.getContext("2d", { alpha: false });
  probe.canvases.push(canvas);
  const decoder = new VideoDecoder({
    output(frame) {
      pen?.drawImage(frame, 0, 0, canvas.width, canvas.height);
      frame.close();
    },
    error: reportError,
  });
  decoder.configure({ codec: "vp8", optimizeForLatency: true });
  const began = performance.now();
  const play = (number: number) => {
    const data = frames[number % frames.length] as Uint8Array;
    const type = (data[0] ?? 0) & 1 ? "delta" : "key";
    decoder.decode(new EncodedVideoChunk({ type, data, timestamp: (number * 1e6) / 30 }));
    setTimeout(play, began + ((number + 1) * 1000) / 30 - performance.now(), number + 1);
  };
  play(0);
  for (const track of canvas.captureStream().getVideoTracks())
    await probe.room.publish(Object.assign(track, { contentHint: "motion" }));
}

export function resizeTile(viewer: Participant, width: number): Promise<unknown> {
  const size = `width: ${width}px; height: ${(width * 9) / 16}px`;
  return viewer.page.addStyleTag({ content: `video { ${size} }` });
}
