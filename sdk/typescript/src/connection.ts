import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { Agent, request } from "node:https";
import { Readable } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, createSecureContext, type SecureContext, type TLSSocket } from "node:tls";

import { failure, SandboxError } from "./errors.js";
import { checkOptions } from "./options.js";

/** A controller has this many milliseconds to take a connection. After as long a silence, it must take another. */
const silence = 3000;
/** Calls may keep failing in passing for this many milliseconds. It outlasts an election. */
const patience = 30_000;
/** Every controller's certificate has this name, whatever its address. */
const servername = "controller.stet";
const endOfStream = 2;
/** An upload shows progress once for each piece. */
const pieceSize = 256 << 10;
/** A connection remembers the IDs of so many sandboxes' actors. */
const knownActors = 1 << 14;

/** Each defaults to a variable that `stet token create` prints. */
export interface ConnectionOptions {
  /** The tenant's key: STET_API_KEY. */
  apiKey?: string;
  /** The controllers' URLs, with commas between them: STET_API_URL. */
  apiUrl?: string;
  /** The path of the cluster's authority: STET_CA. */
  ca?: string;
}

type Body = Uint8Array | AsyncIterable<Uint8Array>;

interface Refusal {
  code: string;
  message?: string;
}

interface Address {
  host: string;
  port: number;
}

/** Returns a request id that has never been used. */
export function newId(): string {
  return randomBytes(12).toString("hex");
}

/** The requests of one call. Those on a sandbox's commands or files carry its actor's ID, so that none reaches a later one of its name. */
export class Attempts {
  readonly began = performance.now();
  count = 0;
  actor = "";

  constructor(readonly sandbox = "") {}
}

/** Repeats an attempt while it fails in passing. One that has had a message calls `served`, which renews the patience. */
export async function retry<T>(attempt: (served: () => void) => Promise<T>): Promise<T> {
  for (let failures = 0, since = performance.now(); ; failures++) {
    let began = performance.now();
    try {
      return await attempt(() => (began = -Infinity));
    } catch (error) {
      const now = performance.now();
      if (now - began > patience / 3) [since, failures] = [now, 0]; // An attempt that lasted was being served.
      if (!(error instanceof SandboxError) || error.code !== "unavailable" || now - since > patience) throw error;
      await sleep(Math.min(failures, 5) * 50);
    }
  }
}

/** A cluster, and a tenant's key to it. */
export class Connection {
  private readonly key: string;
  private readonly addresses: Address[];
  private readonly secureContext: SecureContext;
  private readonly agent: Agent;
  private readonly actors = new Map<string, string>();
  private first: number;

  constructor(options: ConnectionOptions = {}) {
    checkOptions(options, { apiKey: "string", apiUrl: "string", ca: "string" });
    this.key = setting(options.apiKey, "STET_API_KEY");
    if (/[^ -~]/.test(this.key)) throw failure("unauthenticated", "the key holds a line break or odd character: give only the key that 'stet token create' printed");
    this.addresses = setting(options.apiUrl, "STET_API_URL").split(/\s*,\s*/).map(address);
    this.secureContext = createSecureContext({ ca: readFileSync(setting(options.ca, "STET_CA")) });
    this.agent = new Agent({ keepAlive: true, secureContext: this.secureContext, servername });
    this.first = randomInt(this.addresses.length);
  }

  /** Drops the connections, also those in use. */
  close(): void {
    this.agent.destroy();
  }

  private async probe(at: Address): Promise<void> {
    const socket = connect({ ...at, secureContext: this.secureContext, servername });
    try {
      // Each round trip has its own time, as both wait in the queue that an upload fills.
      for (const step of ["connect", "secureConnect"]) await once(socket, step, { signal: AbortSignal.timeout(silence) });
    } finally {
      socket.destroy();
    }
  }

  private bind(call: Attempts, actor: string): void {
    if (this.actors.size >= knownActors) this.actors.clear();
    this.actors.set(call.sandbox, (call.actor = actor));
  }

  private async lookUp(name: string, signal?: AbortSignal): Promise<string> {
    const body = Buffer.from(JSON.stringify({ name, idOnly: true }));
    const reply = await collect(this.request("POST", "/stet.v1.StetService/Inspect", "application/json", body, signal, new Attempts()));
    return (JSON.parse(reply.toString()) as { actor?: { id?: string } }).actor?.id ?? "";
  }

