import { availableParallelism } from "node:os";
import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    // Each file's browsers and cluster fill about six cores. The limits only tell "slow" from "never".
    maxWorkers: Math.min(Math.ceil(availableParallelism() / 8), 3),
    // Browsers then look for no sound server, which would leave a folder among the temporary files.
    env: { PULSE_SERVER: "unix:/dev/null" },
    testTimeout: 120_000,
    hookTimeout: 600_000,
    expect: { poll: { timeout: 20_000, interval: 100 } },
  },
});
