"""Tests the Python package on a cluster."""

import asyncio
import io
import os
import socket
import subprocess
import sys
import threading
import time
import unittest
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any, cast
from unittest import mock

from stet import (
    AsyncSandbox,
    AuthenticationException,
    CommandExitException,
    Connection,
    FileNotFoundException,
    FilesystemEvent,
    NotFoundException,
    PtySize,
    Sandbox,
    SandboxException,
    SandboxQuery,
    TimeoutException,
    UnsentException,
    read_feed,
)
from stet.commands import start_request
from stet.connection import Attempts, Cancellation, Message
from stet.handle import Calls, CommandHandle


class Patience(unittest.TestCase):
    def test_a_stream_that_is_served_never_runs_out_of_it(self) -> None:
        def wait(heard: bool) -> int:
            clock = mock.Mock()
            clock.monotonic.return_value = 0

            def stream(*_: object) -> Iterator[Message]:
                clock.monotonic.return_value += 1
                if clock.monotonic() > 300:
                    yield {"exitCode": 0}
                    return
                if heard:
                    yield {"attached": {}}
                raise SandboxException("unavailable", "broken")

            with mock.patch("stet.connection.time", clock):
                return CommandHandle(Calls(mock.Mock(stream=stream), "a", False), {"id": "c"}).wait().exit_code

        self.assertEqual(wait(heard=True), 0)
        self.assertRaisesRegex(SandboxException, "broken", wait, heard=False)


