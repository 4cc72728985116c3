// Bundles the SDK (`node build.js sdk`) or the meeting page (`node build.js page [DIR]`).
import { buildSync } from "esbuild";

const common = { bundle: true, target: "es2022", format: "esm" };

/** Runs esbuild with the gate's worker inlined as text, so that no application has to serve it. */
export function bundle({ absWorkingDir = import.meta.dirname, ...options }) {
  const worker = buildSync({
    ...common,
    absWorkingDir,
    entryPoints: ["src/gate/worker.ts"],
    format: "iife",
    minify: true,
    write: false,
  });
  const define = { GATE_WORKER: JSON.stringify(worker.outputFiles[0].text) };
  return buildSync({ ...common, absWorkingDir, define, ...options });
}

if (process.argv[1] === import.meta.filename) {
  const [what, outdir = "../../internal/web/page"] = process.argv.slice(2);
  const targets = {
    sdk: { entryPoints: ["src/index.ts"], outdir: "dist", packages: "external", sourcemap: true },
    page: {
      entryPoints: ["page/index.html", "page/main.ts", "page/style.css"],
      outdir,
      loader: { ".html": "copy" },
      minify: true,
      banner: { js: "// Built from sdk/js. Includes @bufbuild/protobuf (Apache-2.0 and BSD-3-Clause)." },
    },
  };
  bundle(targets[what]);
}
