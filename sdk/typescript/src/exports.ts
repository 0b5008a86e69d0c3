import { lstat, open, rename, rm } from "node:fs/promises";
import { dirname, join } from "node:path";

import { Attempts, type Connection, newId, retry } from "./connection.js";
import { failure } from "./errors.js";
import { refuse } from "./options.js";

const chunkSize = 1 << 20;

/**
 * Replaces the file at once and durably, or not at all. Gives the generation in it.
 * @internal
 */
export async function exportFile(connection: Connection, name: string, generation: number, path: string): Promise<number> {
  if ((await lstat(path).catch(() => undefined))?.isFile() === false) refuse(`${path} is not a regular file: name another`);
  const draft = join(dirname(path), `.stet-export-${newId()}`);
  const folder = await open(dirname(path));
  try {
    const call = new Attempts();
    let exported = 0;
    await retry(async () => {
      const file = await open(draft, "w", 0o600);
      try {
        for await (const piece of connection.stream<{ generation: string; data: string }>("StetService/Export", { name, generation }, undefined, call)) {
          await file.appendFile(piece.data, "base64");
          exported = Number(piece.generation);
        }
        await file.sync();
      } finally {
        await file.close();
      }
    });
    await rename(draft, path);
    await folder.sync();
    return exported;
  } finally {
    await Promise.all([rm(draft, { force: true }), folder.close()]);
  }
}

/**
 * Resolves once the sandbox in the file runs under that name.
 * @internal
 */
export async function importFile(connection: Connection, name: string, path: string): Promise<void> {
  const [first, call, file] = [{ name, requestId: newId() }, new Attempts(), await open(path)];
  async function* messages(): AsyncGenerator<object> {
    yield first;
    const buffer = Buffer.alloc(chunkSize);
    for (let at = 0; ; ) {
      const { bytesRead } = await file.read(buffer, 0, chunkSize, at).catch((cause: unknown) => {
        throw failure("invalid_argument", `cannot read ${path}: ${String(cause)}`); // It must not pass for a broken connection.
      });
      if (bytesRead === 0) return;
      at += bytesRead;
      yield { data: buffer.toString("base64", 0, bytesRead) };
    }
  }
  try {
    await retry(async () => {
      const answers: unknown[] = [];
      for await (const answer of connection.stream("StetService/Import", messages(), undefined, call)) answers.push(answer);
      return answers;
    });
  } finally {
    await file.close();
  }
}
