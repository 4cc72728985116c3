// How a browser lets a page at its encoded frames.
import type { CipherOptions } from "../sframe/cipher.js";

/** `script` is the standard `RTCRtpScriptTransform`, and `streams` what Chrome had before version 141. */
export type FrameAccess = "script" | "streams" | "none";

/** Says which receiver's or sender's frames these are. */
export type Purpose = ({ slot: number; video: boolean } | { valve: number; port: MessagePort }) & {
  cipher: CipherOptions | undefined;
};

export type Frame = RTCEncodedAudioFrame | RTCEncodedVideoFrame;

/** The frames of one receiver or sender, as the gate's worker gets them. */
export interface Transformer extends ReadableWritablePair<Frame, Frame> {
  options: Purpose;
  sendKeyFrameRequest?(): Promise<void>;
}

interface EncodedStreams {
  createEncodedStreams(): ReadableWritablePair<Frame, Frame>;
}

export function frameAccess(): FrameAccess {
  if (typeof RTCRtpScriptTransform !== "undefined")
    return breaksSimulcast(navigator.userAgent) ? "none" : "script";
  return typeof RTCRtpSender !== "undefined" && "createEncodedStreams" in RTCRtpSender.prototype
    ? "streams"
    : "none";
}

/** Safari before 17.2 sends no simulcast through a transform (WebKit bug 257803), and only its version tells. */
export function breaksSimulcast(userAgent: string): boolean {
  const [, major, minor] = /Version\/(\d+)\.(\d+)\S* (?:Mobile\/\S+ )?Safari\//.exec(userAgent) ?? [];
  return Number(major) * 100 + Number(minor) < 1702;
}

/** What a peer connection must be made with. */
export function accessConfiguration(): object {
  return frameAccess() === "streams" ? { encodedInsertableStreams: true } : {};
}

/** Sends the frames of a receiver or sender through a worker, if the browser can. Call it before that is negotiated. */
export function divert(end: RTCRtpReceiver | RTCRtpSender, worker: Worker, options: Purpose): void {
  const ports = "port" in options ? [options.port] : [];
  const access = frameAccess();
  if (access === "script") end.transform = new RTCRtpScriptTransform(worker, options, ports);
  if (access === "streams") {
    const { readable, writable } = (end as unknown as EncodedStreams).createEncodedStreams();
    const transformer: Transformer = { readable, writable, options };
    worker.postMessage({ kind: "transform", transformer }, [readable, writable, ...ports]);
  }
}
