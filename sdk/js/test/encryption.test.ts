// End-to-end encryption, between both browsers and the Go client.
import type { Page } from "puppeteer-core";
import { expect, onTestFinished, test } from "vitest";
import type { Room } from "../src/index.js";
import type { Engine } from "./browsers.js";
import { withoutFrameAccess, withoutScriptTransforms } from "./imitations.js";
import { fakeDevices, pressed, texts } from "./pages.js";
import { type JoinOptions, Participant, total } from "./participant.js";
import { useRig } from "./rig.js";
import { connected, visitors } from "./visitors.js";

const rig = useRig();

async function join(engine: Engine, room: string, name: string, options?: JoinOptions): Promise<Participant> {
  const participant = await Participant.join(rig, engine, room, name, options);
  onTestFinished(() => participant.leave());
  return participant;
}

const setKeys = ({ page }: Participant, keys: number[]) =>
  page.evaluate((fills) => probe.room.setEncryptionKeys(probe.keys(fills)), keys);

const undecryptable = ({ page }: Participant) => page.evaluate(() => [...probe.room.undecryptable.values()]);

test("an encrypted call holds through a kill, a change of key, a drain and a move", async () => {
  const [ada, bob, go] = await Promise.all([
    join("chromium", "secret", "ada", { keys: [1], host: true }),
    join("firefox", "secret", "bob", { keys: [1] }),
    rig.cluster.guest("secret", "go", [1, 2]),
  ]);
  await Promise.all([ada.publish({ width: 640, fps: 15 }), bob.publish()]);
  const flowing = async () => {
    const before = (await go()).frames;
    await Promise.all([
      ada.sees("bob camera", "go camera"),
      bob.sees("ada camera", "go camera"),
      ada.hears(2),
      bob.hears(2),
    ]);
    for (const stream of ["ada camera", "ada microphone", "bob camera", "bob microphone"])
      await expect
        .poll(async () => (await go()).frames[stream], { message: stream })
        .toBeGreaterThan((before[stream] ?? 0) + 5);
  };
  await flowing();
  expect((await ada.stats("outbound-rtp", "video")).length).toBeGreaterThan(1);
  for (const fault of ["kill", "drain"] as const) {
    const worker = await ada.worker();
    await rig.cluster.dev.fault(fault, worker, 1);
    await expect.poll(() => ada.worker()).not.toBe(worker);
    await flowing();
    await Promise.all([setKeys(ada, [2, 1]), setKeys(bob, [2, 1]), rig.cluster.whole()]);
  }
  for (const each of [ada, bob]) expect(await each.events(/^(error|closed|left)/)).toEqual([]);
  expect((await go()).undecryptable).toBe(0);

  // Frames of this room, whose epoch is the higher, are then still being decrypted when the next room's come.
  await ada.page.workers()[0]?.evaluate(`{
    const decrypt = crypto.subtle.decrypt.bind(crypto.subtle);
    const held = new Promise((resolve) => (globalThis.release = resolve));
    crypto.subtle.decrypt = (...args) => held.then(() => decrypt(...args));
  }`);
  await ada.page.evaluate(() =>
    new Promise((resolve) => setTimeout(resolve, 200)).then(() =>
      probe.room.move("everybody", "secret group 1"),
    ),
  );
  await expect.poll(() => ada.events(/^moved/)).toHaveLength(1);
  await ada.page.workers()[0]?.evaluate("release()");
  await Promise.all([ada.sees("bob camera"), bob.sees("ada camera")]);
});

