// Tests the TypeScript package on a cluster.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";

import { AuthenticationError, Connection, FileNotFoundError, NotFoundError, readFeed, Sandbox, SandboxError, TimeoutError } from "stet";

function withSandbox(name: string, body: (sandbox: Sandbox) => Promise<void>): Promise<void> {
  return test(name, async () => {
    const sandbox = await Sandbox.create({ envs: { A: "1" }, ports: [8000] });
    await body(sandbox).finally(() => sandbox.kill());
  });
}

await test("a stream that is served never runs out of patience", async (t) => {
  const connection = new Connection();
  const sandbox = await Sandbox.create({ connection });
  const handle = await sandbox.commands.run("true", { background: true });
  let [now, heard] = [0, true];
  t.mock.method(performance, "now", () => now);
  t.mock.method(connection, "stream", async function* () {
    await Promise.resolve();
    if (heard) yield (now += 5000) > 50_000 ? { exitCode: 0 } : {};
    else now += 5000;
    if (!heard || now <= 50_000) throw new SandboxError("unavailable", "broken");
  });
  assert.equal((await handle.wait()).exitCode, 0);
  heard = false;
  await assert.rejects(handle.wait(), /broken/);
  t.mock.restoreAll();
  await sandbox.kill();
});

await test("a command never starts after its timeout", async (t) => {
  const connection = new Connection();
  const sandbox = await Sandbox.create({ connection });
  const held = t.mock.method(connection, "stream", async function* () {
    yield await new Promise(() => undefined);
  });
  await assert.rejects(sandbox.commands.run("touch ran", { timeoutMs: 1 }), TimeoutError);
  const [procedure, request] = held.mock.calls[0]?.arguments ?? [];
  assert.ok(procedure && request);
  t.mock.restoreAll();
  for await (const event of connection.stream(procedure, request)) assert.ok(event); // Its request arrives late.
  assert.equal(await sandbox.files.exists("ran"), false);
  await sandbox.kill();
});

await test("a timeout waits only once for a sandbox that is unreachable", async (t) => {
  const connection = new Connection();
  const sandbox = await Sandbox.create({ connection });
  t.mock.method(connection, "stream", async function* () {
    yield await new Promise(() => undefined);
  });
  const calls = t.mock.method(connection, "call", () => Promise.reject(new TimeoutError("deadline_exceeded", "it is unreachable")));
  await assert.rejects(sandbox.commands.run("touch ran", { timeoutMs: 1 }), TimeoutError);
  assert.equal(calls.mock.callCount(), 1);
  t.mock.restoreAll();
  await sandbox.kill();
});

await test("a sandbox has ended also if its exit code is not known", async (t) => {
  const connection = new Connection();
  const sandbox = await Sandbox.create({ connection });
  for (const node of [undefined, "worker-1"]) {
    t.mock.method(connection, "call", () => Promise.resolve({ actor: { name: "a", state: "unreachable", node } }));
    assert.equal(await sandbox.isRunning(), node !== undefined);
    t.mock.restoreAll();
  }
  await sandbox.kill();
});

await test("a wait gives the exit code unless bytes are unsent", async (t) => {
  const connection = new Connection();
  const job = await Sandbox.create({ connection, cmd: "sleep 1; exit 3" });
  assert.deepEqual([await job.wait(), (await job.getInfo()).exitCode], [3, 3]);
  t.mock.method(connection, "call", () => Promise.resolve({ actor: { name: "a", id: "1", state: "exited", exitCode: 0, unsent: true } }));
  await assert.rejects(job.wait(), { name: "UnsentError", exitCode: 0 });
  assert.ok((await job.getInfo()).unsent);
  t.mock.restoreAll();
  await job.kill();
});

