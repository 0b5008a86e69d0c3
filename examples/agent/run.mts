// Runs the agent from TypeScript. Start it in this directory.
import { readdir, readFile } from "node:fs/promises";

import { Sandbox } from "stet";

const sandbox = await Sandbox.create({ envs: { MODEL_URL: process.env.MODEL_URL ?? "" } });
try {
  for (const name of await readdir("app")) {
    if (name.endsWith(".py")) await sandbox.files.write(name, await readFile(`app/${name}`));
  }
  await sandbox.commands.run("python3 agent.py", { onStdout: (text) => process.stdout.write(text) });
  process.stdout.write(await sandbox.files.read("result.txt"));
} finally {
  await sandbox.kill();
}
