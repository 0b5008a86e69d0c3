/** A call has failed. `code` is its Connect code, such as "not_found". */
export class SandboxError extends Error {
  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
    this.name = new.target.name;
  }
}

/** There is no such sandbox, command or file. */
export class NotFoundError extends SandboxError {}

/** The sandbox has no such file. */
export class FileNotFoundError extends NotFoundError {}

/** An argument or option cannot be honoured. */
export class InvalidArgumentError extends SandboxError {}

/** The key is missing, unknown or revoked. */
export class AuthenticationError extends SandboxError {}

/** A command or a call has run out of time. */
export class TimeoutError extends SandboxError {}

/** The sandbox has exited with `exitCode`, but the last bytes of connections that it had closed may not have arrived. */
export class UnsentError extends SandboxError {
  constructor(
    name: string,
    readonly exitCode: number,
  ) {
    super("unsent", `${name} has exited with code ${String(exitCode)}, but the last bytes of connections that it had closed may not have arrived`);
  }
}

const kinds: Record<string, typeof SandboxError> = {
  not_found: NotFoundError,
  invalid_argument: InvalidArgumentError,
  unauthenticated: AuthenticationError,
  deadline_exceeded: TimeoutError,
};

/** Returns the error for a Connect code. */
export function failure(code: string, message = ""): SandboxError {
  if (code === "not_found" && message.endsWith("no such file or directory")) return new FileNotFoundError(code, message);
  return new (kinds[code] ?? SandboxError)(code, message);
}

/** A handler of rejections that turns a NotFoundError into false. */
export function falseIfMissing(error: unknown): false {
  if (error instanceof NotFoundError) return false;
  throw error;
}
