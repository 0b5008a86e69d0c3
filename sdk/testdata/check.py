"""Tests the Python package on a cluster."""

import io
import os
import time
import unittest
import urllib.request

from stet import AuthenticationException, CommandExitException, Connection, NotFoundException, Sandbox, SandboxException, TimeoutException


class Package(unittest.TestCase):
    def setUp(self) -> None:
        self.sandbox = Sandbox.create(envs={"A": "1"}, ports=[8000])
        self.addCleanup(self.sandbox.kill)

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
        self.assertRaises(AuthenticationException, Connection, api_key="stet_A\nstet_B")
        self.assertRaises(NotFoundException, copy.files.exists, "n")
        self.assertRaises(NotFoundException, sandbox.get_url, 1)
        self.assertRegex(sandbox.get_origin(8000), r"^http://8000-[-0-9a-f]+\.localhost:")
        self.assertRaises(TypeError, Sandbox.create, allow_internet_access=False)
        self.assertRaisesRegex(SandboxException, "has no timeout", sandbox.commands.run, "true", background=True, timeout=1)
        self.assertRaisesRegex(SandboxException, "set background", sandbox.commands.run, "true", stdin=True)
        self.assertRaisesRegex(SandboxException, "must be a string", sandbox.commands.run, "true", envs={"A": None})
        self.assertRaisesRegex(SandboxException, "invalid format", sandbox.files.read, "n", format="stream")
        sandbox.files.write("n", io.StringIO("é€"))
        self.assertEqual(sandbox.files.read("n"), "é€")
        self.assertRaises(AuthenticationException, Sandbox.create, connection=Connection(api_key="stet_WRONG"))


def get(url: str) -> object:
    """Waits for a server that may still be starting."""
    for _ in range(20):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as reply:
                return reply.read()
        except OSError:
            time.sleep(0.1)
    return None


unittest.main()
