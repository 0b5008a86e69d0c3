import assert from "node:assert";
import { execFileSync, fork } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

const self = fileURLToPath(import.meta.url);
if (!isMainThread) {
  parentPort.on("message", (n) => {
    for (let i = 0; i < n; i++) Atomics.add(workerData, 0, 1);
    parentPort.postMessage(n);
  });
} else if (process.send) {
  process.once("message", (text) => process.send(String(text).toUpperCase(), () => process.exit(7)));
} else {
  http.createServer((req, res) => res.end(req.url.slice("/echo/".length))).listen(8080, "127.0.0.1");
  const counter = new BigInt64Array(new SharedArrayBuffer(8));
  const hire = () => new Worker(self, { workerData: new Int32Array(counter.buffer) });
  const workers = [hire(), hire(), hire()];
  for (let lap = 1; !fs.existsSync("stop"); lap++) {
    const child = fork(self), answer = once(child, "message"), closed = once(child, "close");
    child.send("x".repeat(500000));
    await Promise.all(workers.map((worker) => (worker.postMessage(100000), once(worker, "message"))));
    assert.equal(counter[0], BigInt(lap * 300000));
    await workers.shift().terminate();
    workers.push(hire());
    assert.equal((await answer)[0], "X".repeat(500000));
    assert.equal((await closed)[0], 7);
    assert.equal(String(execFileSync("echo", [String(lap)])), `${lap}\n`);
    console.log(`lap ${lap}`);
    await sleep(300);
  }
  process.exit(0);
}
