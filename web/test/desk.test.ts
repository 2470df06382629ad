// The desk, and what its folder tells whoever reads it later.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync, readdirSync, rmSync, statSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { PROGRAM, startNetwork } from "./support/network.ts";
import { uberExport } from "./support/week.ts";

const apply = (url: string, pseudonym: string, invitation?: string) =>
  fetch(`${url}v1/enrol`, { method: "POST", body: JSON.stringify({ pseudonym, invitation }) });
const desk = (url: string) => async (pseudonym: string, invitation?: string) =>
  (await apply(url, pseudonym, invitation)).status;
const stranger = () => randomBytes(32).toString("hex");

test("an invitation is spent once, and leaves no trace of who spent it or when", async (context) => {
  const { dir, url, run, stop } = await startNetwork("--nodes 4 --committee 4");
  context.after(stop);
  const enrol = desk(url);
  const files = () =>
    readdirSync(dir, { withFileTypes: true })
      .filter((it) => it.isDirectory() && it.name !== "nodes")
      .flatMap(({ name }) => readdirSync(`${dir}/${name}`).map((file) => `${dir}/${name}/${file}`));

  const invitations = await run("web", "invite", "--count", "20");
  const [before, enrolled] = [files(), [] as string[]];
  for (const { invitation } of invitations) {
    const rivals = [1, 2, 3].map(stranger);
    const statuses = await Promise.all(rivals.map((pseudonym) => enrol(pseudonym, invitation)));
    assert.deepEqual([...statuses].sort(), [200, 422, 422]);
    enrolled.push(rivals[statuses.indexOf(200)]);
  }
  for (const pseudonym of enrolled) assert.equal(await enrol(pseudonym), 200);

  assert.deepEqual(files(), before, "a driver has a file, whose times and inode tell of it");
  const register = readFileSync(`${dir}/desk/register`).toString("hex");
  assert.equal(register, `0000000014000000${enrolled.sort().join("")}`);
});

test("a key that has saved trips is restored though the register is old or lost", async (context) => {
  const { dir, url, run, write, stop } = await startNetwork("--nodes 4 --committee 4");
  context.after(stop);
  const [enrol, register, key] = [desk(url), `${dir}/desk/register`, `${dir}/own.key`];
  const [{ key: pseudonym }] = await run("key", "new", key);
  const [{ invitation }] = await run("web", "invite");
  const old = readFileSync(register);
  const { enrolment } = await (await apply(url, pseudonym, invitation)).json();
  writeFileSync(key, `${enrolment}\n`, { flag: "a" });
  await run("contribute", write("week.zip", uberExport("Miami", 3).zip), "--key", key);

  for (const mishap of [() => writeFileSync(register, old), () => rmSync(register)]) {
    mishap();
    assert.deepEqual(await (await apply(url, pseudonym)).json(), { enrolment });
    assert.equal(await enrol(stranger()), 422);
  }
});

test("open bug P122, expected to fail: an invitation stays spent under an old register", async (context) => {
  const { dir, url, run, stop } = await startNetwork("--nodes 4 --committee 4");
  context.after(stop);
  const [enrol, register] = [desk(url), `${dir}/desk/register`];
  const [{ invitation }] = await run("web", "invite");
  const old = readFileSync(register);
  assert.equal(await enrol(stranger(), invitation), 200);
  writeFileSync(register, old);
  const status = await enrol(stranger(), invitation);
  assert.throws(() => assert.equal(status, 422), { actual: 200 });
});

test("wrong codes do not make the desk read its register, and new invitations do", async (context) => {
  const { dir, run, stop } = await startNetwork("--nodes 4 --committee 4");
  const server = spawn(PROGRAM, ["--network", dir, "--json", "web", "serve", "--listen", "127.0.0.1:0"]);
  context.after(() => (server.kill(), stop()));
  const enrol = desk(JSON.parse((await once(createInterface(server.stdout), "line"))[0]).url);
  const bytesRead = () => Number(/rchar: (\d+)/.exec(readFileSync(`/proc/${server.pid}/io`, "utf8"))![1]);

  const [first] = await run("web", "invite", "--count", "15000");
  assert.equal(await enrol(stranger(), first.invitation), 200);
  const before = bytesRead();
  for (let tries = 0; tries < 100; tries++) assert.equal(await enrol(stranger(), "0000"), 422);
  const readings = (bytesRead() - before) / statSync(`${dir}/desk/register`).size;
  assert.ok(readings < 5, `it was read ${readings} times`);
  assert.equal(await enrol(stranger(), (await run("web", "invite"))[0].invitation), 200);
});
