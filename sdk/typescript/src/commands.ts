import { StringDecoder } from "node:string_decoder";

import { Attempts, collect, type Connection, newId, retry } from "./connection.js";
import { failure, falseIfMissing, SandboxError, TimeoutError } from "./errors.js";
import { Hold } from "./hold.js";
import { checkOptions, type NoOptions, refuse } from "./options.js";

const inputChunk = 1 << 20;
/** A timer for longer than this would fire at once. */
const maxTimeoutMs = 2 ** 31 - 1;

const waitKinds = { onStdout: "function", onStderr: "function", onPty: "function", timeoutMs: "number" } as const;
const runKinds = { ...waitKinds, envs: "object", cwd: "string", user: "string", background: "boolean", stdin: "boolean" } as const;

/** How a command ended. Its outputs hold nothing that a failover has undone. */
export interface CommandResult {
  stdout: string;
  stderr: string;
  exitCode: number;
  /** Set if the start of the output was no longer kept. */
  truncated: boolean;
}

/** A command that runs. */
export interface ProcessInfo {
  pid: number;
  id: string;
  args: string[];
}

export interface WaitOptions {
  onStdout?: (text: string) => unknown;
  onStderr?: (text: string) => unknown;
  /** Gets a terminal's output, or any standard output, as bytes. */
  onPty?: (data: Uint8Array) => unknown;
  timeoutMs?: number;
}

/** A terminal's size in characters. */
export interface PtySize {
  rows: number;
  cols: number;
}

export interface CommandOptions {
  envs?: Record<string, string>;
  cwd?: string;
  user?: string;
}

/** A command has ended with a code other than 0. */
export class CommandExitError extends SandboxError {
  readonly stdout: string;
  readonly stderr: string;
  readonly exitCode: number;
  readonly truncated: boolean;

  constructor(result: CommandResult) {
    super("exit", `the command exited with code ${String(result.exitCode)}: ${result.stderr.slice(-500)}`);
    [this.stdout, this.stderr, this.exitCode, this.truncated] = [result.stdout, result.stderr, result.exitCode, result.truncated];
  }
}

/** A sandbox, as its calls name it. */
export interface Target {
  connection: Connection;
  name: string;
  durable: boolean;
}

interface Command {
  id: string;
  pid: number;
  args?: string[];
  exitCode?: number;
  stdinOffset?: string;
  started?: string;
}

type Event = Partial<Record<"stdout" | "stderr" | "gap" | "cursor" | "stdoutOffset" | "stderrOffset", string>> & { exitCode?: number };

function call<Answer>({ connection, name, durable }: Target, method: string, fields: object): Promise<Answer> {
  return connection.call(`CommandService/${method}`, { name, durable, ...fields });
}

async function list(target: Target): Promise<Command[]> {
  return (await call<{ commands?: Command[] }>(target, "ListCommands", {})).commands ?? [];
}

/** One output of a command, from byte `start` on. */
class Output {
  start = 0;
  private pieces: Buffer[] = [];
  private readonly decoder = new StringDecoder();

  /** Gives the text that the piece completes. */
  add(piece: Buffer): string {
    this.pieces.push(piece);
    return this.decoder.write(piece);
  }

  seek(offset: number): void {
    const all = Buffer.concat(this.pieces);
    if (offset >= this.start && offset <= this.start + all.length) this.pieces = [all.subarray(0, offset - this.start)];
    else [this.start, this.pieces] = [offset, []];
  }

  text(): string {
    return Buffer.concat(this.pieces).toString();
  }
}

/** A command that has been started. */
export class CommandHandle {
  readonly id: string;
  readonly pid: number;
  /** Names the command in a request. After a failover its id alone may be an earlier one's. */
  private readonly which: Pick<Command, "id" | "started">;
  private input: number;
  private writing: Promise<unknown> = Promise.resolve();
  private watching?: Promise<CommandResult>;
  private readonly waiters = new Set<WaitOptions>();
  private stop = new AbortController();
  private cursor = "";
  private readonly stdout = new Output();
  private readonly stderr = new Output();

  /** @internal */
  constructor(
    private readonly target: Target,
    command: Command,
    private readonly owner = false,
  ) {
    [this.id, this.pid, this.input] = [command.id, command.pid, Number(command.stdinOffset ?? 0)];
    this.which = { id: command.id, started: command.started };
  }

  /** Resolves once the command has ended, or throws a CommandExitError. After a timeout it runs on. A second call joins the first, with its own options. */
  async wait(options: WaitOptions = {}): Promise<CommandResult> {
    checkOptions(options, waitKinds);
    return checked(await this.join("AttachCommand", { owner: this.owner }, options));
  }

  /**
   * Follows the command in the background, if there is a handler. The caller's own `wait` reports a failure.
   * @internal
   */
  passTo({ onStdout, onStderr, onPty }: WaitOptions): this {
    if (onStdout ?? onStderr ?? onPty) void this.wait({ onStdout, onStderr, onPty }).catch(() => undefined);
    return this;
  }

