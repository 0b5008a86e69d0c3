/**
 * Sandboxes that are saved as they run, and outlive their hosts.
 *
 * Calls wait while a sandbox moves or fails over, and take effect once however often they are repeated.
 */
export { CommandExitError, CommandHandle, Commands } from "./commands.js";
export type { CommandOptions, CommandResult, ProcessInfo, PtySize, WaitOptions } from "./commands.js";
export { Connection } from "./connection.js";
export type { ConnectionOptions } from "./connection.js";
export { AuthenticationError, FileNotFoundError, InvalidArgumentError, NotFoundError, SandboxError, TimeoutError, UnsentError } from "./errors.js";
export { readFeed } from "./feed.js";
export type { FeedOptions, FeedRecord } from "./feed.js";
export { Filesystem } from "./files.js";
export type { ReadOptions, WriteEntry, WriteOptions } from "./files.js";
export type { EntryInfo, WriteInfo } from "./entries.js";
export type { FileData } from "./upload.js";
export { WatchHandle } from "./watch.js";
export type { FilesystemEvent, WatchOptions } from "./watch.js";
export { Pty } from "./pty.js";
export type { PtyOutput } from "./pty.js";
export { Sandbox } from "./sandbox.js";
export type { ConnectOptions, CopyOptions, ListOptions, SandboxInfo, SandboxOptions, UpdateOptions } from "./sandbox.js";
export { Secret } from "./secrets.js";
export type { SecretInfo, SecretOptions, SetSecretOptions } from "./secrets.js";
export { Template } from "./templates.js";
export type { BuildOptions, TemplateInfo, TemplateOptions } from "./templates.js";