await test("a slow handler has its command held", async (t) => {
  type Request = (...args: unknown[]) => unknown;
  const connection = new Connection() as Connection & { request: Request };
  const sandbox = await Sandbox.create({ connection });
  const request = connection.request.bind(connection);
  const holding = new Promise<AbortSignal>((resolve, reject) => {
    setTimeout(reject, 60_000, new Error("the command was not held")).unref();
    t.mock.method(connection, "request", (...args: unknown[]) => {
      if (String(args[1]).endsWith("/HoldCommand")) resolve(args[4] as AbortSignal);
      return request(...args);
    });
  });
  await sandbox.commands.run("echo", { onStdout: () => holding });
  assert.ok((await holding).aborted);
  await sandbox.kill();
});

await withSandbox("commands", async ({ commands, sandboxId }) => {
  let seen = "";
  const line = String.raw`printf "$A$B$PWD\303"; sleep .05; printf "\251"; echo e >&2`;
  const result = await commands.run(line, { envs: { B: "2" }, cwd: "/tmp", onStdout: (text) => (seen += text) });
  assert.deepEqual([result.stdout, seen, result.stderr], ["12/tmpé", "12/tmpé", "e\n"]);
  assert.equal((await commands.run(["echo", "$A"])).stdout, "$A\n");
  assert.equal((await commands.run("seq 500000")).stdout, Array.from({ length: 500000 }, (_, n) => `${String(n + 1)}\n`).join(""));
  await assert.rejects(commands.run("echo out; exit 3"), { name: "CommandExitError", exitCode: 3, stdout: "out\n" });
  await assert.rejects(commands.run("sleep 1000", { timeoutMs: 300 }), TimeoutError);

  const cat = await commands.run("cat", { background: true, stdin: true });
  await Promise.all([cat.sendStdin("one"), cat.sendStdin(" ")]);
  const again = await (await Sandbox.connect(sandboxId)).commands.connect(cat.pid);
  assert.ok((await commands.list()).some((c) => c.pid === cat.pid));
  await again.sendStdin("two");
  await again.closeStdin();
  assert.deepEqual([(await cat.wait()).stdout, (await again.wait()).stdout, await cat.kill()], ["one two", "one two", false]);
  let heard = (text: string): unknown => text;
  const first = new Promise((resolve) => (heard = resolve));
  const sleeper = await commands.run("echo up; sleep 1000", { background: true, onStdout: heard });
  assert.equal(await first, "up\n");
  sleeper.disconnect();
  await assert.rejects(sleeper.wait(), { code: "canceled" });
  assert.ok(await commands.kill(sleeper.pid));
  await assert.rejects(sleeper.wait(), { exitCode: 137, stdout: "up\n" });
});

await withSandbox("all input arrives", async ({ commands }) => {
  const cat = await commands.run("cat", { background: true, stdin: true });
  await commands.sendStdin(cat.pid, "keep ");
  await cat.sendStdin("do not delete\n");
  await Promise.all(Array.from({ length: 20 }, (_, n) => (n % 2 ? cat.sendStdin("same\n") : commands.sendStdin(cat.pid, "same\n"))));
  await cat.closeStdin();
  assert.equal((await cat.wait()).stdout, `keep do not delete\n${"same\n".repeat(20)}`);
});

await withSandbox("a listed path leads to its entry", async ({ commands, files }) => {
  await commands.run("mkdir ./~");
  assert.deepEqual([(await files.list()).map((e) => e.path), (await files.getInfo("./~")).path], [["/app/~"], "/app/~"]);
});

await withSandbox("files", async ({ files }) => {
  const [odd, data] = ["-a 'b' $(c)&%20\n", randomBytes(2500000)];
  await files.write(`d/${odd}`, data);
  await files.write("d/text", "é");
  await files.makeDir("d/sub");
  assert.ok(data.equals(await files.read(`/app/d/${odd}`, { format: "bytes" })));
  assert.equal(await files.read("d/text"), "é");
  assert.deepEqual((await files.list("d")).map((e) => `${e.name}:${e.type}`), [`${odd}:file`, "sub:dir", "text:file"]);
  await files.rename("d/text", "moved");
  await files.remove("d");
  assert.deepEqual([await files.exists("d"), await files.exists("moved"), (await files.getInfo("moved")).size], [false, true, 2]);
  await assert.rejects(files.read("d/text"), NotFoundError);
  await assert.rejects(files.write("/tmp", Buffer.alloc(25000000)), /not a regular file/);
});

