export default {
  test: {
    fileParallelism: false,
    // Browsers then look for no sound server, which would leave a folder among the temporary files.
    env: { PULSE_SERVER: "unix:/dev/null" },
    testTimeout: 300_000,
    expect: { poll: { timeout: 20_000, interval: 100 } },
  },
};
