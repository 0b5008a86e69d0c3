import { createHash } from "node:crypto";
import { createReadStream, createWriteStream, existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream/promises";

import { Attempts, Connection, newId, retry } from "./connection.js";
import { pack } from "./context.js";
import { failure, NotFoundError } from "./errors.js";
import { checkOptions, refuse } from "./options.js";

/** What one tag names. Give `reference` to `Sandbox.create`. */
export interface TemplateInfo {
  name: string;
  tag: string;
  reference: string;
  image: string;
  sizeBytes: number;
  createdAt: Date;
}

export interface TemplateOptions {
  connection?: Connection;
}

export interface BuildOptions extends TemplateOptions {
  /** The Dockerfile's path. It is the directory's by default. */
  dockerfile?: string;
  args?: Record<string, string>;
  target?: string;
  noCache?: boolean;
  /** Each new sandbox runs this shell command in the background, and is given out once `ready` succeeds. */
  start?: string;
  ready?: string;
  /** Each begins with those processes instead, and the random numbers that they have drawn. */
  warm?: boolean;
  memoryMB?: number;
  diskMB?: number;
  cpus?: number;
  /** All the host names and ranges that the steps may reach. */
  outbound?: string[];
  /** An exception in it cancels the build. */
  onLog?: (line: string) => void;
}

interface Described {
  template: string;
  tag: string;
  image: string;
  sizeBytes?: string;
  created: string;
}

interface Build {
  state: string;
  log?: { text?: string }[];
  error?: string;
  template: Described;
}

function info(t: Described): TemplateInfo {
  return { name: t.template, tag: t.tag, reference: `${t.template}:${t.tag}`, image: t.image, sizeBytes: Number(t.sizeBytes ?? 0), createdAt: new Date(t.created) };
}

/** Tells whether a call has found what it is about. */
export async function found(call: Promise<unknown>): Promise<boolean> {
  try {
    await call;
    return true;
  } catch (error) {
    if (error instanceof NotFoundError) return false;
    throw error;
  }
}

async function upload(connection: Connection, directory: string, dockerignore: Buffer): Promise<string> {
  const scratch = await mkdtemp(join(tmpdir(), "stet-build-"));
  try {
    const [archive, hash, call] = [join(scratch, "files.tar"), createHash("sha256"), new Attempts()];
    await pipeline(async function* () {
      for await (const piece of pack(directory, dockerignore)) {
        hash.update(piece);
        yield piece;
      }
    }, createWriteStream(archive, { highWaterMark: 1 << 20 }));
    const digest = hash.digest("hex");
    async function* messages(): AsyncGenerator<object> {
      yield { digest };
      for await (const piece of createReadStream(archive, { highWaterMark: 1 << 20 })) yield { data: (piece as Buffer).toString("base64") };
    }
    if (await found(connection.call("TemplateService/GetBuildFiles", { digest }))) return digest;
    await retry(async () => {
      const answers: unknown[] = [];
      for await (const answer of connection.stream("TemplateService/UploadBuildFiles", messages(), undefined, call)) answers.push(answer);
      return answers;
    });
    return digest;
  } finally {
    await rm(scratch, { recursive: true });
  }
}

async function follow(connection: Connection, id: string, onLog?: (line: string) => void): Promise<TemplateInfo> {
  for (let logOffset = 0; ; ) {
    const { state, log = [], error, template } = await connection.call<Build>("TemplateService/GetBuild", { id, logOffset, wait: true });
    for (const line of log) onLog?.(line.text ?? "");
    logOffset += log.length;
    if (log.length === 0 && state === "ready") return info(template);
    if (log.length === 0 && state === "error") throw failure("failed_precondition", error);
  }
}

export function connectionIn(options: TemplateOptions): Connection {
  checkOptions(options, { connection: "object" });
  return options.connection ?? new Connection();
}

const buildKinds = {
  connection: "object", dockerfile: "string", args: "plain object of strings", target: "string", noCache: "boolean", start: "string", ready: "string",
  warm: "boolean",
  memoryMB: "number", diskMB: "number", cpus: "number", outbound: "object", onLog: "function",
} as const;

/** The calls on a tenant's templates. A reference is NAME or NAME:TAG. */
export const Template = {
  /** Builds a Dockerfile. FROM names a template, a public image or the id of a stored one. */
  async build(reference: string, directory = ".", options: BuildOptions = {}): Promise<TemplateInfo> {
    checkOptions(options, buildKinds);
    const { connection = new Connection(), dockerfile = join(directory, "Dockerfile"), args = {}, target, noCache, start, ready, warm, cpus, outbound } = options;
    if (Object.keys(args).some((name) => name.includes("="))) refuse("invalid args: a name holds =");
    const text = await readFile(dockerfile);
    const ignorePath = [`${dockerfile}.dockerignore`, join(directory, ".dockerignore")].find((path) => existsSync(path));
    const ignore = ignorePath ? await readFile(ignorePath) : Buffer.alloc(0);
    const id = newId();
    await connection.call("TemplateService/StartBuild", {
      target, noCache, start, ready, warm, cpus,
      requestId: id,
      template: reference,
      dockerfile: text.toString("base64"),
      dockerignore: ignore.toString("base64"),
      args: Object.entries(args).map(([name, value]) => `${name}=${value}`),
      memoryBytes: (options.memoryMB ?? 0) * 2 ** 20,
      diskBytes: (options.diskMB ?? 0) * 2 ** 20,
      outbound: outbound && { allow: outbound },
      files: await upload(connection, directory, ignore),
    });
    try {
      return await follow(connection, id, options.onLog);
    } catch (error) {
      await connection.call("TemplateService/CancelBuild", { id }).catch(() => undefined); // It ends by itself otherwise.
      throw error;
    }
  },

  /** Tells whether a sandbox can start from it. */
  async exists(reference: string, options: TemplateOptions = {}): Promise<boolean> {
    return found(connectionIn(options).call("TemplateService/GetTemplate", { template: reference }));
  },

  /** Describes each tag of each template. */
  async list(options: TemplateOptions = {}): Promise<TemplateInfo[]> {
    const { templates = [] } = await connectionIn(options).call<{ templates?: Described[] }>("TemplateService/ListTemplates", {});
    return templates.map(info);
  },

  /** Removes a tag, or all tags of a bare name, and tells whether there was any. */
  async delete(reference: string, options: TemplateOptions = {}): Promise<boolean> {
    return found(connectionIn(options).call("TemplateService/RemoveTemplate", { template: reference, requestId: newId() }));
  },
};