  /** Stops following the command, which runs on. A `wait` under way throws. */
  disconnect(): void {
    this.stop.abort(failure("canceled", "disconnected from the command"));
  }

  /** Kills the command and its process group, and tells whether it was running. */
  async kill(options?: NoOptions): Promise<boolean> {
    checkOptions(options, {});
    return this.signal().then((c) => c.exitCode === undefined, falseIfMissing);
  }

  private async signal(): Promise<Command> {
    // A repetition without it is refused after a failover.
    const started = this.which.started ?? (await list(this.target)).find((c) => c.id === this.id)?.started;
    return call(this.target, "SignalCommand", { id: this.id, started, requestId: newId() });
  }

  /** Gives input to a command that was started with `stdin`. */
  async sendStdin(data: string | Uint8Array, options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    const raw = Buffer.from(data);
    for (let at = 0; at < raw.length; at += inputChunk) {
      void this.write({ stdin: raw.toString("base64", at, at + inputChunk) }).catch(() => undefined);
    }
    await this.writing;
  }

  /** Ends the command's input. */
  async closeStdin(options?: NoOptions): Promise<void> {
    checkOptions(options, {});
    await this.write({ closeStdin: true });
  }

  /**
   * Writes take turns, and all fail after one has. A refusal, as in a pause, fails only those that wait behind it.
   * Each goes at the end, unless a failover has undone what came before.
   * @internal
   */
  write(fields: object): Promise<unknown> {
    const written = (this.writing = this.writing.then(async () => {
      const request = { ...this.which, requestId: newId(), offset: this.input, ...fields };
      this.input = Number((await call<Pick<Command, "stdinOffset">>(this.target, "WriteCommand", request)).stdinOffset ?? 0);
    }));
    written.catch((error: unknown) => {
      if (this.writing === written && error instanceof SandboxError && error.code === "failed_precondition") this.writing = Promise.resolve();
    });
    return written;
  }

  /**
   * Follows the command for one caller. All share a stream, which ends when the last has left.
   * @internal
   */
  async join(method: string, fields: object, options: WaitOptions): Promise<CommandResult> {
    const waiter = { ...options };
    if ((waiter.timeoutMs ?? 0) > maxTimeoutMs) refuse("timeoutMs is over 24 days: leave it out for no limit");
    let timer: NodeJS.Timeout | undefined;
    const expired = new Promise<never>((_, reject) => {
      if (waiter.timeoutMs) timer = setTimeout(reject, waiter.timeoutMs, failure("deadline_exceeded", "the command has run out of time"));
    });
    this.waiters.add(waiter);
    const watching = (this.watching ??= this.follow(method, fields));
    try {
      return await Promise.race([watching, expired]);
    } finally {
      clearTimeout(timer);
      this.waiters.delete(waiter);
      if (this.waiters.size === 0) {
        this.disconnect();
        this.watching = undefined;
      }
    }
  }

  private async follow(method: string, fields: object): Promise<CommandResult> {
    const { connection, name, durable } = this.target;
    const { signal } = (this.stop = new AbortController());
    let exitCode = -1;
    const hold = new Hold(async (until) => {
      const body = Buffer.from(JSON.stringify({ name, ...this.which }));
      await collect(connection.request("POST", "/stet.v1.CommandService/HoldCommand", "application/json", body, until));
    }, signal);
    const owner = this.owner || method === "RunCommand";
    const tell = (pass: (waiter: WaitOptions) => unknown) => (owner ? hold.handling(() => this.tell(pass)) : this.tell(pass));
    const attempts = new Attempts(name);
    await retry(async (served) => {
      const request = { name, durable, ...this.which, cursor: this.cursor, ...fields };
      for await (const event of connection.stream<Event>(`CommandService/${method}`, request, signal, attempts)) {
        signal.throwIfAborted(); // A later stream may have taken over.
        served();
        [this.cursor, exitCode] = [event.cursor ?? this.cursor, event.exitCode ?? exitCode];
        const piece = Buffer.from(event.stdout ?? event.stderr ?? "", "base64");
        const text = (event.stdout ? this.stdout : this.stderr).add(piece);
        if (event.stdout) await tell((waiter) => Promise.all([waiter.onStdout?.(text), waiter.onPty?.(piece)]));
        if (event.stderr) await tell((waiter) => waiter.onStderr?.(text));
        if (event.gap) {
          this.stdout.seek(Number(event.stdoutOffset ?? 0));
          this.stderr.seek(Number(event.stderrOffset ?? 0));
        }
      }
    });
    return { stdout: this.stdout.text(), stderr: this.stderr.text(), exitCode, truncated: this.stdout.start + this.stderr.start > 0 };
  }

  private async tell(pass: (waiter: WaitOptions) => unknown): Promise<void> {
    for (const waiter of [...this.waiters]) await pass(waiter);
  }
}

