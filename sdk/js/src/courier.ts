import { create } from "@bufbuild/protobuf";
import { sizeDelimitedEncode } from "@bufbuild/protobuf/wire";
import { fromWire } from "./errors.js";
import { ClientMessageSchema } from "./gen/signalpb/signal_pb.js";
import { type Outgoing, Socket } from "./socket.js";
import { backoffMs, sleep } from "./timing.js";

// A room keeps the place of somebody who was there at a crash for five minutes.
const timeoutMs = 300_000;
// In the middle of an upgrade, a withdrawal is `invalid` to some gateways and not to others.
const passedOn = ["unavailable", "invalid"];

/** Gets a session's last messages to some gateway, over connections of their own. It goes on after the call has closed. */
export async function deliver(urls: readonly string[], messages: Outgoing[]): Promise<void> {
  const deadline = performance.now() + timeoutMs;
  for (let tries = 0; performance.now() < deadline; tries++) {
    if (await deliverTo(urls[tries % urls.length] ?? "", messages)) return;
    if (tries + 1 >= urls.length) await sleep(backoffMs(tries + 1));
  }
}

/** Resolves with whether the gateway took them: it answered a ping behind them, or knows the session to be over. */
function deliverTo(url: string, messages: Outgoing[]): Promise<boolean> {
  return new Promise((resolve) => {
    const end = (taken: boolean) => {
      socket.close();
      resolve(taken);
    };
    const socket = new Socket(url, {
      opened: () => {
        for (const message of messages) socket.send(message);
        socket.ping();
      },
      position: () => 0n,
      message: ({ kind }) => kind.case === "closed" && end(!passedOn.includes(fromWire(kind.value).code)),
      pong: () => end(true),
      silent: () => {},
      lost: () => end(false),
    });
  });
}

/**
 * Sends a session's last messages from a page that is going away, and does not learn whether they arrive.
 * Firefox closes a page's WebSockets before `pagehide`, or drops what is sent on them then.
 */
export function sendBeacon(url: string, messages: Outgoing[]): void {
  const bytes = messages.flatMap((kind) => [
    ...sizeDelimitedEncode(ClientMessageSchema, create(ClientMessageSchema, { kind })),
  ]);
  // When a tab is closed, Firefox loses about half of the beacons whose body is a Blob.
  navigator.sendBeacon(url.replace(/^ws/, "http"), new Uint8Array(bytes));
}