async function until(condition: () => boolean): Promise<void> {
  while (!condition()) await new Promise((done) => setTimeout(done, 20));
}

await withSandbox("streams, metadata and descriptions", async ({ files }) => {
  const data = randomBytes(2500000);
  for (const gzip of [false, true]) {
    const written = await files.write("d/./big", Readable.from([data, "end"]), { gzip, metadata: { k: "v" } });
    assert.equal(written.path, "/app/d/big");
    assert.ok(Buffer.concat([data, Buffer.from("end")]).equals(await buffer(await files.read("d/big", { format: "stream", gzip }))));
    await (await files.read("d/big", { format: "stream", gzip })).cancel();
    await assert.rejects(files.read("none", { format: "stream", gzip }), FileNotFoundError);
    const broken: Readable = new Readable({ read: () => broken.destroy(new Error("broken")) });
    await assert.rejects(files.write("d/big", broken, { gzip }), /broken/);
  }
  assert.deepEqual([await files.makeDir("d"), await files.makeDir("e")], [false, true]);
  const moved = await files.rename("d/big", "e/big");
  assert.deepEqual([moved.size, moved.permissions, moved.owner, moved.metadata], [data.length + 3, "-rw-r--r--", "root", { k: "v" }]);
  assert.deepEqual((await files.list(".", { depth: 2 })).map((e) => e.path), ["/app/d", "/app/e", "/app/e/big"]);
});

await withSandbox("a watch", async ({ files }) => {
  const seen: string[] = [];
  await files.makeDir("w/sub");
  const watch = await files.watchDir("w", (e) => seen.push(`${e.type} ${e.name}`), { recursive: true });
  await files.write("a", "1");
  await files.rename("a", "w/sub/a");
  await until(() => seen.length >= 2);
  await files.rename("w/sub/a", "w/sub/b");
  await until(() => seen.length >= 5);
  await watch.stop();
  // A look during the rename may find neither name.
  assert.deepEqual(seen.map((e) => e.replace("remove", "rename")), ["create sub/a", "write sub/a", "rename sub/a", "create sub/b", "write sub/b"]);
});

await withSandbox("a terminal, a host and pages", async (sandbox) => {
  let shown = "";
  const shell = await sandbox.pty.create({ rows: 24, cols: 80, onData: (data) => (shown += Buffer.from(data).toString()) });
  await until(() => shown !== ""); // A shell that is starting puts back the size that it has read.
  await sandbox.pty.resize(shell.pid, { rows: 30, cols: 100 });
  await sandbox.pty.sendInput(shell.pid, "stty size; exit\n");
  await shell.wait();
  assert.match(shown, /30 100/);
  assert.match(await sandbox.getHost(81), /^81-.*localhost:\d+$/);
  const metadata = { paged: sandbox.sandboxId };
  await sandbox.update({ metadata });
  const pages = [];
  for await (const page of Sandbox.pages({ limit: 1, query: { metadata, state: ["running"] } })) pages.push(page.map((s) => s.sandboxId));
  assert.deepEqual([pages, await Sandbox.list({ query: { metadata, state: ["suspended"] } })], [[[sandbox.sandboxId]], []]);
});

await withSandbox("template, update and restart", async () => {
  const run = async (s: Sandbox, script: string): Promise<string> => (await s.commands.run(script)).stdout;
  const look = "echo $KEPT $WHO $(($(cat /sys/fs/cgroup/memory.max) >> 20))";
  const sandbox = await Sandbox.fromTemplate("prepared", { envs: { WHO: "ada" }, memoryMB: 100, metadata: { old: "1" }, outbound: [] });
  assert.equal(await run(sandbox, look), "kept ada 100\n");
  assert.deepEqual((await sandbox.update({ memoryMB: 200, metadata: { new: "2" }, removeMetadata: ["old"] })).metadata, { new: "2" });
  await sandbox.files.write("n", "1");
  await sandbox.restart({ cmd: ["sleep", "12345"] });
  assert.equal(await run(sandbox, "cat n; pgrep -cfx 'sleep 12345'"), "11\n");
  const copy = await sandbox.fork({ envs: { WHO: "bo" } });
  assert.deepEqual([await run(copy, look), await copy.kill(), await sandbox.kill()], ["kept bo 200\n", true, true]);
});

