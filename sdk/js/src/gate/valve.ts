import type { CipherOptions } from "../sframe/cipher.js";
import { divert, frameAccess } from "./access.js";
import type { Order } from "./worker.js";

const askAgainMs = 500;
let valves = 0;

/** A keyframe on each layer that is being sent, smallest first, unless its entry is false. Or a small one of a screen, ahead of its whole one. */
export type WantedKeyframe = readonly boolean[] | "sketch";
export type KeyframeRequest = (wanted: WantedKeyframe) => void;

/**
 * Valve drops a sender's encoded frames while it is shut, as it is at first. A sender with no track would send
 * nothing either, but its RTP clock would stop, and a crashed worker's successor tells replays by that clock.
 * In a browser with no access to frames it drops nothing, and a mute rests on the disabled track and on the worker.
 */
export class Valve {
  readonly #id = ++valves;
  readonly #port: MessagePort;

  constructor(
    private readonly worker: Worker,
    sender: RTCRtpSender,
    private readonly needsKeyframe: KeyframeRequest,
    cipher: CipherOptions | undefined,
  ) {
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    port1.onmessage = ({ data }) => needsKeyframe(data);
    divert(sender, worker, { valve: this.#id, port: port2, cipher });
  }

  set open(open: boolean) {
    // In Firefox a frame can overtake what goes through a port.
    this.worker.postMessage({ kind: "valve", valve: this.#id, open } satisfies Order);
  }

  /** Calls `needsKeyframe` if the crash that has just happened calls for one. */
  rescued(screen: boolean): void {
    if (frameAccess() === "none") this.needsKeyframe([]);
    else this.worker.postMessage({ kind: "rescued", valve: this.#id, screen } satisfies Order);
  }

  close(): void {
    this.open = false;
    // Chromium does not end a sender's streams when their connection closes.
    this.worker.postMessage({ kind: "closed", valve: this.#id } satisfies Order);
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
  sent: (frame: Frame) => void = () => {},
): TransformStream<Frame, Frame> {
  let askedAt = Number.NEGATIVE_INFINITY;
  const broken = new Set<number | undefined>();
  return new TransformStream({
    transform(frame, controller) {
      const open = isOpen();
      const layer = frame.type ? frame.getMetadata().synchronizationSource : 0;
      if (open && (frame.type !== "delta" || !broken.has(layer))) {
        broken.delete(layer);
        sent(frame);
        return controller.enqueue(frame);
      }
      broken.add(layer);
      if (!open || performance.now() - askedAt < askAgainMs) return;
      askedAt = performance.now();
      ask();
    },
  });
}
