// Builds the pages into dist/. Each file also gets a gzipped twin, for servers that look for one.

import { createHash } from "node:crypto";
import { cpSync, readFileSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";

const PAGES = [
  { file: "index", script: "driver", title: "pool your pay, and keep it private" },
  { file: "research", script: "research", title: "ask the pool" },
  { file: "status", script: "status", title: "the network" },
];

rmSync("dist", { recursive: true, force: true });
cpSync("static", "dist", { recursive: true });
for (const { file, script, title } of PAGES) {
  writeFileSync(
    `dist/${file}.html`,
    readFileSync("page.html", "utf8").replace("TITLE", title).replace("SCRIPT", script),
  );
}
const languages: Record<string, string> = { "en-US": "English" };
for (const file of readdirSync("languages")) {
  cpSync(`languages/${file}`, `dist/${file}`);
  languages[file.replace(".json", "")] = JSON.parse(readFileSync(`languages/${file}`, "utf8")).name;
}
const importer = `importer-${createHash("sha256").update(readFileSync("importer.wasm")).digest("hex").slice(0, 8)}.wasm`;
cpSync("importer.wasm", `dist/${importer}`);
await build({
  entryPoints: [
    ...PAGES.map(({ script }) => ({ in: `src/${script}/main.tsx`, out: script })),
    { in: "src/ui/style.css", out: "style" },
  ],
  outdir: "dist",
  bundle: true,
  splitting: true,
  minify: true,
  define: { LANGUAGES: JSON.stringify(languages), IMPORTER: JSON.stringify(importer) },
  format: "esm",
  target: ["chrome103", "firefox100", "safari16"],
  // The HPKE library falls back on this module outside browsers.
  external: ["crypto"],
});
for (const name of readdirSync("dist")) writeFileSync(`dist/${name}.gz`, gzipSync(readFileSync(`dist/${name}`)));
