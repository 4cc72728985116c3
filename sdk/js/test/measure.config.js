import { defineConfig } from "vitest/config";
import tests from "../vitest.config.js";

export default defineConfig({
  test: {
    ...tests.test,
    include: ["test/*.measure.ts"],
    maxWorkers: 1,
    testTimeout: 0,
    disableConsoleIntercept: true,
  },
});
