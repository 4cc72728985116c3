/**
 * Valve drops a sender's encoded frames while it is shut, as it is at first. A sender with no track would send
 * nothing either, but its RTP clock would stop, and a crashed worker's successor tells replays by that clock.
 */
export class Valve {
  readonly #port: MessagePort;

  constructor(worker: Worker, sender: RTCRtpSender) {
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    sender.transform = new RTCRtpScriptTransform(worker, { valve: port2 }, [port2]);
  }

  set open(open: boolean) {
    this.#port.postMessage(open);
  }
}

/** The worker's end of a Valve. */
export function throughValve<Frame>(valve: MessagePort): TransformStream<Frame, Frame> {
  let open = false;
  valve.onmessage = ({ data }: MessageEvent<boolean>) => {
    open = data;
  };
  return new TransformStream({
    transform(frame, controller) {
      if (open) controller.enqueue(frame);
    },
  });
}
