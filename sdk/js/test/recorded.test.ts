// Recorders and WHEP players leave a room in its better codecs, and follow it to VP8.
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { handOff, hideNewCodecs } from "./codecs.js";
import { Participant, sleep, smallCamera } from "./participant.js";
import { useRig } from "./rig.js";
import { cells, readCells } from "./stamp.js";

const rig = useRig();

interface Recording {
  id: string;
  location: string;
  holes: unknown[];
  files: { name: string; holes: unknown[] }[];
}

const recordings = (...args: string[]): Recording =>
  JSON.parse(rig.cluster.admin("recordings", ...args, "--wait", "--json"));

/** Plays a file, and returns its codec and when each of its pictures was captured. A tile is "WIDTH:HEIGHT:X:Y". */
function play(file: string, tile = "iw:ih") {
  const run = (program: string, args: string) =>
    execFileSync(program, ["-v", "error", "-i", file, ...args.split(" ")]);
  const row = `crop=${tile},crop=iw:2:0:ih/8,scale=${cells}:1:flags=neighbor`;
  const rows = run(
    "ffmpeg",
    `-xerror -an -vf ${row} -fps_mode passthrough -enc_time_base 1:1000 -pix_fmt gray -f rawvideo -`,
  );
  const times = Array.from({ length: rows.length / cells }, (_, n) =>
    readCells((cell) => rows[n * cells + cell], Date.now()),
  );
  return {
    codec: String(run("ffprobe", "-select_streams v -show_entries stream=codec_name -of csv=p=0")).trim(),
    times,
  };
}

/** Every picture must be whole, and they must cover a time with no second missing. */
function expectWhole(times: (number | undefined)[], from: number, to: number) {
  expect(times).not.toContain(undefined);
  const all = [from, ...(times as number[]).filter((at) => at > from && at < to), to];
  const steps = all.slice(1).map((at, n) => at - (all[n] ?? at));
  expect(Math.min(...steps)).toBeGreaterThanOrEqual(0);
  expect(Math.max(...steps)).toBeLessThan(1500);
}

/** Opens a page that uses nothing but the browser. It plays by WHEP, or with a mode publishes VP9 by WHIP. */
async function connect(room: string, identity: string, scalabilityMode?: string) {
  const page = await rig.browsers.open("chromium");
  onTestFinished(() => page.browserContext().close());
  return page.evaluateHandle(
    async (url, token, scalabilityMode) => {
      const peer = new RTCPeerConnection();
      const sendEncodings = [{ scalabilityMode, maxBitrate: 500_000 }];
      if (scalabilityMode)
        peer.addTransceiver(probe.picture({ width: 640, fps: 30 }), { direction: "sendonly", sendEncodings });
      else peer.addTransceiver("video", { direction: "recvonly" });
      await peer.setLocalDescription();
      const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/sdp" };
      const response = await fetch(url, { method: "POST", headers, body: peer.localDescription?.sdp });
      await peer.setRemoteDescription({ type: "answer", sdp: await response.text() });
      return peer;
    },
    `${rig.cluster.api}/v1/${scalabilityMode ? "whip?codec=vp9" : "whep"}`,
    rig.cluster.token(room, identity, scalabilityMode ? "publish" : "subscribe"),
    scalabilityMode,
  );
}

/** Adds a player, and returns what waits for its new pictures in a codec. */
async function playByWhep(room: string) {
  const peer = await connect(room, "player");
  const read = () =>
    peer.evaluate(async (peer) => {
      const all = await peer.getStats();
      const { framesDecoded = 0, codecId = "" } =
        [...all.values()].find(({ type }) => type === "inbound-rtp") ?? {};
      return { framesDecoded, codec: all.get(codecId)?.mimeType.toLowerCase() };
    });
  return async (codec: string) => {
    await expect.poll(async () => (await read()).codec).toBe(`video/${codec}`);
    const { framesDecoded } = await read();
    await expect.poll(async () => (await read()).framesDecoded).toBeGreaterThan(framesDecoded + 10);
  };
}

test.each([
  { engine: "chromium", source: "camera", better: "vp9" },
  { engine: "firefox", source: "camera", better: "vp9" },
  { engine: "chromium", source: "screen", better: "av1" },
] as const)(
  "a $source from $engine is recorded and played in $better through a crash and a drain, and then in VP8",
  async ({ engine, source, better }) => {
    const room = `${source} of ${engine}`;
    const ada = await Participant.join(rig, engine, room, "ada");
    onTestFinished(() => ada.leave());
    const plays = await playByWhep(room);
    const codec = source === "screen" ? better : undefined;
    await ada.page.evaluate((camera) => probe.film(camera), { ...smallCamera, source, codec });
    await plays(better);
    const [programme, tracks] = [
      ["--layout", "single", "--height", "360"],
      ["--format", "tracks"],
    ].map((flags) => recordings("start", room, ...flags).id) as [string, string];
    const from = Date.now();
    for (const fault of ["kill", "drain"] as const) {
      await handOff(rig, ada, fault);
      await plays(better);
    }
    const old = await Participant.join(rig, "chromium", room, "old", { prepare: hideNewCodecs });
    onTestFinished(() => old.leave());
    await plays("vp8");
    await sleep(1500);
    const to = Date.now() - 500;

    const [film, each] = [programme, tracks].map((id) => recordings("stop", room, id)) as [
      Recording,
      Recording,
    ];
    expect([film, each, ...film.files, ...each.files].flatMap(({ holes }) => holes)).toEqual([]);
    const runs = each.files.map(({ name }) => play(join(each.location, name)));
    expect(runs.map(({ codec }) => codec)).toEqual([better, "vp8"]);
    expectWhole(
      runs.flatMap(({ times }) => times),
      from,
      to,
    );
    // A programme opens with a card, until its first picture has come.
    const { times } = play(join(film.location, "recording.mp4"));
    expectWhole(times.slice(times.findIndex(Boolean)), from, to);
  },
);

test("listeners are drawn whole at half their rate, whatever layers their browsers send", async () => {
  const room = "layers";
  const ada = await Participant.join(rig, "chromium", room, "ada", { videoSlots: 0 });
  onTestFinished(() => ada.leave());
  await ada.page.evaluate(() => probe.speak());
  for (const [engine, codec] of [
    ["chromium", "vp8"],
    ["chromium", "vp9"],
    ["firefox", "vp9"],
  ] as const) {
    const listener = await Participant.join(rig, engine, room, `${engine} ${codec}`, { videoSlots: 0 });
    onTestFinished(() => listener.leave());
    // Its smaller layer is too large for a thumbnail, and so has every frame.
    await listener.page.evaluate((codec) => probe.film({ width: 704, fps: 30, codec }), codec);
  }
  for (const mode of ["L2T3", "L2T3_KEY"]) await connect(room, mode, mode);
  const { id } = recordings("start", room);
  await sleep(2000);
  const from = Date.now();
  await sleep(3000);
  const to = Date.now() - 500;
  const { location, files } = recordings("stop", room, id);
  expect(files.flatMap(({ holes }) => holes)).toEqual([]);
  for (let row = 0; row < 5; row++) {
    const { times } = play(join(location, "recording.mp4"), `248:140:1028:${2 + 144 * row}`);
    const since = times.slice(times.findIndex((at = 0) => at > from));
    expectWhole(since, from, to);
    expect(new Set(since).size / since.length, `the share of new pictures in row ${row}`).toBeLessThan(0.8);
  }
});
