import { execFileSync } from "node:child_process";
import { launch } from "puppeteer-core";

const which = (program: string) => execFileSync("which", [program], { encoding: "utf8" }).trim();

export const openBrowser = (engine?: string) =>
  launch(
    engine === "firefox"
      ? {
          browser: "firefox",
          executablePath: which(process.env.FIREFOX ?? "firefox-esr"),
          extraPrefsFirefox: {
            "media.autoplay.default": 0,
            "media.navigator.streams.fake": true,
            "media.peerconnection.ice.loopback": true,
            "media.peerconnection.ice.obfuscate_host_addresses": false,
            "permissions.default.microphone": 1,
            "permissions.default.camera": 1,
          },
        }
      : {
          executablePath: which(process.env.CHROMIUM ?? "chromium"),
          args: [
            "--allow-loopback-in-peer-connection",
            "--autoplay-policy=no-user-gesture-required",
            "--disable-audio-output",
            "--disable-component-update",
            "--disable-features=WebRtcHideLocalIpsWithMdns",
            "--disable-gpu",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--use-fake-device-for-media-stream=fps=30",
            "--use-fake-ui-for-media-stream",
            ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
          ],
        },
  );
