import { setTimeout as sleep } from "node:timers/promises";

import { commandArguments, Commands, environment, type Target } from "./commands.js";
import { Connection, newId } from "./connection.js";
import { failure, falseIfMissing, UnsentError } from "./errors.js";
import { exportFile, importFile } from "./exports.js";
import { Filesystem } from "./files.js";
import { checkOptions, type NoOptions, refuse } from "./options.js";
import { Pty } from "./pty.js";

/** A sandbox at one moment. The state of a paused one is "suspended". */
export interface SandboxInfo {
  sandboxId: string;
  state: string;
  epoch: number;
  /** Undefined if neither its worker nor the store has answered. */
  generation: number | undefined;
  urls: Record<number, string>;
  origins: Record<number, string>;
  metadata: Record<string, string>;
  startedAt: Date | undefined;
  /** When it is killed, if it has a timeout. */
  endAt: Date | undefined;
  /** That of its program, once that has exited. */
  exitCode: number | undefined;
  /** It has exited, and the last bytes of connections that it had closed may not have arrived. */
  unsent: boolean;
}

export interface ConnectOptions {
  /**
   * By default a call that changes the sandbox ends only once a checkpoint holds the change.
   * With false, calls are quicker, and a host's death undoes those of the last few seconds.
   */
  durable?: boolean;
  connection?: Connection;
}

export interface SandboxOptions extends ConnectOptions {
  /** Its id. By default one is made up. */
  name?: string;
  /** Its program, with whose end it ends. By default it only waits. */
  cmd?: string | string[];
  envs?: Record<string, string>;
  /** The ports that get a URL. */
  ports?: number[];
  memoryMB?: number;
  diskMB?: number;
  /** After so long without work it sleeps until its next use. */
  idleAfterMs?: number;
  /** After so long it is killed. By default it lives on. */
  timeoutMs?: number;
  /** The processors' worth of time that it may use. */
  cpus?: number;
  metadata?: Record<string, string>;
  /** With false it reaches nothing, not even DNS. */
  allowInternetAccess?: boolean;
  /** All the host names, such as *.example.org, and the ranges that it may reach. */
  outbound?: string[];
  /** Each rule, such as "api.example.com=Authorization: Bearer ${NAME}", sets a header of its HTTPS requests, outside the sandbox. */
  inject?: string[];
  /** All that it sends waits for a checkpoint, so no failover repeats an effect or ends a connection. */
  durableConnections?: boolean;
}

/** A copy inherits the settings that are left out. */
export interface CopyOptions extends Pick<SandboxOptions, "name" | "memoryMB" | "cpus" | "timeoutMs" | "metadata" | "outbound" | "inject"> {
  /** For its later commands. */
  envs?: Record<string, string>;
}

export interface UpdateOptions extends Pick<SandboxOptions, "memoryMB" | "cpus" | "metadata" | "outbound" | "inject"> {
  /** The keys of the metadata to remove. */
  removeMetadata?: string[];
}

export interface ListOptions extends Pick<ConnectOptions, "connection"> {
  /** Leaves the sandboxes that have all of the metadata, and one of the states. One on its way to another host is running. */
  query?: { metadata?: Record<string, string>; state?: ("running" | "suspended")[] };
}

const limitKinds = { memoryMB: "number", cpus: "number", metadata: "plain object of strings", outbound: "object", inject: "object" } as const;
const copyKinds = { ...limitKinds, name: "string", envs: "object", timeoutMs: "number" } as const;
const connectKinds = { durable: "boolean", connection: "object" } as const;
const createKinds = {
  ...connectKinds,
  name: "string",
  cmd: "any",
  envs: "object",
  ports: "object",
  memoryMB: "number",
  diskMB: "number",
  idleAfterMs: "number",
  timeoutMs: "number",
  cpus: "number",
  metadata: "plain object of strings",
  allowInternetAccess: "boolean",
  outbound: "object",
  inject: "object",
  durableConnections: "boolean",
} as const;

interface Actor {
  id: string;
  name: string;
  state: string;
  node?: string;
  epoch?: string;
  generation?: string;
  generationUnknown?: boolean;
  urls?: Record<number, string>;
  origins?: Record<number, string>;
  spec?: { labels?: Record<string, string>; lifetime?: string };
  created?: string;
  expires?: string;
  exitCode?: number;
  unsent?: boolean;
}

const waitStepMs = 500;

