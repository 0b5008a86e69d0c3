import { posix } from "node:path";
import { pipeline } from "node:stream";
import { ReadableStream } from "node:stream/web";
import { createGunzip } from "node:zlib";

import type { Target } from "./commands.js";
import { Attempts, collect, newId, retry } from "./connection.js";
import { entry, type EntryInfo, type File, type WriteInfo } from "./entries.js";
import { FileNotFoundError } from "./errors.js";
import { checkOptions, type NoOptions, refuse } from "./options.js";
import { contentsOf, type FileData, repeatable } from "./upload.js";
import { type FilesystemEvent, WatchHandle, type WatchOptions } from "./watch.js";

const octets = "application/octet-stream";
const anyDepth = 4096;

export interface ReadOptions {
  /** The contents travel compressed. */
  gzip?: boolean;
}

export interface WriteOptions extends ReadOptions {
  metadata?: Record<string, string>;
}

/** One of several files to write. */
export interface WriteEntry {
  path: string;
  data: FileData;
}

/** The files of one sandbox. Relative paths start in its working directory. */
export class Filesystem {
  /** Where "." and "~" lead. */
  private readonly starts = new Map<string, string>();

  /** @internal */
  constructor(private readonly target: Target) {}

  private call<Answer>(method: string, path: string, fields: object = {}): Promise<Answer> {
    const { connection, name, durable } = this.target;
    return connection.call(`FileService/${method}`, { name, path, durable, requestId: newId(), ...fields });
  }

  private url(path: string, { gzip, metadata = {} }: WriteOptions): string {
    const { name, durable } = this.target;
    if (typeof path !== "string") refuse("a path must be a string");
    const query = new URLSearchParams({ name, path, durable: String(durable), request_id: newId() });
    if (gzip) query.set("encoding", "gzip");
    for (const [key, value] of Object.entries(metadata)) query.append("metadata", key.includes("=") ? refuse(`invalid metadata key ${key}`) : `${key}=${value}`);
    return `/stet.v1.FileService/Content?${query.toString()}`;
  }

  private async absolute(path: string): Promise<string> {
    if (path.startsWith("/")) return path;
    const [start, rest] = path.startsWith("~/") ? ["~", path.slice(2)] : [".", path];
    const dir = this.starts.get(start) ?? (await this.getInfo(start)).path;
    this.starts.set(start, dir);
    return `/${`${dir}/${rest}`.split("/").filter((part) => part && part !== ".").join("/")}`;
  }

  /** Gives a file's contents. A failover in the middle of a stream fails that with "unavailable". */
  read(path: string, options?: ReadOptions & { format?: "text" }): Promise<string>;
  read(path: string, options: ReadOptions & { format: "bytes" }): Promise<Uint8Array>;
  read(path: string, options: ReadOptions & { format: "stream" }): Promise<ReadableStream<Uint8Array>>;
  async read(path: string, options: ReadOptions & { format?: string } = {}): Promise<string | Uint8Array | ReadableStream<Uint8Array>> {
    checkOptions(options, { format: ["text", "bytes", "stream"], gzip: "boolean" });
    const [url, call] = [this.url(path, options), new Attempts(this.target.name)];
    const attempt = (): AsyncIterable<Buffer> => {
      const reply = this.target.connection.request("GET", url, octets, undefined, undefined, call);
      return options.gzip ? pipeline(reply, createGunzip(), () => undefined) : reply; // A failure reaches the reader.
    };
    if (options.format === "stream") return retry(() => opened(attempt()[Symbol.asyncIterator]()));
    const data = await retry(() => collect(attempt()));
    return options.format === "bytes" ? data : data.toString();
  }

