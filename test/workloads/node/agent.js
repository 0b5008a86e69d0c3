// A self-checking agent. workloads.go describes what it does.
"use strict";
const { spawn } = require("node:child_process");
const crypto = require("node:crypto");
const fs = require("node:fs");
const http = require("node:http");

const CHUNK = 16384, PER_MIB = 64, POOL = 16 << 20;
const TOOL = 'while read -r n; do [ "$(wc -c <transcript)" -ge "$n" ] || touch torn; done';
/** @type {(name: string, otherwise: number) => number} */
const setting = (name, otherwise) => Number(process.env[name] ?? otherwise);
const chunksPerMs = setting("RATE_KIB", 5120) / 16 / 1000, sleepMs = setting("SLEEP_MS", 1);

const tool = spawn("sh", ["-c", TOOL], { stdio: ["pipe", "inherit", "inherit"] });
const pool = crypto.randomBytes(POOL);
const mask = setting("DENSE", 0) ? 255 : 15;
for (let i = 0; i < POOL; i++) pool[i] = i & 32 ? 65 + (i & 31) : pool[i] & mask;

const memoryChunks = setting("MEMORY_MIB", 64) * PER_MIB, fileChunks = setting("FILES_MIB", 64) * PER_MIB;
const versions = new Uint32Array(memoryChunks + fileChunks);
/** @param {number} i */
function expected(i) {
  const at = (i * 1000003 + versions[i] * 7919) % (POOL - CHUNK);
  return pool.subarray(at, at + CHUNK);
}
const context = Array.from({ length: memoryChunks }, (_, i) => Buffer.from(expected(i)));
fs.mkdirSync("work");
for (let f = 0; f < fileChunks / PER_MIB; f++) {
  fs.writeFileSync(`work/${f}`, Buffer.concat(Array.from({ length: PER_MIB }, (_, j) => expected(memoryChunks + f * PER_MIB + j))));
}
const transcript = fs.openSync("transcript", "a");
const scratch = Buffer.alloc(CHUNK);
/** @type {{turn: number, text: string}[]} */
const history = [];
let turn = 0, writes = 0, written = 0, debt = 0, gap = 0, bad = "", thought = 1;
let last = performance.now(), lastTool = last;

/** Checks a chunk, and perhaps gives it a new version. @param {number} i @param {boolean} rewrite */
function visit(i, rewrite) {
  const inFile = i - memoryChunks, at = (inFile % PER_MIB) * CHUNK;
  const fd = inFile < 0 ? -1 : fs.openSync(`work/${Math.floor(inFile / PER_MIB)}`, "r+");
  const whole = fd < 0 || fs.readSync(fd, scratch, 0, CHUNK, at) === CHUNK;
  if (!whole || !expected(i).equals(fd < 0 ? context[i] : scratch)) bad ||= `chunk ${i} is wrong`;
  if (rewrite) {
    versions[i]++;
    writes++;
    if (fd < 0) expected(i).copy(context[i]);
    else fs.writeSync(fd, expected(i), 0, CHUNK, at);
  }
  if (fd >= 0) fs.closeSync(fd);
}

function step() {
  const now = performance.now();
  gap = Math.max(gap, now - last - sleepMs);
  debt = Math.min(debt + (now - last) * chunksPerMs, PER_MIB);
  last = now;
  for (let i = 0; i < 50000; i++) thought = Math.imul(thought, 1103515245) + 12345 | 0;
  for (; debt >= 1; debt--) {
    visit(writes % 8 === 7 ? memoryChunks + crypto.randomInt(fileChunks) : crypto.randomInt(memoryChunks), true);
  }
  history[turn++ % 1000] = { turn, text: `thought ${thought}` };
  if (fs.statSync("transcript").size !== written) bad ||= "the transcript disagrees with memory";
  written += fs.writeSync(transcript, `${turn}\n`);
  if (chunksPerMs > 0 && now - lastTool > 1000) {
    lastTool = now;
    tool.stdin.write(`${written}\n`);
  }
  if (sleepMs > 0) setTimeout(step, sleepMs);
  else setImmediate(step);
}

function check() {
  for (let i = 0; i < versions.length; i++) visit(i, false);
  if (versions.reduce((a, b) => a + b, 0) !== writes) bad ||= "the versions disagree with their count";
  if (fs.existsSync("torn") || tool.exitCode !== null) bad ||= "the tool shell disagrees";
  last = performance.now();
}

http.createServer((request, response) => {
  if (request.url === "/check") check();
  response.end(JSON.stringify({ turn, gap_ms: gap, bad }));
  gap = 0;
}).listen(8080, "127.0.0.1");
step();
