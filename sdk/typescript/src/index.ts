/**
 * Sandboxes that are saved as they run, and outlive their hosts.
 *
 * Calls wait while a sandbox moves or fails over, and take effect once however often they are repeated.
 */
export { CommandExitError, CommandHandle, Commands } from "./commands.js";
export type { CommandOptions, CommandResult, ProcessInfo, WaitOptions } from "./commands.js";
export { Connection } from "./connection.js";
export type { ConnectionOptions } from "./connection.js";
export { AuthenticationError, NotFoundError, SandboxError, TimeoutError } from "./errors.js";
export { readFeed } from "./feed.js";
export type { FeedOptions, FeedRecord } from "./feed.js";
export { Filesystem } from "./files.js";
export type { EntryInfo, FileData } from "./files.js";
export { Sandbox } from "./sandbox.js";
export type { ConnectOptions, CopyOptions, SandboxInfo, SandboxOptions, UpdateOptions } from "./sandbox.js";