// A leader that has yet to be upgraded cannot stop a timeout. A pause then adds 176 years, and the resumption takes them off.
const setAsideMs = 5_555_555_555_000;
const longestSetAsideMs = 100_000_000_000;

function lifetimeMs(actor?: Actor): number {
  return Math.round(Number.parseFloat(actor?.spec?.lifetime ?? "0s") * 1000);
}

/** The default program waits on a pipe of its own, and outlives a clean-up of shells or of sleep. */
const keepAlive = 'trap "" HUP INT QUIT TERM USR1 USR2; echo -n stet-keep >/proc/self/comm; while : | read _ <>/proc/self/fd/0; [ $? -gt 128 ]; do :; done';

function info({ name, state, node, epoch, generation, generationUnknown, urls = {}, origins = {}, spec, created, expires, exitCode, unsent = false }: Actor): SandboxInfo {
  const metadata = spec?.labels ?? {};
  const [startedAt, endAt] = [created, expires].map((time) => (time ? new Date(time) : undefined));
  const known = generationUnknown ? undefined : Number(generation ?? 0);
  // One that is unreachable on no worker has ended. Only its exit code is not known.
  const ended = state === "unreachable" && !node;
  return { sandboxId: name, state: ended ? "exited" : state, epoch: Number(epoch ?? 0), generation: known, urls, origins, metadata, startedAt, endAt, exitCode, unsent };
}

function runs({ state }: SandboxInfo): boolean {
  return !["suspended", "exited", "removing"].includes(state);
}

function duration(ms = 0): string {
  return `${(ms / 1000).toFixed(3)}s`;
}

// What is not given is not sent: a controller of the release before refuses those names.
function settings({ envs, memoryMB, cpus, timeoutMs, metadata, outbound, inject }: CopyOptions): object {
  return {
    env: envs && environment(envs),
    memoryBytes: memoryMB && memoryMB * 2 ** 20,
    cpus,
    lifetime: timeoutMs === undefined ? undefined : duration(timeoutMs),
    labels: metadata,
    outbound: outbound && { allow: outbound },
    inject: inject && { rules: inject },
  };
}

/** A running program with its files, which outlives its host. The rest of Stet calls it an actor. */
export class Sandbox {
  readonly commands: Commands;
  readonly files: Filesystem;
  readonly pty: Pty;
  private readonly target: Target;

  private constructor(
    readonly sandboxId = `sandbox-${newId()}`,
    { durable = true, connection = new Connection() }: ConnectOptions,
  ) {
    this.target = { connection, name: sandboxId, durable };
    this.commands = new Commands(this.target);
    this.files = new Filesystem(this.target);
    this.pty = new Pty(this.commands);
  }

  /** Starts a sandbox on the host's system directories. */
  static create(options?: SandboxOptions): Promise<Sandbox>;
  /** Starts a sandbox on a built template, or an OCI image. */
  static create(template: string, options?: SandboxOptions): Promise<Sandbox>;
  static async create(first?: string | SandboxOptions, second?: SandboxOptions): Promise<Sandbox> {
    if (typeof first !== "string" && first && second) refuse("create takes a template and options, or only options");
    const [image, options = {}] = typeof first === "string" ? [first, second] : ["", first ?? second];
    checkOptions(options, createKinds);
    if (options.outbound?.length && options.allowInternetAccess === false) refuse("outbound allows what allowInternetAccess forbids: leave one out");
    const sandbox = new Sandbox(options.name, options);
    const spec = {
      name: sandbox.sandboxId,
      image,
      entrypoint: "",
      args: commandArguments(options.cmd ?? ["/bin/sh", "-c", keepAlive]),
      env: environment(options.envs),
      ports: options.ports,
      memoryBytes: (options.memoryMB ?? 0) * 2 ** 20,
      diskBytes: (options.diskMB ?? 0) * 2 ** 20,
      idleAfter: duration(options.idleAfterMs),
      lifetime: duration(options.timeoutMs),
      cpus: options.cpus,
      labels: options.metadata,
      durableConnections: options.durableConnections,
      outbound: options.allowInternetAccess === false ? {} : options.outbound && { allow: options.outbound },
      inject: options.inject && { rules: options.inject },
    };
    await sandbox.call("Run", { spec });
    return sandbox;
  }

