import { defineConfig } from "vitest/config";

export default defineConfig({
  test: {
    // Browsers and a cluster fill a small machine, so the limits only tell "slow" from "never".
    fileParallelism: false,
    testTimeout: 120_000,
    hookTimeout: 600_000,
    expect: { poll: { timeout: 20_000, interval: 100 } },
  },
});