await test("hosts and feed", async () => {
  const look = "for h in a.example b.example; do getent ahostsv4 $h >/dev/null && echo $h; done; true";
  const sandbox = await Sandbox.create({ outbound: ["a.example"] });
  assert.equal((await sandbox.commands.run(look)).stdout, "a.example\n");
  await sandbox.update({ outbound: ["b.example"] });
  assert.equal((await sandbox.commands.run(look)).stdout, "b.example\n");
  await sandbox.kill();
  for await (const r of readFeed({ follow: true })) {
    if (r.sandboxId !== sandbox.sandboxId || r.kind !== "removed") continue;
    assert.ok(r.by.startsWith("token:") && r.cpuSeconds > 0 && r.sentBytes > 0, JSON.stringify(r));
    assert.deepEqual((await readFeed({ after: r.cursor - 1 }).next()).value, r);
    break;
  }
});

await withSandbox("a flowing stream, input around a pause, and a failure's lost output", async (sandbox) => {
  await sandbox.files.write("flowing", Readable.from(["a", "b"]).on("data", () => undefined));
  assert.equal(await sandbox.files.read("flowing"), "ab");
  const cat = await sandbox.commands.run("cat", { background: true, stdin: true });
  await sandbox.pause();
  await assert.rejects(cat.sendStdin("refused"));
  await sandbox.resume();
  await cat.sendStdin("taken");
  await cat.closeStdin();
  assert.equal((await cat.wait()).stdout, "taken");
  const loud = await sandbox.commands.run("head -c 30M /dev/zero; touch done; exit 1", { background: true });
  await sandbox.commands.run("until [ -e done ]; do sleep .05; done");
  await assert.rejects(loud.wait(), { exitCode: 1, truncated: true });
});

await withSandbox("saved states", async (sandbox) => {
  await sandbox.commands.run("python3 -m http.server 8000", { background: true });
  await sandbox.commands.run("until curl -s localhost:8000; do sleep .05; done");
  await sandbox.files.write("n", "1");
  const generation = await sandbox.checkpoint("one");
  const copy = await sandbox.fork();
  await sandbox.files.write("n", "2");
  await sandbox.pause();
  const states = new Map((await Sandbox.list()).map((s) => [s.sandboxId, s.state]));
  assert.deepEqual([states.get(sandbox.sandboxId), states.get(copy.sandboxId)], ["suspended", "running"]);
  assert.ok(await (await Sandbox.connect(sandbox.sandboxId)).isRunning());
  const get = async (s: Sandbox): Promise<string> => (await fetch(`${await s.getUrl(8000)}/n`)).text();
  assert.deepEqual([await get(sandbox), await get(copy), await copy.kill()], ["2", "1", true]);
  await sandbox.rollback(generation);
  assert.deepEqual([await sandbox.files.read("n"), await copy.kill(), await copy.isRunning()], ["1", false, false]);
  await sandbox.files.write("n", "3");
  const labelled = await sandbox.fork({ generation: "one" });
  await sandbox.rollback("one");
  assert.deepEqual([await sandbox.files.read("n"), await labelled.files.read("n"), await labelled.kill()], ["1", "1", true]);
  await assert.rejects(sandbox.fork({ generation: "two" }), NotFoundError);
  assert.throws(() => new Connection({ apiKey: "stet_A\nstet_B" }), AuthenticationError);
  await assert.rejects(copy.files.exists("n"), NotFoundError);
  await assert.rejects(sandbox.getUrl(1), NotFoundError);
  await assert.rejects(Sandbox.create({ connection: new Connection({ apiKey: "stet_WRONG" }) }), AuthenticationError);
});

