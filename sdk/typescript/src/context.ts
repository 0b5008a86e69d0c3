import { createReadStream } from "node:fs";
import { lstat, readdir, readFile, readlink } from "node:fs/promises";
import { join } from "node:path";

import { Ignore } from "./ignore.js";
import { refuse } from "./options.js";

const block = 512;
const small = 1 << 20;

const padding = (size: number): Buffer => Buffer.alloc((block - (size % block)) % block);

/** Returns a header of tar's whose names are in the PAX records before it. */
function header(type: string, mode: number, size: number): Buffer {
  const bytes = Buffer.alloc(block);
  bytes.write("file", 0);
  bytes.write(mode.toString(8).padStart(7, "0"), 100);
  bytes.write(size.toString(8).padStart(11, "0"), 124);
  bytes.write(`        ${type}`, 148);
  bytes.write("ustar\x0000", 257);
  bytes.write(`${bytes.reduce((sum, byte) => sum + byte).toString(8).padStart(6, "0")}\0`, 148);
  return bytes;
}

function record(key: string, value: string | number): string {
  const text = ` ${key}=${String(value)}\n`;
  const length = Buffer.byteLength(text); // The record's length counts its own digits.
  return String(length + String(length + String(length).length).length) + text;
}

async function* entries(top: string, below: string, ignore: Ignore, above: ReadonlySet<number>): AsyncGenerator<Buffer> {
  for (const base of (await readdir(join(top, below))).sort()) {
    const [name, path] = [below + base, join(top, below, base)];
    const { hidden, matches } = ignore.judge(name, above);
    if (hidden && !ignore.mayShowUnder(name)) continue;
    const stats = await lstat(path);
    if (hidden && !stats.isDirectory()) continue;
    if (!stats.isFile() && !stats.isDirectory() && !stats.isSymbolicLink()) continue;
    let left = stats.isFile() ? stats.size : 0;
    const link = stats.isSymbolicLink() ? record("linkpath", await readlink(path)) : "";
    const records = Buffer.from(record("path", name) + record("size", left) + record("mtime", Math.floor(stats.mtimeMs / 1000)) + link);
    yield Buffer.concat([header("x", 0, records.length), records, padding(records.length), header(stats.isFile() ? "0" : link ? "2" : "5", stats.mode & 0o7777, 0)]);
    if (stats.isDirectory()) yield* entries(top, `${name}/`, ignore, matches);
    if (left === 0) continue;
    // A stream for each small file would take most of the time.
    const pieces: AsyncIterable<Buffer> | Buffer[] = left > small ? createReadStream(path, { end: left - 1, highWaterMark: small }) : [(await readFile(path)).subarray(0, left)];
    for await (const piece of pieces) {
      left -= piece.length;
      yield piece;
    }
    if (left > 0) refuse(`${path} shrank while it was read: try again`);
    yield padding(stats.size);
  }
}

/**
 * Yields a build's directory as a tar archive.
 * @internal
 */
export async function* pack(directory: string, dockerignore: Buffer): AsyncGenerator<Buffer> {
  yield* entries(directory, "", new Ignore(dockerignore), new Set());
  yield Buffer.alloc(2 * block);
}