class Package(unittest.TestCase):
    def setUp(self) -> None:
        self.sandbox = Sandbox.create(envs={"A": "1"}, ports=[8000])
        self.addCleanup(self.sandbox.kill)

    def test_waits_share_a_handle(self) -> None:
        seen, heard = list[str](), threading.Semaphore(0)

        def show(text: str) -> None:
            seen.append(text)
            heard.release()

        cat = self.sandbox.commands.run("cat", background=True, stdin=True, on_stdout=show)
        resting = iter(cat)
        cat.send_stdin("0")
        self.assertEqual(next(resting), ("0", None, None))
        with ThreadPoolExecutor() as pool:
            waits = [pool.submit(cat.wait) for _ in range(3)]
            for n in "123":
                self.assertRaises(TimeoutException, cat.wait, timeout=0.1)
                cat.send_stdin(n)
                self.assertTrue(heard.acquire(timeout=60))
            cat.close_stdin()
            self.assertEqual([w.result().stdout for w in waits], ["0123"] * 3)
        self.assertEqual(("".join(seen), "".join(out or "" for out, _, _ in resting), cat.wait().stdout), ("123", "123", "0123"))

    def test_a_slow_handler_has_its_command_held(self) -> None:
        call, holding, outcomes, ended = Connection.call, threading.Event(), list[str](), threading.Event()

        def watched(connection: Connection, procedure: str, message: Message) -> Message:
            if not procedure.endswith("/HoldCommand"):
                return call(connection, procedure, message)
            holding.set()
            try:
                return call(connection, procedure, message)
            except SandboxException as error:
                outcomes.append(error.code)
                ended.set()
                raise

        with mock.patch.object(Connection, "call", watched):
            self.sandbox.commands.run("echo", on_stdout=lambda _: self.assertTrue(holding.wait(60)))
        self.assertTrue(ended.wait(60))
        self.assertIn(outcomes[0], ("canceled", "not_found"))

    def test_a_slow_iteration_has_its_command_held(self) -> None:
        call, holding = Connection.call, threading.Event()

        def watched(connection: Connection, procedure: str, message: Message) -> Message:
            if procedure.endswith("/HoldCommand"):
                holding.set()
            return call(connection, procedure, message)

        with mock.patch.object(Connection, "call", watched):
            self.assertEqual([holding.wait(60) for _ in self.sandbox.commands.run("echo", background=True)], [True])

    def test_a_disconnect_lets_go_of_a_resting_iteration(self) -> None:
        call, stream = Connection.call, Connection.stream
        holding, released, detached = threading.Event(), threading.Event(), threading.Event()
        cat = self.sandbox.commands.run("echo; cat", background=True, stdin=True)

        def held(connection: Connection, procedure: str, message: Message) -> Message:
            holding.set()
            try:
                return call(connection, procedure, message)
            finally:
                released.set()

        def attached(connection: Connection, procedure: str, message: Message, deadline: float | None, attempts: Attempts) -> Iterator[Message]:
            try:
                yield from stream(connection, procedure, message, deadline, attempts)
            finally:
                detached.set()

        with mock.patch.object(Connection, "call", held), mock.patch.object(Connection, "stream", attached):
            resting = iter(cat)
            next(resting)
            self.assertTrue(holding.wait(60))
            cat.disconnect()
            self.assertTrue(detached.is_set())
            self.assertTrue(released.wait(60))
        self.assertRaises(SandboxException, next, resting)
        cat.close_stdin()
        self.assertEqual(cat.wait().stdout, "\n")

    def test_a_cancelled_wait_leaves_the_others(self) -> None:
        async def main() -> str:
            cat = await (await AsyncSandbox.connect(self.sandbox.sandbox_id)).commands.run("cat", background=True, stdin=True)
            heard = asyncio.Event()
            first, second = asyncio.create_task(cat.wait(on_stdout=lambda _: heard.set())), asyncio.create_task(cat.wait())
            await cat.send_stdin("a")
            await heard.wait()
            first.cancel()
            await cat.send_stdin("b")
            await cat.close_stdin()
            return (await second).stdout

        self.assertEqual(asyncio.run(main()), "ab")

    def test_commands(self) -> None:
        commands, seen = self.sandbox.commands, list[str]()
        result = commands.run(r'printf "$A$B$PWD\303"; sleep .05; printf "\251"; echo e >&2', envs={"B": "2"}, cwd="/tmp", on_stdout=seen.append)
        self.assertEqual((result.stdout, "".join(seen), result.stderr), ("12/tmpé", "12/tmpé", "e\n"))
        self.assertEqual(commands.run(["echo", "$A"]).stdout, "$A\n")
        self.assertEqual(commands.run("seq 500000").stdout.split(), [str(n) for n in range(1, 500001)])
        with self.assertRaises(CommandExitException) as failed:
            commands.run("echo out; exit 3")
        self.assertEqual((failed.exception.exit_code, failed.exception.stdout), (3, "out\n"))
        with self.assertRaises(TimeoutException):
            commands.run("sleep 1000", timeout=0.3)

        cat = commands.run("cat", background=True, stdin=True)
        cat.send_stdin("one ")
        again = Sandbox.connect(self.sandbox.sandbox_id).commands.connect(cat.pid)
        self.assertIn(cat.pid, [c.pid for c in commands.list()])
        again.send_stdin(b"two")
        again.close_stdin()
        self.assertEqual((cat.wait().stdout, again.wait().stdout, cat.kill()), ("one two", "one two", False))
        sleeper = commands.run("sleep 1000", background=True)
        self.assertTrue(commands.kill(sleeper.pid))
        self.assertRaisesRegex(CommandExitException, "137", sleeper.wait)

    def test_all_input_arrives(self) -> None:
        commands = self.sandbox.commands
        cat = commands.run("cat", background=True, stdin=True)
        commands.send_stdin(cat.pid, "keep ")
        cat.send_stdin("do not delete\n")
        with ThreadPoolExecutor(10) as pool:
            list(pool.map(lambda n: cat.send_stdin("same\n") if n % 2 else commands.send_stdin(cat.pid, "same\n"), range(20)))
        cat.close_stdin()
        self.assertEqual(cat.wait().stdout, "keep do not delete\n" + "same\n" * 20)

    def test_what_a_rollback_has_undone_is_named(self) -> None:
        sandbox = self.sandbox
        cat = sandbox.commands.run("cat", background=True, stdin=True)
        sandbox.checkpoint("before")
        later = sandbox.commands.run("sleep 1000", background=True)
        cat.send_stdin("undone")
        sandbox.rollback("before")
        with self.assertRaises(NotFoundException) as failed:
            later.wait()
        self.assertNotIsInstance(failed.exception, TimeoutException)
        self.assertRaisesRegex(SandboxException, "lacks earlier input", cat.send_stdin, "more")
        self.assertRaisesRegex(SandboxException, "lacks earlier input", cat.close_stdin)

    def test_files_need_no_working_directory(self) -> None:
        files = self.sandbox.files
        self.sandbox.commands.run("rm -r /app")
        files.write("/tmp/a", "kept")
        files.rename("/tmp/a", "~/b")
        self.assertEqual((files.read("~/b"), [e.name for e in files.list("~") if e.name == "b"]), ("kept", ["b"]))

    def test_a_cancelled_command_never_starts(self) -> None:
        commands, start, cancellation = self.sandbox.commands, start_request("touch ran", None, "", ""), Cancellation()
        cancellation.cancel()
        self.assertRaisesRegex(SandboxException, "cancelled", cancellation.run, lambda: commands.run("touch ran"))
        commands.call_off(start)
        with suppress(CommandExitException):  # Its request arrives late.
            commands.start(start, False, None, None, None, False)
        self.assertFalse(self.sandbox.files.exists("ran"))

    def test_a_command_never_starts_after_its_timeout(self) -> None:
        commands, start = self.sandbox.commands, start_request("touch ran", None, "", "")
        with mock.patch.object(Connection, "stream", side_effect=TimeoutException("deadline_exceeded", "held up")):
            self.assertRaises(TimeoutException, commands.start, start, False, None, None, 1e-9, False)
        with suppress(CommandExitException):  # Its request arrives late.
            commands.start(start, False, None, None, None, False)
        self.assertFalse(self.sandbox.files.exists("ran"))

    def test_a_timeout_waits_only_once_for_a_sandbox_that_is_unreachable(self) -> None:
        silence = TimeoutException("deadline_exceeded", "it is unreachable")
        with mock.patch.object(Connection, "stream", side_effect=silence), mock.patch.object(Connection, "call", side_effect=silence) as call:
            self.assertRaises(TimeoutException, self.sandbox.commands.run, "touch ran", timeout=1e-9)
        self.assertEqual(call.call_count, 1)

    def test_a_repetition_without_a_request_id_starts_nothing(self) -> None:
        connection, start = Connection(), {"name": self.sandbox.sandbox_id, "id": "step", "args": ["sleep", "infinity"]}
        repetition = {**start, "started": connection.call("CommandService/StartCommand", start)["started"]}
        self.assertIn("attached", next(connection.stream("CommandService/RunCommand", repetition)))
        connection.call("CommandService/RemoveCommand", start)
        self.assertRaises(NotFoundException, next, connection.stream("CommandService/RunCommand", repetition))
        self.assertEqual(self.sandbox.commands.list(), [])

    def test_a_sandbox_has_ended_also_if_its_exit_code_is_not_known(self) -> None:
        for fields, running in (dict[str, str](), False), ({"node": "worker-1"}, True):
            with mock.patch.object(Connection, "call", return_value={"actor": {"name": "a", "state": "unreachable", **fields}}):
                self.assertEqual(self.sandbox.is_running(), running)

    def test_a_wait_gives_the_exit_code_unless_bytes_are_unsent(self) -> None:
        job = Sandbox.create(cmd="sleep 1; exit 3")
        self.addCleanup(job.kill)
        self.assertEqual((asyncio.run(AsyncSandbox(job).wait()), job.get_info().exit_code, job.get_info().unsent), (3, 3, False))
        running = {"name": "a", "id": "1", "state": "running"}
        with mock.patch.object(Connection, "call", return_value={"actor": {**running, "state": "exited", "exitCode": 0, "unsent": True}}):
            self.assertRaisesRegex(UnsentException, "code 0, but", job.wait)
            self.assertTrue(job.get_info().unsent)
        with mock.patch.object(Connection, "call", side_effect=[{"actor": running}, {"actor": {**running, "id": "2", "exitCode": 0}}]):
            self.assertRaises(NotFoundException, job.wait)
        self.assertRaises(asyncio.TimeoutError, asyncio.run, asyncio.wait_for(AsyncSandbox(self.sandbox).wait(), 0.1))

    def test_cancelling_kills_a_command_or_keeps_it_from_starting(self) -> None:
        async def use() -> None:
            sandbox, running = await AsyncSandbox.create(idle_after=600), asyncio.Event()
            try:
                for asleep in True, True, False:
                    if asleep:
                        await sandbox.pause()
                    run = asyncio.create_task(sandbox.commands.run("echo; exec sleep 1000", on_stdout=lambda _: running.set()))
                    running.clear()
                    await (asyncio.sleep(0.02) if asleep else running.wait())
                    run.cancel()
                    with self.assertRaises(asyncio.CancelledError):
                        await run
                    await sandbox.commands.run("true")
                    for command in await sandbox.commands.list():  # One that was killed may not have ended yet.
                        with suppress(CommandExitException, NotFoundException):
                            await (await sandbox.commands.connect(command.id)).wait(timeout=50)
            finally:
                await sandbox.kill()

        asyncio.run(use())

    def test_a_watch_outlives_a_pause(self) -> None:
        async def use() -> None:
            sandbox, events = await AsyncSandbox.connect(self.sandbox.sandbox_id), list[FilesystemEvent]()
            watch = await sandbox.files.watch_dir(".", events.append)
            with self.assertLogs("stet") as logs:
                await sandbox.pause()
                while not logs.records:
                    await asyncio.sleep(0.05)
            await sandbox.resume()
            await sandbox.files.write("after", "")
            await watch.stop()
            self.assertIn("after", [e.name for e in events])

        asyncio.run(use())

    def test_files(self) -> None:
        files, odd, data = self.sandbox.files, "-a 'b' $(c)&%20\n", os.urandom(2500000)
        files.write(f"d/{odd}", io.BytesIO(data))
        files.write("d/text", "é")
        files.make_dir("d/sub")
        self.assertEqual((files.read(f"/app/d/{odd}", "bytes") == data, files.read("d/text")), (True, "é"))
        self.assertEqual([(e.name, e.type) for e in files.list("d")], [(odd, "file"), ("sub", "dir"), ("text", "file")])
        files.rename("d/text", "moved")
        files.remove("d")
        self.assertEqual((files.exists("d"), files.exists("moved"), files.get_info("moved").size), (False, True, 2))
        self.assertRaises(NotFoundException, files.read, "d/text")
        self.assertRaisesRegex(SandboxException, "not a regular file", files.write, "/tmp", data * 10)

    def test_a_write_lands_where_a_shell_would_put_it(self) -> None:
        files, run = self.sandbox.files, self.sandbox.commands.run
        run("echo other >t; echo old >'t\n'; chown 5:6 't\n'; chmod 640 't\n'; ln -s 't\n' link")
        files.write("link", "new")
        self.assertEqual(run("cat t link; stat -Lc ' %a %u:%g' link").stdout, "other\nnew 640 5:6\n")
        files.write("~/a", "home ")
        files.rename("~/a", "~/b")
        files.write("./~/b", "here")
        self.assertEqual(run("cat ~/b ./~/b").stdout, "home here")
        self.assertRaisesRegex(SandboxException, "not a directory", files.list, "t")

    def test_metadata(self) -> None:
        files, name = self.sandbox.files, "d/a \\012\n# file: é"
        labels = {"by": "$(me) é 'x'", "empty": "", "hex": "0x41", **{f"k{n}": "v" * 60 for n in range(29)}}
        files.write(name, "one", metadata=labels)
        files.write("d/plain", "two")
        self.assertEqual([file.metadata for file in files.list("d")], [labels, None])
        self.assertEqual(files.rename(name, "/tmp/b\n").metadata, labels)
        for bad in ({"a b": ""}, {"a=b": ""}, {"a": "\n"}, {"a": "v" * 3000}):
            self.assertRaisesRegex(SandboxException, "metadata", files.write, "/tmp/b\n", "", metadata=bad)
        with self.sandbox.fork() as copy:
            self.assertEqual((copy.files.get_info("/tmp/b\n").metadata, copy.files.read("/tmp/b\n")), (labels, "one"))
        files.write("/tmp/b\n", "three")
        self.assertIsNone(files.get_info("/tmp/b\n").metadata)

    def test_listings_streams_and_watches(self) -> None:
        files, run, data = self.sandbox.files, self.sandbox.commands.run, os.urandom(100000) * 30
        written = files.write_files([{"path": "d/\n/a", "data": "first"}, {"path": "d/b", "data": data}, {"path": "./d/\n/a", "data": "last"}], gzip=True)
        self.assertEqual(([w.path for w in written], files.read("d/\n/a")), (["/app/d/\n/a", "/app/d/b", "/app/d/\n/a"], "last"))
        for gzip in (False, True):
            self.assertTrue(b"".join(files.read("d/b", "stream", gzip=gzip)) == data)
            with files.read("d/b", "stream", gzip=gzip) as stream:
                self.assertTrue(data.startswith(next(iter(stream))))
            self.assertRaisesRegex(SandboxException, "was closed", list, stream)
            stream = files.read("d/b", "stream", gzip=gzip)
            self.assertTrue(next(iter(stream)) + b"".join(stream) == data)
            self.assertRaises(FileNotFoundException, files.read, "none", "stream", gzip=gzip)
        run("ln -s d/b link; chown 4321 d/b")
        self.assertEqual([(e.path, e.permissions[0], e.owner) for e in files.list("d", 2)], [("/app/d/\n", "d", "root"), ("/app/d/\n/a", "-", "root"), ("/app/d/b", "-", "4321")])
        self.assertEqual((files.get_info("link").symlink_target, files.get_info("/").path, files.make_dir("d")), ("/app/d/b", "/", False))

        watch = files.watch_dir("d", recursive=True)
        run("echo 1 >d/new; chmod 600 d/b; rm 'd/\n/a'")
        self.assertEqual([(e.name, e.type.value) for e in watch.get_new_events()], [("\n/a", "remove"), ("b", "chmod"), ("new", "create"), ("new", "write")])
        run("echo 2 >d/new; mv d/b d/c")
        self.assertEqual([(e.name, e.type.value) for e in watch.get_new_events()], [("b", "rename"), ("c", "create"), ("c", "write"), ("new", "write")])
        self.assertEqual(watch.get_new_events(), [])
        run("mv d/new d/other; echo another file >d/other")  # As if it had got the inode of one that was removed.
        self.assertEqual([e.type.value for e in watch.get_new_events() if e.name == "new"], ["remove"])

    def test_terminals(self) -> None:
        pty, seen = self.sandbox.pty, list[bytes]()
        shell = pty.create(PtySize(24, 80), envs={"B": "2"})
        pty.resize(shell.pid, PtySize(30, 100))
        pty.send_stdin(shell.pid, "echo $A$B $(stty size); exit\n")
        pty.connect(shell.pid).wait(on_pty=seen.append)
        self.assertIn(b"12 30 100", b"".join(seen))

    def test_durable_connections(self) -> None:
        with Sandbox.create(durable_connections=True) as sandbox:
            self.assertRaisesRegex(CommandExitException, "No route to host", sandbox.commands.run, "exec 3<>/dev/udp/far.example/9; echo >&3; cat <&3")

    def test_limits(self) -> None:
        sandbox = Sandbox.create(metadata={"test": "python"}, timeout=3600, allow_internet_access=False)
        found = Sandbox.list(query=SandboxQuery(metadata={"test": "python"})).next_items()
        self.assertEqual([(s.sandbox_id, s.end_at is not None) for s in found], [(sandbox.sandbox_id, True)])
        self.assertRaises(CommandExitException, sandbox.commands.run, "getent hosts far.example")
        self.assertRegex(sandbox.get_host(81), r"^81-[-0-9a-f]+\.localhost:")
        sleeper = sandbox.commands.run("sleep 1000", background=True)
        sandbox.set_timeout(1)
        self.assertRaisesRegex(TimeoutException, "end of life", sleeper.wait)

    def test_asyncio(self) -> None:
        async def use() -> None:
            sandbox, seen, events = await AsyncSandbox.connect(self.sandbox.sandbox_id), list[str](), list[FilesystemEvent]()

            async def note(text: str) -> None:
                seen.append(text)

            watch = await sandbox.files.watch_dir(".", events.append)
            waits = [sandbox.commands.run(f"until [ -e go ]; do sleep .1; done; printf {n}", on_stdout=note) for n in range(40)]
            *results, _ = await asyncio.gather(*waits, sandbox.files.write("go", "now"))
            self.assertEqual((len(results), sorted(map(int, seen))), (40, list(range(40))))
            await watch.stop()
            self.assertIn("go", [e.name for e in events])
            self.assertEqual([piece async for piece in await sandbox.files.read("go", "stream")], [b"now"])

            started = asyncio.Event()
            running = asyncio.create_task(sandbox.commands.run("echo; sleep 1000", on_stdout=lambda _: started.set()))
            await started.wait()
            running.cancel()
            await asyncio.wait([running])
            while await sandbox.commands.list():
                await asyncio.sleep(0.05)

        asyncio.run(use())

    def test_a_timeout_holds_while_no_controller_answers(self) -> None:
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            sandbox = Sandbox("a", Connection(api_url=f"https://127.0.0.1:{closed.getsockname()[1]}"), True)
            self.assertRaises(TimeoutException, sandbox.get_info, request_timeout=0.2)

    def test_a_command_that_has_ended_outlasts_its_timeout(self) -> None:
        handle = self.sandbox.commands.run("echo done", background=True, timeout=0.001)
        self.sandbox.commands.connect(handle.id).wait()
        self.assertEqual(handle.wait().stdout, "done\n")

    def test_a_cancelled_wait_lets_its_program_exit(self) -> None:
        program = """
import asyncio, sys, stet
async def main():
    sandbox, heard = await stet.AsyncSandbox.connect(sys.argv[1]), asyncio.Event()
    handle = await sandbox.commands.run("echo begun; sleep infinity", background=True)
    waits = [asyncio.create_task(handle.wait(lambda _: heard.set())) for _ in range(2)]
    await heard.wait()
    await sandbox.files.exists(".")  # By then a thread waits for more.
    for wait in waits:
        wait.cancel()
asyncio.run(main())"""
        subprocess.run([sys.executable, "-c", program, self.sandbox.sandbox_id], check=True, timeout=60)

    def test_template_update_and_restart(self) -> None:
        look = "echo $KEPT $WHO $(cat /sys/fs/cgroup/memory.max)"
        with Sandbox.from_template("prepared", envs={"WHO": "ada"}, memory_mb=100, metadata={"old": "1"}, outbound=[]) as sandbox:
            self.assertEqual(sandbox.commands.run(look).stdout, f"kept ada {100 << 20}\n")
            self.assertEqual(sandbox.update(memory_mb=200, cpus=1, metadata={"old": None, "new": "2"}).metadata, {"new": "2"})
            sandbox.files.write("n", "1")
            sandbox.restart(["sleep", "12345"])
            self.assertEqual(sandbox.commands.run("cat n; pgrep -cfx 'sleep 12345'").stdout, "11\n")
            with sandbox.fork(envs={"WHO": "bo"}) as copy:
                self.assertEqual(copy.commands.run(look).stdout, f"kept bo {200 << 20}\n")

    def test_hosts_and_feed(self) -> None:
        look = "for h in a.example b.example; do getent ahostsv4 $h >/dev/null && echo $h; done; true"
        with Sandbox.create(outbound=["a.example"]) as sandbox:
            self.assertEqual(sandbox.commands.run(look).stdout, "a.example\n")
            sandbox.update(outbound=["b.example"])
            self.assertEqual(sandbox.commands.run(look).stdout, "b.example\n")
        last = next(r for r in read_feed(follow=True) if r.sandbox_id == sandbox.sandbox_id and r.kind == "removed")
        self.assertTrue(last.by.startswith("token:") and last.cpu_seconds > 0 and last.sent_bytes > 0, last)
        self.assertEqual([*read_feed(last.cursor - 1)][0], last)

    def test_saved_states(self) -> None:
        sandbox = self.sandbox
        sandbox.commands.run("python3 -m http.server 8000", background=True)
        sandbox.files.write("n", "1")
        generation = sandbox.checkpoint("one")
        with sandbox.fork() as copy:
            sandbox.files.write("n", "2")
            sandbox.pause()
            states = {s.sandbox_id: s.state for s in Sandbox.list()}
            self.assertEqual((states[sandbox.sandbox_id], states[copy.sandbox_id]), ("suspended", "running"))
            self.assertTrue(Sandbox.connect(sandbox.sandbox_id).is_running())
            self.assertEqual((get(sandbox.get_url(8000) + "/n"), get(copy.get_url(8000) + "/n")), (b"2", b"1"))
        sandbox.rollback(generation)
        self.assertEqual((sandbox.files.read("n"), copy.kill(), copy.is_running()), ("1", False, False))
        sandbox.files.write("n", "3")
        with sandbox.fork(generation="one") as labelled:
            sandbox.rollback("one")
            self.assertEqual((sandbox.files.read("n"), labelled.files.read("n")), ("1", "1"))
        self.assertRaises(NotFoundException, sandbox.fork, generation="two")
        self.assertRaisesRegex(SandboxException, "invalid generation", sandbox.rollback, None)
        self.assertRaises(SandboxException, list, Sandbox.list(query=SandboxQuery(metadata=cast(Any, {"user": None}))))
        self.assertRaises(AuthenticationException, Connection, api_key="stet_A\nstet_B")
        self.assertRaises(NotFoundException, copy.files.exists, "n")
        self.assertRaises(NotFoundException, sandbox.get_url, 1)
        self.assertRegex(sandbox.get_origin(8000), r"^http://8000-[-0-9a-f]+\.localhost:")
        self.assertRaises(TypeError, Sandbox.create, auto_pause=True)
        self.assertRaises(TimeoutException, sandbox.commands.run("sleep 1000", background=True, timeout=0.2).wait)
        self.assertRaisesRegex(SandboxException, "set background", sandbox.commands.run, "true", stdin=True)
        self.assertRaisesRegex(SandboxException, "must be a string", sandbox.commands.run, "true", envs={"A": None})
        self.assertRaisesRegex(SandboxException, "invalid format", sandbox.files.read, "n", format="lines")
        sandbox.files.write("n", io.StringIO("é€"))
        self.assertEqual(sandbox.files.read("n"), "é€")
        self.assertRaises(AuthenticationException, Sandbox.create, connection=Connection(api_key="stet_WRONG"))


def get(url: str) -> object:
    """Waits for a server that may still be starting."""
    for _ in range(600):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
                return reply.read()
        except OSError:
            time.sleep(0.1)
    return None


unittest.main()
