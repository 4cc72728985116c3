// What a page can make a sender's encoder do at once.
import { canReadFrames, readFrames } from "./frames.js";
import { sleep } from "./timing.js";

/** A screen's sketch has sides this many times shorter, and about a fifth of the bytes. */
export const sketchScale = 2;
/** A still screen is captured about once a second. */
const sketchTimeoutMs = 2000;
const sketchPollMs = 50;

/** A browser ignores a keyframe request from the network for 300 ms after the last, but not one from the page. */
export async function forceKeyframe(sender: RTCRtpSender, layers: readonly boolean[]): Promise<void> {
  const parameters = sender.getParameters();
  const sent = parameters.encodings.filter(({ active }) => active);
  let understood = false;
  await sender.setParameters(parameters, {
    get encodingOptions() {
      understood = true;
      return parameters.encodings.map((each) => ({ keyFrame: layers[sent.indexOf(each)] ?? true }));
    },
  });
  // Firefox does not read that option.
  if (!understood) await restart(sender);
}

/** Stops a sender's layers and starts them again, which makes a keyframe. The browser usually drops the packets that have yet to leave. */
export async function restart(sender: RTCRtpSender, changes: RTCRtpEncodingParameters = {}): Promise<void> {
  const parameters = sender.getParameters();
  for (const on of [false, true]) {
    const next = sender.getParameters();
    for (const [layer, each] of next.encodings.entries())
      Object.assign(each, changes, { active: on && !!parameters.encodings[layer]?.active });
    await sender.setParameters(next);
  }
}

/** Has a screen's sender drop what has yet to leave, and make a small keyframe. */
export async function beginSketch(sender: RTCRtpSender): Promise<void> {
  await restart(sender, { scaleResolutionDownBy: sketchScale });
  const { track } = sender;
  if (!track) return;
  // After a crash a restart can leave Chromium's queue as it is. A new kind of content has it build the stream anew.
  const hint = track.contentHint;
  track.contentHint = hint === "motion" ? "detail" : "motion";
  track.contentHint = hint;
}

/** Chromium captures a still screen only about once a second, and whenever its track gains a reader. */
export function captureNow({ track }: RTCRtpSender): void {
  if (track?.readyState === "live" && canReadFrames()) readFrames(track, (frame) => frame?.close())();
}

/** Resolves once a sender has encoded a picture that is narrower than its track's, or seems not to be going to. */
export async function sketched(sender: RTCRtpSender): Promise<void> {
  const whole = sender.track?.getSettings().width ?? 0;
  const isSmall = ({ type, frameWidth = whole }: RTCOutboundRtpStreamStats) =>
    type === "outbound-rtp" && frameWidth < whole;
  for (const until = performance.now() + sketchTimeoutMs; performance.now() < until; ) {
    // A picture that comes while the stream is being built is lost.
    captureNow(sender);
    await sleep(sketchPollMs);
    if ([...(await sender.getStats()).values()].some(isSmall)) return;
  }
}
