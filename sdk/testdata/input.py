"""Gives commands input from several threads until the file `stop` is here, and checks that each piece arrives once."""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stet import Sandbox

marks = Path(sys.argv[1])
lines = [f"{n}\n" * 20_000 for n in range(8)]
with Sandbox.create() as sandbox, ThreadPoolExecutor(len(lines)) as pool:
    rounds, commands = 0, sandbox.commands
    while not (marks / "stop").exists():
        sort = commands.run("sort", background=True, stdin=True)
        list(pool.map(lambda n: sort.send_stdin(lines[n]) if n % 2 else commands.send_stdin(sort.id, lines[n]), range(len(lines))))
        sort.close_stdin()
        assert sort.wait().stdout == "".join(lines)
        rounds += 1
        (marks / f"python-{rounds}").touch()
