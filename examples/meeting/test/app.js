import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { expect, onTestFinished } from "vitest";
import { room, sign } from "../tokens.js";

/** Starts a program, and returns the function that waits for a match in what it prints. */
export function start(program, ...args) {
  const child = spawn(program, args, { stdio: ["ignore", "pipe", "inherit"] });
  onTestFinished(() => child.kill() && once(child, "exit"));
  let printed = "";
  child.stdout.on("data", (text) => (printed += text));
  const find = async (pattern) => {
    await expect.poll(() => printed).toMatch(pattern);
    return pattern.exec(printed)[1];
  };
  return Object.assign(find, { pid: child.pid });
}

/** Runs `lantern dev` and the app's server until the test ends. */
export async function startApp() {
  const dev = start("build/lantern", "dev");
  const panel = await dev(/Meeting page +(http:\/\/[^/]+)/);
  const signal = await dev(/Gateways +(\S+)/);
  const gateway = `http://${new URL(signal).host}`;
  const credentials = await dev(/Credentials +(.+)/);
  const logs = await dev(/Logs +(.+)/);
  onTestFinished(({ task }) => {
    if (task.result.state === "fail") console.log(execFileSync("sh", ["-c", "sort w*.log | tail -n 60"], { cwd: logs, encoding: "utf8" }));
  });
  const app = start("node", "server.js", "--gateway", signal, "--credentials", credentials, "--port", "0");
  const [guestLink, hostLink] = [await app(/Guests: (\S+)/), await app(/Host: (\S+)/)];
  const lantern = (command, verb, ...flags) =>
    execFileSync("build/lantern", [command, verb, "town-hall", "--gateway", gateway, "--credentials", credentials, ...flags], { encoding: "utf8" });
  const show = (...flags) => lantern("rooms", "show", ...flags);
  const admin = (method, path) =>
    fetch(`${gateway}/v1/rooms/${room}${path}`, { method, headers: { Authorization: `Bearer ${sign(credentials, "test", { grants: { admin: true } })}` } });
  return { admin, panel, gateway, guestLink, hostLink, lantern, show };
}
