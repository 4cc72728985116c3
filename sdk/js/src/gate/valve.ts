import type { Order } from "./worker.js";

const askAgainMs = 500;
let valves = 0;

/**
 * Valve drops a sender's encoded frames while it is shut, as it is at first. A sender with no track would send
 * nothing either, but its RTP clock would stop, and a crashed worker's successor tells replays by that clock.
 */
export class Valve {
  readonly #id = ++valves;
  readonly #port: MessagePort;

  constructor(
    private readonly worker: Worker,
    sender: RTCRtpSender,
    needsKeyframe: () => void,
  ) {
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    port1.onmessage = needsKeyframe;
    sender.transform = new RTCRtpScriptTransform(worker, { valve: this.#id, port: port2 }, [port2]);
  }

  set open(open: boolean) {
    // In Firefox a frame can overtake what goes through a port.
    this.worker.postMessage({ kind: "valve", valve: this.#id, open } satisfies Order);
  }

  close(): void {
    this.open = false;
    this.#port.close();
  }
}

interface Encoded {
  /** Sound has none. */
  readonly type?: string;
  getMetadata(): { synchronizationSource?: number };
}

/** The worker's end of a Valve. A layer that has lost a frame goes on only from a keyframe. */
export function throughValve<Frame extends Encoded>(
  isOpen: () => boolean,
  ask: () => void,
  sentKeyframe: () => void = () => {},
): TransformStream<Frame, Frame> {
  let askedAt = Number.NEGATIVE_INFINITY;
  const broken = new Set<number | undefined>();
  return new TransformStream({
    transform(frame, controller) {
      const open = isOpen();
      const layer = frame.type ? frame.getMetadata().synchronizationSource : 0;
      if (open && (frame.type !== "delta" || !broken.has(layer))) {
        broken.delete(layer);
        if (frame.type === "key") sentKeyframe();
        return controller.enqueue(frame);
      }
      broken.add(layer);
      if (!open || performance.now() - askedAt < askAgainMs) return;
      askedAt = performance.now();
      ask();
    },
  });
}
