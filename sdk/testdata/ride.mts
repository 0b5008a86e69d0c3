// Works in a sandbox until the file `stop` is here, and checks that nothing was lost or done twice.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { existsSync, writeFileSync } from "node:fs";

import { Sandbox } from "stet";

const marks = process.argv[2] ?? "";
const sandbox = await Sandbox.create();
for (let rounds = 1; !existsSync(`${marks}/stop`); rounds++) {
  const data = randomBytes(1500000);
  await sandbox.files.write("data", data);
  // Its first line differs each time that it runs.
  const result = await sandbox.commands.run("date +%N | tee nonce; sleep .1; echo x >>count; wc -l <count");
  assert.equal(result.stdout, `${await sandbox.files.read("nonce")}${String(rounds)}\n`);
  assert.ok(data.equals(await sandbox.files.read("data", { format: "bytes" })));
  writeFileSync(`${marks}/node-${String(rounds)}`, "");
}
await sandbox.kill();
