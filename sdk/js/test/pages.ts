// What the tests of the meeting page share.
import { create, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import type { Page } from "puppeteer-core";
import { ServerMessageSchema } from "../src/gen/signalpb/signal_pb.js";

export const texts = (page: Page, selector: string) =>
  page.$$eval(selector, (all) => all.map((each) => each.textContent?.trim()));

export const pressed = (page: Page) =>
  page.$$eval('footer [aria-pressed="true"]', (all) => all.map((button) => button.id));

/** Stands in for the devices, and counts the tracks that were ever captured and those that still are. */
export function fakeDevices(): void {
  const captured: MediaStreamTrack[] = [];
  const picture = async () => {
    const canvas = document.createElement("canvas");
    canvas.getContext("2d");
    return canvas.captureStream();
  };
  const capture = async ({ audio }: MediaStreamConstraints = {}) => {
    if (location.search.includes("refused")) throw new Error(audio ? "it is in use" : "it is blocked");
    const stream = audio ? new AudioContext().createMediaStreamDestination().stream : await picture();
    captured.push(...stream.getTracks());
    return stream;
  };
  const enumerateDevices = async () => [{ kind: "videoinput" }];
  Object.assign(navigator.mediaDevices, {
    getUserMedia: capture,
    getDisplayMedia: () => capture(),
    enumerateDevices,
  });
  const live = () => captured.filter(({ readyState }) => readyState === "live");
  Object.assign(globalThis, { captures: () => ({ ever: captured.length, live: live().length }) });
}
/** Keeps the page's newest connection to a gateway for `inject`. */
export function noteSocket(): void {
  const { send } = WebSocket.prototype;
  WebSocket.prototype.send = function (data) {
    Object.assign(globalThis, { socket: this });
    send.call(this, data);
  };
}

/** Hands the page a message as if from its gateway, for what would take a real one long to bring about. */
export async function inject(
  page: Page,
  kind: NonNullable<MessageInitShape<typeof ServerMessageSchema>["kind"]>,
): Promise<void> {
  const bytes = toBinary(ServerMessageSchema, create(ServerMessageSchema, { kind }));
  await page.evaluate(`socket.onmessage({ data: new Uint8Array([${bytes}]).buffer })`);
}
