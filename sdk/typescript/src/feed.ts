import { Connection } from "./connection.js";
import { checkOptions } from "./options.js";

const numbers = ["cursor", "epoch", "memoryBytes", "cpus", "diskUsedBytes"] as const;
/** These count since the sandbox's creation, and never fall. */
const totals = ["runningSeconds", "cpuSeconds", "memoryMibSeconds", "sentBytes", "receivedBytes", "uploadedBytes"] as const;
type Figure = (typeof numbers | typeof totals)[number];

/** A request, a new state, or the use so far. */
export interface FeedRecord extends Record<Figure, number> {
  time: Date;
  /** Unlike its name, no other sandbox ever has this. */
  id: string;
  sandboxId: string;
  kind: string;
  state: string;
  by: string;
  cause: string;
  exitCode?: number;
  /** As in `SandboxInfo`. */
  unsent?: boolean;
  /** Records may be missing before this one. */
  afterGap?: boolean;
  metadata: Record<string, string>;
}

export interface FeedOptions {
  /** The cursor of the last record that the caller has. */
  after?: number;
  /** At the end, wait for more. */
  follow?: boolean;
  connection?: Connection;
}

interface Sent extends Partial<Record<Figure, number | string>>, Pick<FeedRecord, "id" | "kind" | "state" | "by" | "exitCode" | "unsent" | "afterGap"> {
  time: string;
  name: string;
  cause?: string;
  labels?: Record<string, string>;
}

function record({ time, name, cause = "", labels = {}, ...rest }: Sent): FeedRecord {
  const figures = Object.fromEntries([...numbers, ...totals].map((key) => [key, Number(rest[key] ?? 0)])) as Record<Figure, number>;
  return { ...rest, ...figures, time: new Date(time), sandboxId: name, cause, metadata: labels };
}

/** Gives the tenant's lasting record of what its sandboxes were asked, what became of them, and what they have used. */
export async function* readFeed(options: FeedOptions = {}): AsyncGenerator<FeedRecord> {
  checkOptions(options, { after: "number", follow: "boolean", connection: "object" });
  const { follow = false, connection = new Connection() } = options;
  for (let after = options.after ?? 0; ; ) {
    const { records = [], cursor = "0" } = await connection.call<{ records?: Sent[]; cursor?: string }>("FeedService/ReadFeed", { after, wait: follow });
    yield* records.map(record);
    if (!follow && records.length === 0) return;
    after = Number(cursor);
  }
}
