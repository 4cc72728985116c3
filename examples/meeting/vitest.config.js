export default { test: { fileParallelism: false, testTimeout: 300_000, expect: { poll: { timeout: 20_000, interval: 100 } } } };
