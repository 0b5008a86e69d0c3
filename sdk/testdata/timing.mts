// Prints how many milliseconds each call takes, and checks its answer.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";

import { readFeed, Sandbox } from "stet";

const [inputs = "", durable] = process.argv.slice(2);

async function timed<T>(name: string, call: () => Promise<T>): Promise<T> {
  const began = performance.now();
  const result = await call();
  console.log(name, String(performance.now() - began));
  return result;
}

async function backUp(source: Sandbox, suffix: string): Promise<void> {
  await timed(`export${suffix}`, () => source.export(`${inputs}/export`));
  const imported = await timed(`import${suffix}`, () => Sandbox.import(`${inputs}/export`));
  assert.ok((await imported.isRunning()) && (await imported.kill()));
}

async function newest(after: number): Promise<number> {
  for await (const record of readFeed({ after })) after = record.cursor;
  return after;
}

const sandbox = await timed("create", () => Sandbox.create({ durable: durable === "true", metadata: { k: "v" } }));
for (const [size, repeats] of [["1KB", 9], ["200MB", 1]] as const) {
  const data = readFileSync(`${inputs}/${size}`);
  for (let i = 0; i < repeats; i++) {
    await timed(`write-${size}`, () => sandbox.files.write("f", data));
    assert.ok(data.equals(await timed(`read-${size}`, () => sandbox.files.read("f", { format: "bytes" }))));
  }
}
await backUp(sandbox, "-200MB");
await sandbox.files.remove("f");
for (let port = 8000; port < 8009; port++) {
  assert.ok(port in (await timed("publish", () => sandbox.publish(port))).urls);
  assert.equal((await timed("list-labelled", () => Sandbox.list({ query: { metadata: { k: "v" } } }))).length, 1);
  assert.equal((await timed("inspect", () => sandbox.getInfo())).state, "running");
  assert.equal((await timed("command", () => sandbox.commands.run(["echo", "hi"]))).stdout, "hi\n");
}
const output = await timed("output-100MB", () => sandbox.commands.run(["sh", "-c", "yes 123456789 | head -c 100000000"]));
assert.ok(output.stdout === "123456789\n".repeat(10000000));
await sandbox.checkpoint();
await timed("pause", () => sandbox.pause());
assert.ok(!(await sandbox.isRunning()));
await timed("resume", () => sandbox.resume());
const copy = await timed("fork", () => sandbox.fork());
assert.ok((await copy.isRunning()) && (await timed("kill", () => copy.kill())));
await backUp(sandbox, "");
assert.equal((await timed("update", () => sandbox.update({ memoryMB: 2048 }))).state, "running");
await timed("restart", () => sandbox.restart());
assert.ok((await sandbox.isRunning()) && (await sandbox.kill()));
const fresh = await timed("template", () => Sandbox.fromTemplate("template"));
const last = await newest(0);
assert.ok((await timed("feed", () => newest(last - 1))) >= last && (await fresh.kill()));
