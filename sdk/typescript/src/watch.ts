import { posix } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { entry, type EntryInfo, type File } from "./entries.js";

/** A watch rests between two looks for `restFactor` times as long as the last one took, within these bounds. */
const [minRestMs, maxRestMs, restFactor] = [200, 5000, 4];

/** A change to the file at `name`, which starts in the watched directory. */
export interface FilesystemEvent {
  name: string;
  type: "create" | "write" | "chmod" | "rename" | "remove";
  entry?: EntryInfo;
}

export interface WatchOptions {
  recursive?: boolean;
  includeEntry?: boolean;
  /** Is called when the watch ends, with the failure unless it was stopped. */
  onExit?: (error?: unknown) => unknown;
}

type Listing = Map<string, File>;

// An inode's number alone proves nothing: a new file may get that of a removed one.
function identity({ inode, type, size, modified }: File): string {
  return [inode, type, size, modified].join();
}

function* changes(old: File | undefined, now: File): Generator<FilesystemEvent["type"]> {
  if (old?.type !== now.type) {
    yield "create";
    if (now.type === "file" && now.size) yield "write";
    return;
  }
  if (now.type !== "dir" && identity(old) !== identity(now)) yield "write";
  if (old.mode !== now.mode || old.owner !== now.owner || old.group !== now.group) yield "chmod";
}

/** Gives first the names that are gone, then the other changes in order. */
function* compare(before: Listing, after: Listing, includeEntry?: boolean): Generator<FilesystemEvent> {
  const arrived = new Set([...after].filter(([name, file]) => before.get(name)?.inode !== file.inode).map(([, file]) => identity(file)));
  for (const [name, file] of before) if (!after.has(name)) yield { name, type: arrived.has(identity(file)) ? "rename" : "remove" };
  for (const [name, file] of after) for (const type of changes(before.get(name), file)) yield includeEntry ? { name, type, entry: entry(file) } : { name, type };
}

/** Compares listings, so it outlives moves and sees what a failover undoes. It misses a change that leaves no trace by the next look. */
export class WatchHandle {
  private readonly stopping = new AbortController();
  private failure?: { error: unknown };

  /** @internal */
  constructor(
    private readonly root: string,
    first: File[],
    private readonly look: () => Promise<File[]>,
    private readonly onEvent: (event: FilesystemEvent) => unknown,
    private readonly options: WatchOptions,
  ) {
    void this.run(this.index(first)).catch((error: unknown) => {
      if (!this.stopping.signal.aborted) this.failure = { error };
      return options.onExit?.(this.failure?.error);
    });
  }

  private index(files: File[]): Listing {
    return new Map(files.map((file) => [posix.relative(this.root, file.path), file]));
  }

  private async run(last: Listing): Promise<never> {
    const { signal } = this.stopping;
    for (let rest = minRestMs; ; ) {
      await sleep(rest, undefined, { signal });
      const [before, began] = [last, performance.now()];
      last = this.index(await this.look());
      rest = Math.min(Math.max(minRestMs, restFactor * (performance.now() - began)), maxRestMs);
      for (const event of compare(before, last, this.options.includeEntry)) {
        signal.throwIfAborted();
        await this.onEvent(event);
      }
    }
  }

  /** Ends the watch. If it has failed and has no `onExit`, this throws that failure. */
  async stop(): Promise<void> {
    this.stopping.abort();
    if (this.failure && !this.options.onExit) throw this.failure.error;
    return Promise.resolve();
  }
}
