import { type FileHandle, open, unlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { PassThrough, Readable } from "node:stream";
import { pipeline } from "node:stream/promises";
import { promisify, types } from "node:util";
import { createGzip, gzip } from "node:zlib";

import { newId } from "./connection.js";
import { refuse } from "./options.js";

const pieceSize = 1 << 20;
const quickly = { level: 1 };

/** The contents of a file. Node's streams and the web's are async iterables. */
export type FileData = string | ArrayBuffer | ArrayBufferView | Blob | AsyncIterable<Uint8Array | string> | ReadableStream;

type Contents = Uint8Array | AsyncIterable<Uint8Array>;

/** Takes hold of a stream, which Node may otherwise let flow, or drain, while nobody reads it. */
function held(stream: Readable): Readable {
  const buffer = new PassThrough({ objectMode: true });
  pipeline(stream, buffer).catch(() => undefined); // A failure reaches the reader.
  return buffer;
}

/** Refuses what is no file's contents. It must be called in the tick in which the data was given. */
export async function contentsOf(data: unknown): Promise<Contents> {
  if (typeof data === "string") return Buffer.from(data);
  if (ArrayBuffer.isView(data)) return new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
  if (types.isAnyArrayBuffer(data)) return new Uint8Array(data);
  if (data instanceof Blob) return new Uint8Array(await data.arrayBuffer());
  if (data instanceof Readable) return held(data);
  if (typeof data === "object" && data && Symbol.asyncIterator in data) return data as AsyncIterable<Uint8Array>;
  return refuse("a file's contents must be a string, bytes, a Blob or a stream");
}

async function* piecesOf(file: FileHandle): AsyncGenerator<Uint8Array> {
  for (let position = 0; ; ) {
    const { buffer, bytesRead } = await file.read(Buffer.allocUnsafe(pieceSize), 0, pieceSize, position);
    if (bytesRead === 0) return;
    position += bytesRead;
    yield buffer.subarray(0, bytesRead);
  }
}

/** Calls `send` with what gives the body anew for each attempt. For that a stream is first copied to a temporary file. */
export async function repeatable(contents: Contents, compressed: boolean, send: (body: () => Contents) => Promise<unknown>): Promise<void> {
  if (contents instanceof Uint8Array) {
    const bytes = compressed ? await promisify(gzip)(contents, quickly) : contents;
    await send(() => bytes);
    return;
  }
  const path = join(tmpdir(), `stet-${newId()}`);
  const copy = await open(path, "wx+", 0o600);
  try {
    await unlink(path);
    const keep = (pieces: AsyncIterable<Uint8Array>): Promise<void> => writeFile(copy, pieces);
    await (compressed ? pipeline(contents, createGzip(quickly), keep) : keep(contents));
    await send(() => piecesOf(copy));
  } finally {
    await copy.close();
  }
}
