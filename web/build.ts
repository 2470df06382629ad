// Builds the pages into dist/. Each file also gets a gzipped twin, for servers that look for one.

import { cpSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";

rmSync("dist", { recursive: true, force: true });
cpSync("static", "dist", { recursive: true });
await build({
  entryPoints: {
    driver: "src/driver/main.tsx",
    research: "src/research/main.tsx",
    status: "src/status/main.tsx",
    style: "src/ui/style.css",
  },
  outdir: "dist",
  bundle: true,
  minify: true,
  format: "esm",
  target: ["chrome103", "firefox100", "safari16"],
  // The HPKE library falls back on this module outside browsers.
  external: ["crypto"],
});
for (const name of readdirSync("dist")) writeFileSync(`dist/${name}.gz`, gzipSync(readFileSync(`dist/${name}`)));
