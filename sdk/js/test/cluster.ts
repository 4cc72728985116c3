import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { expect } from "vitest";
import { Dev } from "../page/dev.js";

export const repository = join(import.meta.dirname, "../../..");

export function build(folder: string, ...packages: string[]): void {
  execFileSync("go", ["build", "-o", folder, ...packages], { cwd: repository, stdio: "inherit" });
}

/** What the Go participant has seen so far. */
export interface GuestReport {
  /** Whole, decodable frames by "NAME camera", and audio frames by "NAME microphone". */
  frames: Record<string, number>;
  /** The highest packet index on a video slot. */
  videoIndex: number;
  comings: number;
  goings: number;
  /** Frames that were in the clear, or under another key. */
  undecryptable: number;
}

/** Cluster is `lantern dev`. */
export class Cluster {
  dev!: Dev;
  origin = "";
  gateways: string[] = [];
  readonly #folder = mkdtempSync(join(tmpdir(), "lantern-browser-"));
  readonly #children: ChildProcess[] = [];
  #logs = "";
  #credentials = "";

  /** Unless it is given another program, it builds this checkout's. */
  constructor(private readonly program?: string) {}

  async start(env: Record<string, string> = {}): Promise<void> {
    if (this.program) copyFileSync(this.program, join(this.#folder, "lantern"));
    else build(this.#folder, "./cmd/lantern", "./internal/web/testguest");
    const { stdout } = this.#spawn("lantern", ["dev"], env);
    for await (const line of createInterface(stdout)) {
      this.origin ||= /Meeting page +(http:\/\/[^/]+)/.exec(line)?.[1] ?? "";
      this.#credentials ||= /Credentials +(.+)/.exec(line)?.[1] ?? "";
      this.#logs = /Logs +(.+)/.exec(line)?.[1] ?? "";
      if (this.#logs) break;
    }
    if (!this.origin) throw new Error("lantern dev did not start");
    stdout.resume();
    this.dev = new Dev(this.origin);
    this.gateways = (await this.dev.config())?.gateways ?? [];
  }

  /** Waits until every process is back from its fault. */
  async whole(): Promise<void> {
    await expect.poll(async () => (await this.dev.config())?.down).toEqual([]);
  }

  /** A token with other grants than `lantern dev` gives. */
  token(room: string, identity: string, grants: string): string {
    const flags = ["--credentials", this.#credentials, "--room", room, "--identity", identity];
    return execFileSync(join(this.#folder, "lantern"), ["token", ...flags, "--grant", grants], {
      encoding: "utf8",
    }).trim();
  }

  /** The folder that the recorder writes to. */
  get recordings(): string {
    return join(this.#logs, "recordings");
  }

  /** The origin of a gateway's HTTP. */
  get api(): string {
    return new URL(this.gateways[0] ?? "").origin.replace(/^ws/, "http");
  }

  /** Runs a command that calls the admin API. */
  admin(...args: string[]): string {
    const flags = ["--credentials", this.#credentials, "--gateway", this.api];
    return execFileSync(join(this.#folder, "lantern"), [...args, ...flags], { encoding: "utf8" });
  }

  rooms(...args: string[]): string {
    return this.admin("rooms", ...args);
  }

  /** Adds a participant that uses the Go client, and returns the function that asks what it has seen. */
  async guest(
    room: string,
    name: string,
    keys: number[] = [],
    silent = false,
  ): Promise<() => Promise<GuestReport>> {
    const { stdin, stdout } = this.#spawn("testguest", this.gateways, {
      SILENT: silent ? "yes" : "",
      KEYS: keys.map((fill) => Buffer.alloc(32, fill).toString("hex")).join(" "),
      TOKEN: await this.dev.token(room, name),
    });
    const lines = createInterface(stdout)[Symbol.asyncIterator]();
    return async () => {
      stdin.write("\n");
      return JSON.parse((await lines.next()).value);
    };
  }

  /** Adds Go participants who only send a camera, and returns what stops them. They are named by their pictures' sizes, such as "50x33". */
  async crowd(room: string, length: number): Promise<() => void> {
    const names = Array.from({ length }, (_, n) => `${50 + 2 * (n % 8)}x${33 + Math.floor(n / 8)}`);
    const tokens = await Promise.all(names.map((name) => this.dev.token(room, name)));
    const child = this.#spawn("testguest", this.gateways, { CROWD: tokens.join(" ") });
    return () => void child.stdin.end();
  }

  /** Names the worker that has a media port. */
  workerAt(port: number): string {
    const started = new RegExp(`worker started.* media=.*:${port}\\b`);
    const logOf = (worker: string) => readFileSync(join(this.#logs, `${worker}.log`), "utf8");
    return ["w1", "w2", "w3"].find((worker) => started.test(logOf(worker))) ?? "";
  }

  /** The end of each worker's log, for a failure's report. */
  workerLogs(): string {
    const tail = (file: string) =>
      readFileSync(join(this.#logs, file), "utf8").split("\n").slice(-8).join("\n");
    const files = readdirSync(this.#logs).filter((file) => file.startsWith("w"));
    return files.map((file) => `${file}:\n${tail(file)}`).join("");
  }

  async stop(): Promise<void> {
    for (const child of this.#children.reverse()) {
      if (child.kill("SIGTERM")) await once(child, "exit");
    }
    rmSync(this.#folder, { recursive: true });
  }

  #spawn(program: string, args: string[], env: Record<string, string>) {
    const child = spawn(join(this.#folder, program), args, {
      env: { ...process.env, ...env },
      stdio: ["pipe", "pipe", "inherit"],
    });
    this.#children.push(child);
    return child;
  }
}
