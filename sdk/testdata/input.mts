// Gives commands input in calls side by side until the file `stop` is here, and checks that each piece arrives once.
import assert from "node:assert/strict";
import { existsSync, writeFileSync } from "node:fs";

import { Sandbox } from "stet";

const marks = String(process.argv[2]);
const lines = Array.from({ length: 8 }, (_, n) => `${String(n)}\n`.repeat(20_000));
const sandbox = await Sandbox.create();
const { commands } = sandbox;
for (let rounds = 1; !existsSync(`${marks}/stop`); rounds++) {
  const sort = await commands.run("sort", { background: true, stdin: true });
  await Promise.all(lines.map((line, n) => (n % 2 ? sort.sendStdin(line) : commands.sendStdin(sort.id, line))));
  await sort.closeStdin();
  assert.ok((await sort.wait()).stdout === lines.join(""));
  writeFileSync(`${marks}/node-${String(rounds)}`, "");
}
await sandbox.kill();