test("nothing is played without its key or in the clear, and everybody is told why", async () => {
  const [ada, wrong, keyless] = await Promise.all([
    join("chromium", "keys", "ada", { keys: [1], host: true, prepare: withoutScriptTransforms }),
    join("firefox", "keys", "wrong", { keys: [2] }),
    join("chromium", "keys", "keyless"),
  ]);
  await Promise.all([ada.publish(), keyless.publish()]);
  await expect.poll(() => undecryptable(ada)).toEqual(["unencrypted", "unencrypted"]);
  await expect
    .poll(async () => (await undecryptable(wrong)).sort())
    .toEqual(["unencrypted", "unencrypted", "wrong_key", "wrong_key"]);
  expect(await undecryptable(keyless)).toEqual(["no_key", "no_key"]);
  for (const each of [ada, wrong, keyless]) {
    expect([...(await each.inbound("audio")), ...(await each.inbound("video"))], each.name).toEqual([]);
    expect(await each.events(/^error/)).toEqual(
      Array(each === wrong ? 2 : 1).fill(expect.stringMatching(/^error undecryptable/)),
    );
  }
  const sounds = await keyless.stats<RTCInboundRtpStreamStats>("inbound-rtp", "audio");
  expect(total(sounds, ({ bytesReceived = 0 }) => bytesReceived)).toBe(0);

  const refusals = await ada.page.evaluate(async () => {
    const { room } = probe;
    const withOptions = (options: object) => () =>
      new (room.constructor as typeof Room)({ url: "ws://127.0.0.1", token: "", ...options });
    const attempts = [
      withOptions({ encryptionKeys: undefined }),
      withOptions({ encryptionKey: probe.keys([1])[0] }),
      ...[[], probe.keys([0]), [new Uint8Array(16).fill(1)], ["password"]].map(
        (keys) => () => room.setEncryptionKeys(keys as Uint8Array[]),
      ),
      () => probe.film({ width: 320, fps: 1, codec: "h264" }),
      () => room.startRecording(),
    ];
    return Promise.all(
      attempts.map((attempt) =>
        Promise.resolve()
          .then<unknown>(attempt)
          .catch(({ code }) => code),
      ),
    );
  });
  expect(new Set(refusals)).toEqual(new Set(["invalid"]));

  await setKeys(wrong, [2, 1]);
  await Promise.all([wrong.sees("ada camera"), wrong.hears(1)]);
  await expect.poll(() => undecryptable(wrong)).toEqual(["unencrypted", "unencrypted"]);
  await setKeys(ada, [3]);
  await expect.poll(() => undecryptable(wrong)).toHaveLength(4);
});

test("a browser that cannot encrypt does not join", async () => {
  await expect(join("chromium", "unable", "ada", { keys: [1], prepare: withoutFrameAccess })).rejects.toThrow(
    /cannot encrypt/,
  );
});

test("the meeting page's invitation carries the key, and nobody without it sends unawares", async () => {
  const enter = async (address: string, ...boxes: string[]): Promise<Page> => {
    const page = await rig.browsers.open("chromium", address);
    onTestFinished(() => page.browserContext().close());
    await page.waitForSelector("#lobby:not([hidden])");
    await page.evaluate(fakeDevices);
    for (const control of [...boxes, "#enter"]) await page.click(control);
    return page;
  };
  const host = await enter(`${rig.cluster.origin}/?room=page`, "#encrypt", "#synthetic");
  await host.waitForSelector("#meeting:not([hidden]) #encrypted:not([hidden])");
  const invitation = await host.evaluate(
    () =>
      new Promise<string>((resolve) => {
        navigator.clipboard.writeText = async (text) => resolve(text);
        document.querySelector<HTMLElement>("#invite")?.click();
      }),
  );
  const [guest, cut] = await Promise.all([enter(invitation), enter(invitation.replace(/#.*/, ""))]);
  await guest.waitForFunction(() =>
    [...document.querySelectorAll(".tile")].some(
      (tile) => !tile.textContent?.includes("(you)") && tile.querySelector("video")?.videoWidth,
    ),
  );
  await expect.poll(() => texts(cut, "#notice")).toEqual([expect.stringMatching(/lacks its key/)]);

  const stranger = await enter(`${rig.cluster.origin}/?room=page`);
  await expect.poll(() => texts(stranger, ".paused")).toContain("Encrypted, and you have no key");
  expect(await texts(stranger, "#key-trouble")).toEqual([expect.stringMatching(/you have no key/)]);
  expect(await pressed(stranger)).toEqual([]);
  expect(await stranger.evaluate("captures().ever")).toBe(0);
});

test("an address that lacks its key is refused at every try", async () => {
  const page = await visitors(rig).open("room=keyless&encrypted", "Ada");
  for (let tries = 0; tries < 2; tries++) {
    await Promise.all([page.waitForNavigation(), page.locator("#enter").click()]);
    await expect.poll(() => texts(page, "#notice")).toEqual([expect.stringMatching(/lacks its key/)]);
  }
});

test("the meeting page keeps a key for its room, and for no other", async () => {
  const page = await visitors(rig).open("room=first", "Ada");
  const keyIn = async (room: string) => {
    await page.goto(`${rig.cluster.origin}/?room=${room}`);
    await page.waitForSelector("#lobby:not([hidden])");
    await page.$eval("#encrypt", (box) => void Object.assign(box, { checked: true }));
    await page.click("#enter");
    await connected(page);
    return page.evaluate(() => sessionStorage.getItem("key"));
  };
  const first = await keyIn("first");
  expect(await keyIn("first")).toBe(first);
  expect(await keyIn("second")).not.toBe(first);
});

test("a page leaves a room that has not taken its encryption", async () => {
  const options = { keys: [1], prepare: () => probe.hideEncryption() };
  await expect(Participant.join(rig, "chromium", "ignored", "ada", options)).rejects.toThrow(
    "upgrade finish",
  );
});
