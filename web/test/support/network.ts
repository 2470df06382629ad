// A local network with two gateways, and the cooperative's server in front of it.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import type { Charter } from "../../src/pool/charter.ts";

export const PROGRAM = resolve(process.env.LEDGERLINE ?? "../target/debug/ledgerline");

export type Network = Awaited<ReturnType<typeof startNetwork>>;

/** `options` are those of `local up`. All is stopped and deleted at `stop`, or when this process dies. */
export async function startNetwork(options: string) {
  const dir = mkdtempSync(join(tmpdir(), "ledgerline-web-"));
  const script = `read -r _; "$0" --network "$1" --json web serve --listen 127.0.0.1:0 --pages dist &
    read -r _; kill $!; "$0" local down "$1" >/dev/null; rm -rf "$1"`;
  const janitor = spawn("sh", ["-c", script, PROGRAM, dir], { detached: true, stdio: ["pipe", "pipe", "inherit"] });
  const stop = () => Promise.all([once(janitor, "exit"), janitor.stdin.end()]);

  /** Runs a command, and returns its JSON lines. */
  const run = async (...words: string[]) => {
    const { stdout } = await promisify(execFile)(PROGRAM, ["--network", dir, "--json", ...words]);
    return stdout.split("\n").flatMap((line) => (line ? [JSON.parse(line)] : []));
  };
  const write = (name: string, text: string | Uint8Array) => (writeFileSync(join(dir, name), text), join(dir, name));

  try {
    await run("local", "up", dir, "--gateways", "2", ...options.split(" "));
    // Their keys decide which half of a split drivers fall in, and which buckets of the sums test.
    write("keys/drivers.key", "01".repeat(32));
    janitor.stdin.write("\n");
    const [line] = await once(createInterface(janitor.stdout), "line", { signal: AbortSignal.timeout(180_000) });
    const url: string = JSON.parse(line).url;
    const charter: Charter = await (await fetch(`${url}charter.json`)).json();
    const invite = async () => `${url}#invitation=${(await run("web", "invite"))[0].invitation}`;
    return { dir, url, charter, run, write, invite, stop };
  } catch (error) {
    await stop();
    throw error;
  }
}
