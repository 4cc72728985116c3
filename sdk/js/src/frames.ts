// Only Chromium has this on a page, and only Chromium needs it here.
declare const MediaStreamTrackProcessor: new (init: {
  track: MediaStreamTrack;
}) => { readable: ReadableStream<Frame> };

declare const MediaStreamTrackGenerator: new (init: {
  kind: string;
}) => MediaStreamTrack & { writable: WritableStream };

type Frame = VideoFrame & { rotation?: number };

export function canReadFrames(): boolean {
  return typeof MediaStreamTrackProcessor !== "undefined";
}

/** Hands over a track's frames one at a time, and then `undefined`. Returns the function that ends that. */
export function readFrames(track: MediaStreamTrack, take: (frame?: Frame) => unknown): () => void {
  const reader = new MediaStreamTrackProcessor({ track }).readable.getReader();
  const follow = async () => {
    for (let next = await reader.read(); !next.done; next = await reader.read()) await take(next.value);
  };
  // The streams fail only when a track ends, which the publication sees for itself.
  follow()
    .catch(() => {})
    .then(() => take());
  return () => void reader.cancel().catch(() => {});
}

/** Calls back when a track ends, even by `stop`, which fires no event. Returns the function that calls that off. */
export function whenEnded(track: MediaStreamTrack, ended: () => void): () => void {
  const reader = new MediaStreamTrackProcessor({ track }).readable.getReader();
  let wanted = true;
  const tell = () => wanted && ended();
  reader.closed.then(tell, tell);
  return () => {
    wanted = false;
    reader.cancel().catch(() => {});
  };
}

/** Makes a track that carries whatever is written. */
export function makeTrack<Data>(
  kind: "audio" | "video",
): [MediaStreamTrack, WritableStreamDefaultWriter<Data>] {
  const track = new MediaStreamTrackGenerator({ kind });
  return [track, track.writable.getWriter()];
}
