// The desk, and what its folder tells whoever reads it later.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { startNetwork } from "./support/network.ts";

test("an invitation is spent once, and leaves no trace of who spent it or when", async (context) => {
  const { dir, url, run, stop } = await startNetwork("--nodes 4 --committee 4");
  context.after(stop);
  const enrol = async (pseudonym: string, invitation?: string) =>
    (await fetch(`${url}v1/enrol`, { method: "POST", body: JSON.stringify({ pseudonym, invitation }) })).status;
  const files = () =>
    readdirSync(dir, { withFileTypes: true })
      .filter((it) => it.isDirectory() && it.name !== "nodes")
      .flatMap(({ name }) => readdirSync(`${dir}/${name}`).map((file) => `${dir}/${name}/${file}`));

  const invitations = await run("web", "invite", "--count", "20");
  const [before, enrolled] = [files(), [] as string[]];
  for (const { invitation } of invitations) {
    const rivals = [1, 2, 3].map(() => randomBytes(32).toString("hex"));
    const statuses = await Promise.all(rivals.map((pseudonym) => enrol(pseudonym, invitation)));
    assert.deepEqual([...statuses].sort(), [200, 422, 422]);
    enrolled.push(rivals[statuses.indexOf(200)]);
  }
  for (const pseudonym of enrolled) assert.equal(await enrol(pseudonym), 200);

  assert.deepEqual(files(), before, "a driver has a file, whose times and inode tell of it");
  const register = readFileSync(`${dir}/desk/register`).toString("hex");
  assert.equal(register, `0000000014000000${enrolled.sort().join("")}`);
});