  /** Replaces a file at once, and makes the directories above it. */
  write(path: string, data: FileData, options?: WriteOptions): Promise<WriteInfo>;
  /** Writes several files, one after another. */
  write(files: WriteEntry[], options?: WriteOptions): Promise<WriteInfo[]>;
  async write(first: string | WriteEntry[], second?: unknown, third?: WriteOptions): Promise<WriteInfo | WriteInfo[]> {
    const options = (Array.isArray(first) ? second : third) as WriteOptions | undefined;
    checkOptions(options, { gzip: "boolean", metadata: "plain object of strings" });
    const files = (Array.isArray(first) ? first : [{ path: first, data: second }]).map(async (file) => {
      checkOptions(file, { path: "string", data: "any" });
      return { path: file.path, url: this.url(file.path, options ?? {}), contents: await contentsOf(file.data) };
    });
    const { connection, name } = this.target;
    const written: WriteInfo[] = [];
    for (const { path, url, contents } of await Promise.all(files)) {
      written.push({ name: posix.basename(path), path: await this.absolute(path), type: "file", metadata: options?.metadata });
      await repeatable(contents, options?.gzip ?? false, (body) => {
        const call = new Attempts(name);
        return retry(() => collect(connection.request("PUT", url, octets, body(), undefined, call)));
      });
    }
    return Array.isArray(first) ? written : (written[0] as WriteInfo);
  }

  private async tree(path: string, depth?: number): Promise<File[]> {
    return (await this.call<{ files?: File[] }>("ListFiles", path, { depth })).files ?? [];
  }

  /** Describes what is in a directory, down to a depth. */
  async list(path = ".", options: { depth?: number } = {}): Promise<EntryInfo[]> {
    checkOptions(options, { depth: "number" });
    if (options.depth === 0) refuse("depth should be at least 1");
    return (await this.tree(path, options.depth)).map(entry);
  }

  /** Describes a file, or a link itself. */
  async getInfo(path: string, options?: NoOptions): Promise<EntryInfo> {
    checkOptions(options, {});
    return entry(await this.call<File>("StatFile", path));
  }

  /** Tells whether there is a file or directory. A missing sandbox is an error. */
  async exists(path: string, options?: NoOptions): Promise<boolean> {
    try {
      return Boolean(await this.getInfo(path, options));
    } catch (error) {
      if (error instanceof FileNotFoundError) return false;
      throw error;
    }
  }

  /** Makes a directory and those above it, and tells whether it was missing. */
  async makeDir(path: string, options?: NoOptions): Promise<boolean> {
    const missing = !(await this.exists(path, options));
    await this.call("MakeDirectory", path);
    return missing;
  }

  /** Moves a file or directory, and describes it. */
  async rename(oldPath: string, newPath: string, options?: NoOptions): Promise<EntryInfo> {
    const before = await this.getInfo(oldPath, options);
    const path = await this.absolute(typeof newPath === "string" ? newPath : refuse("a path must be a string"));
    await this.call("RenameFile", oldPath, { to: newPath });
    // The sandbox may take the file away at once, and the move has happened all the same.
    return this.getInfo(path).catch(() => ({ ...before, name: posix.basename(path), path }));
  }

  /** Removes a file, or a directory with all in it. */
  async remove(path: string, options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    await this.call("RemoveFile", path);
  }

  /** Tells `onEvent` of the changes in a directory from now on. */
  async watchDir(path: string, onEvent: (event: FilesystemEvent) => unknown, options: WatchOptions = {}): Promise<WatchHandle> {
    checkOptions(options, { recursive: "boolean", includeEntry: "boolean", onExit: "function" });
    if (typeof onEvent !== "function") refuse("give a function that takes the events");
    const root = (await this.getInfo(path)).path;
    const look = (): Promise<File[]> => this.tree(root, options.recursive ? anyDepth : 1);
    return new WatchHandle(root, await look(), look, onEvent, options);
  }
}

/** Makes a stream of a reply, once its first piece has come. */
async function opened(pieces: AsyncIterator<Buffer>): Promise<ReadableStream<Uint8Array>> {
  let first: IteratorResult<Buffer> | undefined = await pieces.next();
  return new ReadableStream({
    async pull(stream) {
      const piece = first ?? (await pieces.next());
      first = undefined;
      if (piece.done) stream.close();
      else stream.enqueue(piece.value);
    },
    async cancel() {
      await pieces.return?.();
    },
  });
}
