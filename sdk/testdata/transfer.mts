// Makes a transfer of one kind for each line of its input, which has a seed, a file in the sandbox and two files here. It answers with an empty line or the error.
import { readFileSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { type CommandResult, Sandbox } from "stet";

const sandbox = await Sandbox.connect("a");
const { commands, files } = sandbox;
let state = 1;

async function dawdle(): Promise<void> {
  state = (state * 48271) % 2147483647;
  if (state % 10 === 0) await sleep(state % 31);
}

function whole(result: CommandResult): string {
  if (result.truncated) throw new Error("the start of the output is missing");
  return result.stdout;
}

const transfers: Record<string, (remote: string, data: Buffer) => Promise<string | Uint8Array>> = {
  upload: (remote, data) => files.write(remote, data).then(() => ""),
  download: (remote) => files.read(remote, { format: "bytes" }),
  output: async (remote) => whole(await commands.run(["cat", remote], { onStdout: dawdle })),
  async echo(_, data) {
    const cat = await commands.run(["cat"], { background: true, stdin: true });
    const onlooker = await commands.connect(cat.id);
    const write = async (): Promise<void> => {
      for (let at = 0; at < data.length; at += 300_001) await cat.sendStdin(data.subarray(at, at + 300_001));
      await cat.closeStdin();
    };
    const [owned, watched] = await Promise.all([cat.wait({ onStdout: dawdle }).then(whole), onlooker.wait({ onStdout: dawdle }).then(whole), write()]);
    return owned === watched ? owned : owned + watched;
  },
  async gateway(_, data) {
    const reply = await fetch(await sandbox.getUrl(8000), { method: "POST", body: data.toString() });
    const text = Buffer.from(await reply.arrayBuffer());
    if (!reply.ok) throw new Error(text.toString());
    return text;
  },
};

const transfer = transfers[String(process.argv[2])];
if (!transfer) throw new Error("no such kind of transfer");
console.log("");
for await (const line of createInterface({ input: process.stdin })) {
  const [seed, remote = "", source = "", target = ""] = line.split(" ");
  state = 1 + Number(seed);
  try {
    writeFileSync(target, await transfer(remote, readFileSync(source)));
    console.log("");
  } catch (error) {
    console.log(JSON.stringify(String(error)));
  }
}