function checked(result: CommandResult): CommandResult {
  if (result.exitCode !== 0) throw new CommandExitError(result);
  return result;
}

/** The commands of one sandbox. */
export class Commands {
  /** @internal */
  constructor(private readonly target: Target) {}

  /**
   * Runs a line of shell, or a list of arguments as it is. It gives the result or throws a
   * CommandExitError; after `timeoutMs` it kills the command and throws a TimeoutError.
   */
  run(cmd: string | string[], options?: CommandOptions & WaitOptions & { background?: false }): Promise<CommandResult>;
  /** Starts a command, and gives its handle at once. Handlers get its output from then on. */
  run(cmd: string | string[], options: CommandOptions & Omit<WaitOptions, "timeoutMs"> & { background: true; stdin?: boolean }): Promise<CommandHandle>;
  async run(
    cmd: string | string[],
    options: CommandOptions & WaitOptions & { background?: boolean; stdin?: boolean } = {},
  ): Promise<CommandResult | CommandHandle> {
    checkOptions(options, runKinds);
    if (options.background && options.timeoutMs) refuse("a background command has no timeoutMs: give it to wait, and then call kill");
    if (!options.background && options.stdin) refuse("only a background command can be given input: set background with stdin");
    if (options.background) return (await this.start(cmd, options, { stdin: options.stdin })).passTo(options);
    const start = startRequest(cmd, options);
    const { id } = start;
    const handle = new CommandHandle(this.target, { id, pid: 0 });
    const result = await handle.join("RunCommand", { ...start, ephemeral: true }, options).catch(async (error: unknown) => {
      if (error instanceof TimeoutError) await this.forestall(start).then(() => handle.kill());
      throw error;
    });
    await call(this.target, "RemoveCommand", { id }).catch(() => undefined); // The sandbox drops old output by itself.
    return checked(result);
  }

  /** @internal */
  async start(cmd: string | string[], options: CommandOptions, fields: object): Promise<CommandHandle> {
    return new CommandHandle(this.target, await call<Command>(this.target, "StartCommand", { ...startRequest(cmd, options), ...fields }), true);
  }

  /** Keeps a request that is still on its way from starting its command after a kill. */
  private async forestall(start: object): Promise<void> {
    // Of the calls with one request id only the first starts a command. Without a shell, that has to be the real one.
    const send = (fields: object) => call(this.target, "StartCommand", { ...start, ...fields, ephemeral: true, durable: false });
    for (const fields of [{ args: ["sh", "-c", ""], env: [], dir: "/", user: "" }, {}]) {
      try {
        await send(fields);
        return;
      } catch (error) {
        // Each further call would wait as long.
        if (error instanceof SandboxError && ["unavailable", "deadline_exceeded"].includes(error.code)) throw error;
      }
    }
  }

  /** Lists the commands that run. */
  async list(options?: NoOptions): Promise<ProcessInfo[]> {
    checkOptions(options, {});
    return (await list(this.target)).filter((c) => c.exitCode === undefined).map(({ pid, id, args = [] }) => ({ pid, id, args }));
  }

  /** Gives a handle of the newest command with a pid, or of the one with an id. It may have ended. */
  async connect(pid: number | string, options?: NoOptions): Promise<CommandHandle> {
    checkOptions(options, {});
    const command = (await list(this.target)).reverse().find((c) => c.pid === pid || c.id === pid);
    if (!command) throw failure("not_found", `${this.target.name} has no command ${String(pid)}`);
    return new CommandHandle(this.target, command);
  }

  /** Kills a command, and tells whether it was running. */
  kill(pid: number | string, options?: NoOptions): Promise<boolean> {
    return this.connect(pid, options).then((handle) => handle.kill(), falseIfMissing);
  }

  /** Gives input to a command that was started with `stdin`. Calls that are under way together arrive in any order. */
  async sendStdin(pid: number | string, data: string | Uint8Array, options?: NoOptions): Promise<void> {
    await (await this.connect(pid, options)).sendStdin(data);
  }
}

function startRequest(cmd: string | string[], { envs, cwd, user }: CommandOptions): { id: string } & Record<string, unknown> {
  const id = newId();
  return { id, requestId: id, args: commandArguments(cmd), env: environment(envs), dir: cwd, user };
}

/** Returns the arguments for a line of shell, which bash runs if the sandbox has it. */
export function commandArguments(cmd: string | string[]): string[] {
  return typeof cmd === "string" ? ["sh", "-c", 'command -v bash >/dev/null && exec bash -c "$0"; exec sh -c "$0"', cmd] : cmd;
}

/** Returns variables as the API takes them. */
export function environment(envs: Record<string, string> = {}): string[] {
  if (Symbol.iterator in envs) refuse("envs must be a plain object of strings");
  return Object.entries(envs).map(([name, value]) =>
    name.includes("=") || !["string", "number", "boolean"].includes(typeof value) ? refuse(`envs.${name} must be a string, with no = in its name`) : `${name}=${value}`,
  );
}
