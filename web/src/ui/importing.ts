// Fetching the importer, which is larger than all the rest of the page.

import { Refusal } from "../pool/trouble.ts";
import { importsOf } from "../trips/importer.ts";
import { t } from "./language.ts";

/** The build names it for its contents, so that no page gets another release's. */
declare const IMPORTER: string;

let compiled: Promise<WebAssembly.Module> | undefined;

/** It may be begun while the file is still being looked for. */
export function fetchImporter(): Promise<WebAssembly.Module> {
  // Not every host knows the type of the file, which compiling it as it comes would need.
  compiled ??= fetch(IMPORTER).then(async (reply) => WebAssembly.compile(await reply.arrayBuffer()));
  compiled.catch(() => (compiled = undefined));
  return compiled;
}

/** Each file gets an instance of its own, whose memory goes with it. */
export async function newImporter(): Promise<WebAssembly.Instance> {
  if (typeof WebAssembly === "undefined")
    throw new Refusal(
      t("This browser has WebAssembly turned off, which reading a file needs. Allow it for this site."),
    );
  const module = await fetchImporter().catch(() => {
    throw new Refusal(t("The reader of files did not load. Check your connection, and reload the page."));
  });
  return WebAssembly.instantiate(module, importsOf(module));
}
