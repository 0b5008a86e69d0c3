import { posix } from "node:path";

import type { Target } from "./commands.js";
import { collect, newId, retry } from "./connection.js";
import { falseIfMissing } from "./errors.js";

export interface EntryInfo {
  name: string;
  path: string;
  type: "file" | "dir" | "link" | "other";
  size: number;
  mode: number;
}

type File = Pick<EntryInfo, "name" | "type"> & { size?: string; mode?: number };

function entry({ name, type, size, mode = 0 }: File, path: string): EntryInfo {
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
    const query = new URLSearchParams({ name, path, durable: String(durable), request_id: newId() }).toString();
    return retry(() => collect(connection.request(method, `/stet.v1.FileService/Content?${query}`, "application/octet-stream", body)));
  }

  /** Gives a file's contents. */
  read(path: string, options?: { format?: "text" }): Promise<string>;
  read(path: string, options: { format: "bytes" }): Promise<Uint8Array>;
  async read(path: string, options: { format?: "text" | "bytes" } = {}): Promise<string | Uint8Array> {
    const data = await this.content("GET", path);
    return options.format === "bytes" ? data : data.toString();
  }

  /** Replaces a file at once, and makes the directories above it. */
  async write(path: string, data: string | Uint8Array | ArrayBuffer): Promise<void> {
    await this.content("PUT", path, typeof data === "string" ? Buffer.from(data) : data instanceof Uint8Array ? data : new Uint8Array(data));
  }

  /** Describes what is in a directory. */
  async list(path = "."): Promise<EntryInfo[]> {
    const { files = [] } = await this.call<{ files?: File[] }>("ListFiles", path);
    return files.map((file) => entry(file, posix.join(path, file.name)));
  }

  /** Describes a file, or a link itself. */
  async getInfo(path: string): Promise<EntryInfo> {
    return entry(await this.call<File>("StatFile", path), path);
  }

  /** Tells whether there is a file or directory. A missing sandbox is an error. */
  async exists(path: string): Promise<boolean> {
    if (await this.getInfo(path).catch(falseIfMissing)) return true;
    await this.target.connection.call("StetService/Inspect", { name: this.target.name });
    return false;
  }

  /** Makes a directory and those above it, unless they exist. */
  async makeDir(path: string): Promise<void> {
    await this.call("MakeDirectory", path);
  }

  /** Moves a file or directory. */
  async rename(oldPath: string, newPath: string): Promise<void> {
    await this.call("RenameFile", oldPath, newPath);
  }

  /** Removes a file, or a directory with all in it. */
  async remove(path: string): Promise<void> {
    await this.call("RemoveFile", path);
  }
}
