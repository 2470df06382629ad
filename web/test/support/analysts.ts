// What researchers and member groups do away from the pages.

import { execFile } from "node:child_process";
import { cpSync, existsSync } from "node:fs";
import { dirname } from "node:path";
import { promisify } from "node:util";
import { type Network, PROGRAM } from "./network.ts";

/** Runs the command, which may fail. */
export const command = ({ dir }: Network, ...words: string[]) =>
  new Promise<{ code: unknown; text: string }>((done) =>
    execFile(PROGRAM, ["--network", dir, ...words], (error, text) => done({ code: error?.code ?? 0, text })),
  );

/** Runs analyst.py, with the module that was built beside the command. */
export async function python({ dir }: Network, ...words: string[]) {
  const folder = `${dir}/python/ledgerline`;
  if (!existsSync(folder)) {
    const built = ["so", "dylib"].map((kind) => `${dirname(PROGRAM)}/lib_native.${kind}`).find(existsSync);
    cpSync("../python/ledgerline", folder, { recursive: true });
    cpSync(built!, `${folder}/_native.abi3.so`);
  }
  const env = { ...process.env, PYTHONPATH: dirname(folder) };
  return JSON.parse((await promisify(execFile)("python3", ["test/support/analyst.py", dir, ...words], { env })).stdout);
}

export async function signAs({ run, dir }: Network, groups: number[], ...words: string[]) {
  for (const group of groups) await run("group", "--key", `${dir}/keys/group-${group}.key`, ...words);
}

let driversSoFar = 0;

/** Eight trips of an hour for each of some new drivers. A study holds out each one's first. */
export function crowd(city: string, drivers: number, cents: number, fare = "4000"): string[] {
  return Array.from({ length: drivers }, () => driversSoFar++).flatMap((driver) =>
    [1, 2, 3, 4, 5, 6, 7, 8].map(
      (day) =>
        `d${driver},2025-06-0${day}T12:00:00-05:00,${city},lyft,ride,3600,0,${5000 + 9 * day + driver},${cents},0,0,${fare},100`,
    ),
  );
}

export function load({ run, write }: Network, ...crowds: string[][]) {
  const header =
    "driver_id,started_at,city,platform,service,duration_s,wait_s,distance_m,base_pay_cents,tip_cents,bonus_cents," +
    "rider_fare_cents,surge_pct";
  return run("load", write("crowd.csv", [header, ...crowds.flat()].join("\n")));
}
