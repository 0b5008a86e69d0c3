// A self-checking agent. workloads.go describes what it does.
"use strict";
const { spawn } = require("node:child_process");
const crypto = require("node:crypto");
const fs = require("node:fs");
const http = require("node:http");

const CHUNK = 16384, WORDS = CHUNK / 4, PER_MIB = 64;
const TOOL = 'while read -r n; do [ "$(wc -c <transcript)" -ge "$n" ] || touch torn; done';
/** @type {(name: string, otherwise: number) => number} */
const setting = (name, otherwise) => Number(process.env[name] ?? otherwise);
let rateKiB = setting("RATE_KIB", 5120), sleepMs = setting("SLEEP_MS", 1);

const tool = spawn("sh", ["-c", TOOL], { stdio: ["pipe", "inherit", "inherit"] });
const mask = setting("DENSE", 0) ? -1 : 0x0f0f0f0f, silent = setting("SILENT", 0);

const memoryChunks = setting("MEMORY_MIB", 64) * PER_MIB, fileChunks = setting("FILES_MIB", 64) * PER_MIB;
const versions = new Uint32Array(memoryChunks + fileChunks);
const sums = new Int32Array(versions.length), scratch = new Int32Array(WORDS), fresh = new Int32Array(WORDS / 2);

/** Chooses one of n chunks, and a few far more often than the rest. @param {number} n */
const pick = (n) => Math.floor(n * Math.random() ** 3) * 1000003 % n;

/** @param {number} i @param {Int32Array} chunk */
function sumOf(i, chunk) {
  let sum = versions[i];
  for (let w = 0; w < WORDS; w++) sum = sum + Math.imul(chunk[w], 2 * w + 1) | 0;
  return sum;
}

/** Makes new content for chunk i. @param {number} i @param {Int32Array} chunk */
function renew(i, chunk) {
  crypto.randomFillSync(fresh);
  for (let w = 0, next = 0; w < WORDS; w++) chunk[w] = w & 8 ? 0x44434241 + (w & 7) * 0x04040404 : fresh[next++] & mask;
  sums[i] = sumOf(i, chunk);
  return chunk;
}

const context = Array.from({ length: memoryChunks }, (_, i) => renew(i, new Int32Array(WORDS)));
fs.mkdirSync("work");
for (let f = 0; f < fileChunks / PER_MIB; f++) {
  const file = new Int32Array(PER_MIB * WORDS);
  for (let j = 0; j < PER_MIB; j++) file.set(renew(memoryChunks + f * PER_MIB + j, scratch), j * WORDS);
  fs.writeFileSync(`work/${f}`, file);
}
const transcript = fs.openSync("transcript", "a");
/** @type {{turn: number, text: string}[]} */
const history = [];
const marks = [{ ms: 0, turn: 0 }];
let turn = 0, writes = 0, written = 0, debt = 0, gap = 0, bad = "", thought = 1;
let last = performance.now(), lastTool = last;

/** Checks a chunk, and perhaps gives it a new version. @param {number} i @param {boolean} rewrite */
function visit(i, rewrite) {
  const inFile = i - memoryChunks, at = (inFile % PER_MIB) * CHUNK;
  const fd = inFile < 0 ? -1 : fs.openSync(`work/${Math.floor(inFile / PER_MIB)}`, "r+");
  const whole = fd < 0 || fs.readSync(fd, scratch, 0, CHUNK, at) === CHUNK;
  const chunk = fd < 0 ? context[i] : scratch;
  if (!whole || sumOf(i, chunk) !== sums[i]) bad ||= `chunk ${i} is wrong`;
  if (rewrite) {
    versions[i]++;
    writes++;
    renew(i, chunk);
    if (fd >= 0) fs.writeSync(fd, chunk, 0, CHUNK, at);
  }
  if (fd >= 0) fs.closeSync(fd);
}

function step() {
  const ms = Date.now();
  if (ms - marks[marks.length - 1].ms >= 200 && marks.push({ ms, turn }) > 256) marks.shift();
  const now = performance.now();
  gap = Math.max(gap, now - last - sleepMs);
  debt = Math.min(debt + (now - last) * rateKiB / 16 / 1000, PER_MIB);
  last = now;
  for (let i = 0; i < 50000; i++) thought = Math.imul(thought, 1103515245) + 12345 | 0;
  for (; debt >= 1; debt--) {
    visit(writes % 8 === 7 ? memoryChunks + pick(fileChunks) : pick(memoryChunks), true);
  }
  history[turn++ % 1000] = { turn, text: `thought ${thought}` };
  if (fs.statSync("transcript").size !== written) bad ||= "the transcript disagrees with memory";
  if (!silent) written += fs.writeSync(transcript, `${turn}\n`);
  if (rateKiB > 0 && now - lastTool > 1000) {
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
  else if (request.url?.startsWith("/pace/")) [rateKiB, sleepMs] = request.url.split("/").slice(2).map(Number);
  response.end(JSON.stringify({ turn, gap_ms: gap, bad, marks: request.url === "/marks" ? marks : [] }));
  gap = 0;
}).listen(8080, "127.0.0.1");
step();