  /**
   * Makes one attempt, and yields the pieces of its reply. A break throws "unavailable".
   * @internal
   */
  async *request(method: string, path: string, type: string, body?: Body, signal?: AbortSignal, call?: Attempts): AsyncGenerator<Buffer> {
    if (call?.sandbox && !call.actor) this.bind(call, this.actors.get(call.sandbox) ?? (await this.lookUp(call.sandbox, signal)));
    const index = this.first;
    const at = this.addresses[index] as Address;
    const streamed = body !== undefined && Symbol.asyncIterator in body;
    const headers = { Authorization: `Bearer ${this.key}`, "Content-Type": type, ...(streamed ? {} : { "Content-Length": body?.length ?? 0 }) };
    const sent = request({ ...at, agent: this.agent, method, path, headers, signal });
    let moves = 0;
    const moved = (): void => {
      moves++;
      watch.refresh();
    };
    const watch = setInterval(() => {
      const before = moves;
      const dead = (): void => {
        if (moves === before) sent.destroy(new Error("it does not answer"));
      };
      if ((sent.socket as TLSSocket | null)?.authorized) this.probe(at).catch(dead);
      else dead();
    }, silence);
    sent.on("drain", moved);
    sent.on("error", () => undefined); // Once there is a reply, reading it fails too.
    try {
      if (call) {
        const [socket] = (await once(sent, "socket")) as [TLSSocket];
        // The server counts back from when the connection was made.
        if (!socket.authorized) await Promise.race([once(socket, "secureConnect"), once(sent, "close")]);
        if (sent.destroyed) throw new Error("the connection has closed");
        sent.setHeader("Stet-Waited", Math.round(performance.now() - call.began));
        sent.setHeader("Stet-Attempt", ++call.count);
        if (call.actor) sent.setHeader("Stet-Actor", call.actor);
      }
      if (streamed) Readable.from(body, { highWaterMark: 1 }).on("error", (cause) => sent.destroy(cause)).pipe(sent);
      // In one write, all of a large body would be encrypted before any is sent.
      else if (body && body.length > pieceSize) Readable.from(slices(body)).pipe(sent);
      else sent.end(body);
      const [reply] = (await once(sent, "response")) as [IncomingMessage];
      const actor = reply.headers["stet-actor"];
      if (call && typeof actor === "string") {
        // The remembered ID was out of date when the call began, and the request has had no effect.
        this.bind(call, actor);
        call.count--;
        reply.resume();
        throw failure("unavailable", "another sandbox has the name now");
      }
      if (reply.statusCode !== 200) throw refusal(reply.statusCode, await collect(reply));
      for await (const piece of reply) {
        moved();
        yield piece as Buffer;
      }
    } catch (cause) {
      if (signal?.aborted) throw signal.reason;
      if (cause instanceof SandboxError && cause.code !== "unavailable") throw cause;
      this.first = (index + 1) % this.addresses.length;
      throw cause instanceof SandboxError ? cause : failure("unavailable", `no answer from ${at.host}:${String(at.port)}: ${String(cause)}`);
    } finally {
      sent.off("drain", moved);
      clearInterval(watch);
      if (!sent.writableFinished) sent.destroy(); // The answer has come before the body was sent.
    }
  }

  /** Makes a unary call, such as "StetService/Inspect", and repeats it while it fails in passing. */
  async call<Answer>(procedure: string, message: object): Promise<Answer> {
    const body = Buffer.from(JSON.stringify(message));
    const call = new Attempts(/^(Command|File)Service\//.test(procedure) ? (message as { name?: string }).name : "");
    const reply = await retry(() => collect(this.request("POST", `/stet.v1.${procedure}`, "application/json", body, undefined, call)));
    return JSON.parse(reply.toString()) as Answer;
  }

  /** Makes one attempt at a call that streams its answer, or its request if the message is an async iterable. */
  async *stream<Answer>(procedure: string, message: object, signal?: AbortSignal, call?: Attempts): AsyncGenerator<Answer> {
    const body = Symbol.asyncIterator in message ? envelopes(message as AsyncIterable<object>) : envelope(message);
    let end: { error?: Refusal } = { error: { code: "unavailable", message: "the stream broke off" } };
    let pieces: Buffer[] = [];
    let [have, need] = [0, 5];
    const index = this.first;
    for await (const piece of this.request("POST", `/stet.v1.${procedure}`, "application/connect+json", body, signal, call)) {
      pieces.push(piece);
      if ((have += piece.length) < need) continue;
      let rest = Buffer.concat(pieces);
      while (rest.length >= (need = rest.length < 5 ? 5 : 5 + rest.readUInt32BE(1))) {
        const answer: unknown = JSON.parse(rest.toString("utf8", 5, need));
        if (rest.readUInt8(0) & endOfStream) end = answer as typeof end;
        else yield answer as Answer;
        rest = rest.subarray(need);
      }
      [pieces, have] = [[rest], rest.length];
    }
    if (end.error?.code === "unavailable") this.first = (index + 1) % this.addresses.length;
    if (end.error) throw failure(end.error.code, end.error.message);
  }
}

/**
 * Joins the pieces of a reply.
 * @internal
 */
export async function collect(reply: AsyncIterable<Buffer>): Promise<Buffer> {
  const pieces: Buffer[] = [];
  for await (const piece of reply) pieces.push(piece);
  return Buffer.concat(pieces);
}

function envelope(message: object): Buffer {
  const whole = Buffer.concat([Buffer.alloc(5), Buffer.from(JSON.stringify(message))]);
  whole.writeUInt32BE(whole.length - 5, 1);
  return whole;
}

async function* envelopes(messages: AsyncIterable<object>): AsyncGenerator<Buffer> {
  for await (const message of messages) yield envelope(message);
}

function* slices(body: Uint8Array): Generator<Uint8Array> {
  for (let at = 0; at < body.length; at += pieceSize) yield body.subarray(at, at + pieceSize);
}

function setting(given: string | undefined, variable: string): string {
  const value = given ?? process.env[variable];
  if (!value) throw failure("unauthenticated", `${variable} is not set: set the variables that 'stet token create' prints`);
  return value.trim();
}

function address(url: string): Address {
  const [, host, port] = /^https:\/\/\[?([^/\]]+)\]?:(\d+)\/?$/.exec(url) ?? [];
  if (!host) throw failure("invalid_argument", `invalid URL "${url}" in STET_API_URL: write https://HOST:PORT`);
  return { host, port: Number(port) };
}

function refusal(status: number | undefined, body: Buffer): SandboxError {
  try {
    const { code, message } = JSON.parse(body.toString()) as Refusal;
    return failure(code, message);
  } catch {
    return failure("unknown", `status ${String(status)}: ${body.toString("utf8", 0, 200)}`);
  }
}