  /** Starts a copy of a sandbox that an admin has shared, with its processes. */
  static async fromTemplate(template: string, options: CopyOptions & ConnectOptions = {}): Promise<Sandbox> {
    checkOptions(options, { ...copyKinds, ...connectKinds });
    const sandbox = new Sandbox(options.name, options);
    await sandbox.call("Fork", { name: "", template, newName: sandbox.sandboxId, ...settings(options) });
    return sandbox;
  }

  /** Gives a sandbox that exists, and resumes it if it is paused. */
  static async connect(sandboxId: string, options: ConnectOptions = {}): Promise<Sandbox> {
    checkOptions(options, connectKinds);
    const sandbox = new Sandbox(sandboxId, options);
    await sandbox.resume();
    return sandbox;
  }

  /** Starts a sandbox from a file that `export` has written, in this cluster or in one that it trusts. */
  static async import(path: string, options: ConnectOptions & { name?: string } = {}): Promise<Sandbox> {
    checkOptions(options, { ...connectKinds, name: "string" });
    const sandbox = new Sandbox(options.name, options);
    await importFile(sandbox.target.connection, sandbox.sandboxId, path);
    return sandbox;
  }

  /** Lists the tenant's sandboxes, in the order of their ids. */
  static async list(options: ListOptions = {}): Promise<SandboxInfo[]> {
    checkOptions(options, { connection: "object", query: "object" });
    const all: SandboxInfo[] = [];
    for await (const page of Sandbox.pages(options)) all.push(...page);
    return all;
  }

  /** Is `list`, at most `limit` at a time. No page is empty. */
  static async *pages(options: ListOptions & { limit?: number } = {}): AsyncGenerator<SandboxInfo[]> {
    checkOptions(options, { connection: "object", query: "object", limit: "number" });
    checkOptions(options.query, { metadata: "plain object of strings", state: "object" });
    const { connection = new Connection(), query: { metadata: labels, state = [] } = {}, limit: pageSize } = options;
    const states: string[] = state;
    if (!Array.isArray(states) || states.some((s) => s !== "running" && s !== "suspended")) refuse("invalid state: give a list of running and suspended");
    let pageToken: string | undefined;
    do {
      const page: { actors?: Actor[]; nextPageToken?: string } = await connection.call("StetService/List", { pageToken, pageSize, labels });
      const found = (page.actors ?? []).map(info).filter((s) => states.length === 0 || states.includes(runs(s) ? "running" : s.state));
      if (found.length > 0) yield found;
      pageToken = page.nextPageToken;
    } while (pageToken);
  }

  private call<Answer>(method: string, fields: object = {}): Promise<Answer> {
    return this.target.connection.call(`StetService/${method}`, { name: this.sandboxId, requestId: newId(), ...fields });
  }

  /** Describes the sandbox. */
  async getInfo(options?: NoOptions): Promise<SandboxInfo> {
    checkOptions(options, {});
    return info((await this.call<{ actor: Actor }>("Inspect")).actor);
  }

  /** Tells whether it runs, or is on its way to another host. */
  async isRunning(options?: NoOptions): Promise<boolean> {
    checkOptions(options, {});
    return this.getInfo().then(runs, falseIfMissing);
  }

  /** Returns its program's exit code, once that has exited. It throws an UnsentError if last bytes may not have arrived. */
  async wait(options?: NoOptions): Promise<number> {
    checkOptions(options, {});
    for (let id; ; ) {
      const { actor } = await this.call<{ actor: Actor }>("Inspect");
      id ??= actor.id;
      if (actor.id !== id) throw failure("not_found", `${this.sandboxId} was removed, and another sandbox has the name now`);
      if (actor.unsent) throw new UnsentError(this.sandboxId, actor.exitCode ?? 0);
      if (actor.exitCode !== undefined) return actor.exitCode;
      await sleep(waitStepMs);
    }
  }

  /** Has the sandbox killed so long from now. With 0 it lives on. */
  async setTimeout(timeoutMs: number, options?: NoOptions): Promise<void> {
    checkOptions({ timeoutMs, ...options }, { timeoutMs: "number" });
    if (typeof timeoutMs !== "number") refuse("give a timeout, or 0 for none");
    await this.call("Update", { lifetime: duration(timeoutMs) });
  }

  /** Changes limits, rules and metadata while the sandbox runs. With 0 cpus it gets a fair share. */
  async update(options: UpdateOptions): Promise<SandboxInfo> {
    checkOptions(options, { ...limitKinds, removeMetadata: "object" });
    return info((await this.call<{ actor: Actor }>("Update", { ...settings(options), removeLabels: options.removeMetadata })).actor);
  }

