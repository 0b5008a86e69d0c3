"""Works in a sandbox until the file `stop` is here, and checks that nothing was lost or done twice."""

import os
import sys
from pathlib import Path

from stet import Sandbox

marks = Path(sys.argv[1])
with Sandbox.create() as sandbox:
    rounds = 0
    while not (marks / "stop").exists():
        data = os.urandom(1500000)
        sandbox.files.write("data", data)
        # Its first line differs each time that it runs.
        result = sandbox.commands.run("date +%N | tee nonce; sleep .1; echo x >>count; wc -l <count")
        rounds += 1
        assert result.stdout == f"{sandbox.files.read('nonce')}{rounds}\n", (result, rounds)
        assert sandbox.files.read("data", "bytes") == data
        (marks / f"python-{rounds}").touch()
