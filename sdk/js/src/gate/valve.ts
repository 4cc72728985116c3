const askAgainMs = 500;

/**
 * Valve drops a sender's encoded frames while it is shut, as it is at first. A sender with no track would send
 * nothing either, but its RTP clock would stop, and a crashed worker's successor tells replays by that clock.
 */
export class Valve {
  readonly #port: MessagePort;

  constructor(worker: Worker, sender: RTCRtpSender, needsKeyframe: () => void) {
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    port1.onmessage = needsKeyframe;
    sender.transform = new RTCRtpScriptTransform(worker, { valve: port2 }, [port2]);
  }

  set open(open: boolean) {
    this.#port.postMessage(open);
  }

  close(): void {
    this.#port.close();
  }
}

interface Encoded {
  /** Sound has none. */
  readonly type?: string;
  getMetadata(): { synchronizationSource?: number };
}

/** The worker's end of a Valve. A layer that has lost a frame goes on only from a keyframe. */
export function throughValve<Frame extends Encoded>(valve: MessagePort): TransformStream<Frame, Frame> {
  let [open, askedAt] = [false, Number.NEGATIVE_INFINITY];
  const broken = new Set<number | undefined>();
  valve.onmessage = ({ data }: MessageEvent<boolean>) => {
    open = data;
  };
  return new TransformStream({
    transform(frame, controller) {
      const layer = frame.type ? frame.getMetadata().synchronizationSource : 0;
      if (open && (frame.type !== "delta" || !broken.has(layer))) {
        broken.delete(layer);
        return controller.enqueue(frame);
      }
      broken.add(layer);
      if (!open || performance.now() - askedAt < askAgainMs) return;
      askedAt = performance.now();
      valve.postMessage("keyframe");
    },
  });
}