  /** Ends its processes, and starts its program or another afresh on its files, also after an exit. */
  async restart(options: Pick<SandboxOptions, "cmd"> = {}): Promise<void> {
    checkOptions(options, { cmd: "any" });
    await this.call("Restart", { args: options.cmd === undefined ? [] : commandArguments(options.cmd) });
  }

  /** Gives a port a URL, unless it has one. */
  async publish(port: number, options?: NoOptions): Promise<SandboxInfo> {
    checkOptions(options, {});
    return info((await this.call<{ actor: Actor }>("Update", { publish: [port] })).actor);
  }

  /** Publishes a port, and gives the host of its origin. */
  async getHost(port: number, options?: NoOptions): Promise<string> {
    await this.publish(port, options);
    return new URL(await this.getOrigin(port)).host;
  }

  /** Gives the lasting URL of a published port. It holds its own secret. */
  async getUrl(port: number, options?: NoOptions): Promise<string> {
    checkOptions(options, {});
    const url = (await this.getInfo()).urls[port];
    if (!url) throw failure("not_found", `port ${String(port)} is not published: call publish`);
    return url;
  }

  /** Gives the lasting origin of a published port, for a browser. Its host name is its secret. */
  async getOrigin(port: number, options?: NoOptions): Promise<string> {
    const origin = (await this.getInfo(options)).origins[port];
    if (!origin) throw failure("not_found", `port ${String(port)} has no origin: publish it, and give the gateway a domain`);
    return origin;
  }

  /** Saves the sandbox now and gives the generation. A label keeps it. */
  async checkpoint(label = "", options?: NoOptions): Promise<number> {
    checkOptions(options, {});
    return Number((await this.call<{ generation: string }>("Checkpoint", { label })).generation);
  }

  private async numberOf(generation: number | string): Promise<number> {
    if (typeof generation === "number") return generation;
    if (typeof generation !== "string") refuse(`invalid generation ${String(generation)}: give a number or a label`);
    const { generations = [] } = await this.call<{ generations?: { generation: string; label?: string }[] }>("History");
    const kept = generations.find(({ label }) => label === generation);
    if (!kept) throw failure("not_found", `${this.sandboxId} keeps no generation with the label "${generation}"`);
    return Number(kept.generation);
  }

  /** Takes memory and files back to a kept generation, given by number or label. Without `force` it fails if the present state cannot be kept. */
  async rollback(generation: number | string, options: { force?: boolean } = {}): Promise<void> {
    checkOptions(options, { force: "boolean" });
    await this.call("Rollback", { generation: await this.numberOf(generation), force: options.force });
  }

  /** Saves the sandbox and stops it, with its processes as they are. Its timeout stops, and counts anew from the resumption. */
  async pause(options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    const { actor } = await this.call<{ actor: Actor }>("Suspend", { keep: true });
    const timeoutMs = lifetimeMs(actor);
    if (actor.state === "suspended" && actor.expires && timeoutMs < longestSetAsideMs) await this.setTimeout(setAsideMs + timeoutMs);
  }

  /** Resolves once the sandbox runs. */
  async resume(options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    const timeoutMs = lifetimeMs((await this.call<{ actor?: Actor }>("Resume")).actor) - setAsideMs;
    if (timeoutMs > 0 && timeoutMs < longestSetAsideMs) await this.setTimeout(timeoutMs);
  }

  /** Starts a copy of the sandbox as it is now, or of a kept generation. */
  async fork(options: CopyOptions & { generation?: number | string } = {}): Promise<Sandbox> {
    checkOptions(options, { ...copyKinds, generation: "any" });
    const { name, generation = 0 } = options;
    const copy = new Sandbox(name, this.target);
    await this.call("Fork", { newName: copy.sandboxId, generation: generation ? await this.numberOf(generation) : 0, ...settings(options) });
    return copy;
  }

  /** Writes the sandbox as it is now, or a kept generation, to a local file, and gives the generation. The file is not encrypted. */
  async export(path: string, options: { generation?: number | string } = {}): Promise<number> {
    checkOptions(options, { generation: "any" });
    return exportFile(this.target.connection, this.sandboxId, await this.numberOf(options.generation ?? 0), path);
  }

  /** Ends the sandbox and frees its storage. It tells whether there was one. */
  async kill(options?: NoOptions): Promise<boolean> {
    checkOptions(options, {});
    return this.call("Remove").then(() => true, falseIfMissing);
  }
}