await withSandbox("options are honoured or refused", async (sandbox) => {
  const { commands, files } = sandbox;
  const untyped = (value: unknown): never => value as never;
  for (const call of [
    () => Sandbox.create(untyped({ autoPause: true })),
    () => Sandbox.create(untyped(undefined), untyped({ secure: true })),
    () => Sandbox.create({ memoryMB: NaN }),
    () => Sandbox.create({ envs: untyped(new Map([["A", "1"]])) }),
    () => Sandbox.connect(sandbox.sandboxId, { durable: untyped("false") }),
    () => Sandbox.list(untyped({ limit: 1 })),
    () => Sandbox.list({ query: { metadata: untyped({ user: undefined }) } }),
    () => Sandbox.list({ query: { metadata: untyped(new Map([["user", "a"]])) } }),
    () => Sandbox.list({ query: { metadata: untyped(null) } }),
    () => Sandbox.list({ query: { metadata: untyped(Promise.resolve({ user: "a" })) } }),
    () => Sandbox.list({ query: { metadata: untyped(Object.create({ get user() { return "a"; } })) } }),
    () => Sandbox.list({ query: untyped(new Map([["metadata", {}]])) }),
    () => Sandbox.create({ metadata: untyped(new Map([["user", "a"]])) }),
    () => sandbox.rollback(untyped(undefined)),
    () => sandbox.setTimeout(untyped(undefined)),
    () => sandbox.pause(untyped({ keepMemory: false })),
    () => commands.run("true", untyped({ background: true, timeoutMs: 1 })),
    () => commands.run("true", untyped({ stdin: true })),
    () => commands.run("true", { timeoutMs: 2 ** 31 }),
    () => commands.kill(1, untyped({ requestTimeoutMs: 1 })),
    () => files.read("a", untyped({ format: "blob" })),
    () => files.list(".", { depth: 0 }),
    () => files.watchDir(".", untyped(undefined)),
    () => sandbox.pty.create({ rows: 0, cols: 80 }),
    () => Sandbox.list({ query: { state: untyped(["paused"]) } }),
    () => files.write("a", "1", untyped({ user: "nobody" })),
    () => files.write([{ path: "a", data: "1" }, { path: "b", data: untyped([1]) }]),
  ]) {
    await assert.rejects(call(), { code: "invalid_argument" }, String(call));
  }
  assert.deepEqual(await files.list(), []);
  await files.write([{ path: "a", data: new Blob(["1"]) }, { path: "b", data: new Uint16Array([0x3332]) }]);
  assert.equal((await commands.run("cat a b")).stdout, "123");
  assert.match(await sandbox.getOrigin(8000), /^http:\/\/8000-[-0-9a-f]+\.localhost:/);

  let [first, second] = ["", ""];
  const cat = await commands.run("cat", { background: true, stdin: true, onStdout: (text) => (first += text) });
  await assert.rejects(cat.wait({ timeoutMs: 50 }), TimeoutError);
  const ended = cat.wait({ onStdout: (text) => (second += text) });
  await cat.sendStdin("both");
  await cat.closeStdin();
  assert.deepEqual([(await ended).stdout, first, second], ["both", "both", "both"]);
});

{
  const sandbox = await Sandbox.create({ durableConnections: true });
  await assert.rejects(sandbox.commands.run("exec 3<>/dev/udp/far.example/9; echo >&3; cat <&3"), /No route to host/);
  await sandbox.kill();
}

{
  const metadata = { test: "typescript" };
  const sandbox = await Sandbox.create({ metadata, timeoutMs: 3_600_000, allowInternetAccess: false });
  assert.deepEqual((await Sandbox.list({ query: { metadata } })).map((s) => [s.sandboxId, s.endAt instanceof Date]), [[sandbox.sandboxId, true]]);
  await assert.rejects(sandbox.commands.run("getent hosts far.example"));
  assert.ok((await sandbox.publish(81)).urls[81]);
  await sandbox.setTimeout(1000);
  while (await sandbox.isRunning()) await new Promise((done) => setTimeout(done, 100));
}
