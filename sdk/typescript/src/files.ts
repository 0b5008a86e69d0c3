import { types } from "node:util";

import type { Target } from "./commands.js";
import { Attempts, collect, newId, retry } from "./connection.js";
import { falseIfMissing } from "./errors.js";
import { checkOptions, type NoOptions, refuse } from "./options.js";

export interface EntryInfo {
  name: string;
  /** Absolute. */
  path: string;
  type: "file" | "dir" | "link" | "other";
  size: number;
  mode: number;
}

/** The contents of a file. */
export type FileData = string | ArrayBuffer | ArrayBufferView | Blob;

async function bytesOf(data: unknown): Promise<Uint8Array> {
  if (typeof data === "string") return Buffer.from(data);
  if (ArrayBuffer.isView(data)) return new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
  if (types.isAnyArrayBuffer(data)) return new Uint8Array(data);
  if (data instanceof Blob) return new Uint8Array(await data.arrayBuffer());
  return refuse("a file's contents must be a string, bytes or a Blob");
}

type File = Pick<EntryInfo, "name" | "path" | "type"> & { size?: string; mode?: number };

function entry({ name, path, type, size, mode = 0 }: File): EntryInfo {
  return { name, path, type, size: Number(size ?? 0), mode };
}

/** The files of one sandbox. Relative paths start in its working directory. */
export class Filesystem {
  /** @internal */
  constructor(private readonly target: Target) {}

  private call<Answer>(method: string, path: string, to?: string): Promise<Answer> {
    const { connection, name, durable } = this.target;
    return connection.call(`FileService/${method}`, { name, path, to, durable, requestId: newId() });
  }

  private content(method: string, path: string, body?: Uint8Array): Promise<Buffer> {
    const { connection, name, durable } = this.target;
    if (typeof path !== "string") refuse("a path must be a string");
    const query = new URLSearchParams({ name, path, durable: String(durable), request_id: newId() }).toString();
    const call = new Attempts(name);
    return retry(() => collect(connection.request(method, `/stet.v1.FileService/Content?${query}`, "application/octet-stream", body, undefined, call)));
  }

  /** Gives a file's contents. */
  read(path: string, options?: { format?: "text" }): Promise<string>;
  read(path: string, options: { format: "bytes" }): Promise<Uint8Array>;
  async read(path: string, options: { format?: "text" | "bytes" } = {}): Promise<string | Uint8Array> {
    checkOptions(options, { format: ["text", "bytes"] });
    const data = await this.content("GET", path);
    return options.format === "bytes" ? data : data.toString();
  }

  /** Replaces a file at once, and makes the directories above it. */
  write(path: string, data: FileData, options?: NoOptions): Promise<void>;
  /** Writes several files, one after another. */
  write(files: { path: string; data: FileData }[], options?: NoOptions): Promise<void>;
  async write(first: string | { path: string; data: FileData }[], second?: unknown, third?: NoOptions): Promise<void> {
    checkOptions(Array.isArray(first) ? second : third, {});
    const files = (Array.isArray(first) ? first : [{ path: first, data: second }]).map(async (file) => {
      checkOptions(file, { path: "string", data: "any" });
      return { path: file.path, bytes: await bytesOf(file.data) };
    });
    for (const { path, bytes } of await Promise.all(files)) await this.content("PUT", path, bytes);
  }

  /** Describes what is in a directory. */
  async list(path = ".", options?: NoOptions): Promise<EntryInfo[]> {
    checkOptions(options, {});
    const { files = [] } = await this.call<{ files?: File[] }>("ListFiles", path);
    return files.map(entry);
  }

  /** Describes a file, or a link itself. */
  async getInfo(path: string, options?: NoOptions): Promise<EntryInfo> {
    checkOptions(options, {});
    return entry(await this.call<File>("StatFile", path));
  }

  /** Tells whether there is a file or directory. A missing sandbox is an error. */
  async exists(path: string, options?: NoOptions): Promise<boolean> {
    checkOptions(options, {});
    if (await this.getInfo(path).catch(falseIfMissing)) return true;
    await this.target.connection.call("StetService/Inspect", { name: this.target.name });
    return false;
  }

  /** Makes a directory and those above it, unless they exist. */
  async makeDir(path: string, options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    await this.call("MakeDirectory", path);
  }

  /** Moves a file or directory. */
  async rename(oldPath: string, newPath: string, options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    await this.call("RenameFile", oldPath, newPath);
  }

  /** Removes a file, or a directory with all in it. */
  async remove(path: string, options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    await this.call("RemoveFile", path);
  }
}
