// Counts in memory, in a file, through a child process and in a worker thread until its input ends.
const fs = require('fs'), assert = require('assert'), { execFileSync } = require('child_process');
const { Worker } = require('worker_threads');
const worker = new Worker('const p = require("worker_threads").parentPort; p.on("message", n => p.postMessage(n + 1))', { eval: true });
const seen = [];
let stop = false;
process.stdin.on('end', () => { stop = true; }).resume();
worker.on('message', n => {
  assert.equal(n, seen.push({ n }));
  fs.appendFileSync('log', 'x');
  assert.equal(fs.statSync('log').size, n);
  if (n % 8 == 0) assert.equal(execFileSync('echo', [n]), `${n}\n`);
  console.log('tick');
  if (stop) worker.terminate(); else setTimeout(() => worker.postMessage(n), 2);
});
worker.postMessage(0);
