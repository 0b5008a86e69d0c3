import assert from "node:assert";
import { once } from "node:events";
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
// @ts-expect-error: only the test installs this package.
import WebSocket from "ws";

const socket = new WebSocket("ws://127.0.0.1:5173", "vite-hmr");
socket.on("close", () => assert.fail("the WebSocket closed"));
await once(socket, "message");
// The watcher ignores what changes during its first scan.
await sleep(5000);
for (let lap = 1; !fs.existsSync("stop"); lap++) {
  const heard = once(socket, "message");
  fs.writeFileSync("main.new", `export const edit: string = "${lap}"; import.meta.hot.accept()`);
  fs.renameSync("main.new", "main.ts");
  assert.match(String(await heard), /main\.ts/);
  assert.match(await (await fetch("http://127.0.0.1:5173/main.ts")).text(), new RegExp(`edit = "${lap}";`));
  console.log(`lap ${lap}`);
  await sleep(300);
}
process.exit(0);
