import { type CommandHandle, type CommandOptions, type Commands, type PtySize } from "./commands.js";
import { checkOptions, type NoOptions, refuse } from "./options.js";

const shell = ["sh", "-c", "command -v bash >/dev/null && exec bash -i; exec sh -i"];
const sizeKinds = { rows: "number", cols: "number" } as const;

export interface PtyOutput {
  /** Gets all that the terminal shows. */
  onData?: (data: Uint8Array) => unknown;
}

function sizeOf({ rows, cols }: PtySize): PtySize {
  if (![rows, cols].every((n) => Number.isInteger(n) && n > 0 && n < 2 ** 16)) refuse("give rows and cols, from 1 to 65535");
  return { rows, cols };
}

/** The terminals of one sandbox. Each is a command, and outlives moves and failovers as they do. */
export class Pty {
  /** @internal */
  constructor(private readonly commands: Commands) {}

  /** Starts a shell on a new terminal. */
  async create(options: PtySize & PtyOutput & CommandOptions): Promise<CommandHandle> {
    checkOptions(options, { ...sizeKinds, onData: "function", envs: "plain object of strings", cwd: "string", user: "string" });
    const terminal = sizeOf({ ...options });
    const handle = await this.commands.start(shell, { ...options, envs: { TERM: "xterm-256color", ...options.envs } }, { terminal });
    return handle.passTo({ onPty: options.onData });
  }

  /** Gives a handle of the terminal with a pid or id. `onData` gets its output from the start. */
  async connect(pid: number | string, options: PtyOutput = {}): Promise<CommandHandle> {
    checkOptions(options, { onData: "function" });
    return (await this.commands.connect(pid)).passTo({ onPty: options.onData });
  }

  /** Types on a terminal. */
  sendInput(pid: number | string, data: string | Uint8Array, options?: NoOptions): Promise<void> {
    return this.commands.sendStdin(pid, data, options);
  }

  /** Changes a terminal's size. */
  async resize(pid: number | string, size: PtySize, options?: NoOptions): Promise<void> {
    checkOptions(size, sizeKinds);
    const resize = sizeOf({ ...size });
    await (await this.commands.connect(pid, options)).write({ resize });
  }

  /** Kills a terminal's shell, and tells whether it was running. */
  kill(pid: number | string, options?: NoOptions): Promise<boolean> {
    return this.commands.kill(pid, options);
  }
}
