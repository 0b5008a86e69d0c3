/** A file that has been written. */
export interface WriteInfo {
  name: string;
  /** Absolute. */
  path: string;
  type: "file" | "dir" | "link" | "other";
  metadata?: Record<string, string>;
}

/** A file, or a link itself. */
export interface EntryInfo extends WriteInfo {
  size: number;
  mode: number;
  /** The mode as `ls -l` shows it. */
  permissions: string;
  owner: string;
  group: string;
  modifiedTime?: Date;
  inode: number;
  /** Only `getInfo` and `rename` tell where a link leads. */
  symlinkTarget?: string;
}

/** A file as the API describes it. */
export type File = WriteInfo & Partial<Record<"size" | "owner" | "group" | "modified" | "inode" | "target", string>> & { mode?: number };

function permissions(type: File["type"], mode: number): string {
  const triple = (shift: number, special: number, letters: string): string =>
    `${mode & (4 << shift) ? "r" : "-"}${mode & (2 << shift) ? "w" : "-"}${(mode & special ? letters : "-x").charAt((mode >> shift) & 1)}`;
  return { file: "-", dir: "d", link: "l", other: "?" }[type] + triple(6, 0o4000, "Ss") + triple(3, 0o2000, "Ss") + triple(0, 0o1000, "Tt");
}

/** Reads the API's description of a file. */
export function entry({ name, path, type, metadata, size, mode = 0, owner = "", group = "", modified, inode, target }: File): EntryInfo {
  const numbers = { size: Number(size ?? 0), mode, inode: Number(inode ?? 0), modifiedTime: modified ? new Date(modified) : undefined };
  return { name, path, type, metadata, ...numbers, permissions: permissions(type, mode), owner, group, symlinkTarget: target };
}
