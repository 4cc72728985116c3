// The last release, from this repository's history.
import { execSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { join } from "node:path";

export const release = "614bbe3f";

/** Calls a function with a folder that holds the release's SDK and its probe. */
export function withReleasedSdk<Result>(use: (folder: string) => Result): Result {
  const sdk = join(import.meta.dirname, "..");
  const folder = mkdtempSync(join(sdk, "node_modules/.released-"));
  try {
    execSync(`git archive ${release} src test/probe.ts page | tar -x -C "${folder}"`, { cwd: sdk });
    return use(folder);
  } finally {
    rmSync(folder, { recursive: true });
  }
}
