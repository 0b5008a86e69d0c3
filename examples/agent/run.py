"""Runs the agent from Python. Start it in this directory."""

import os
from pathlib import Path

from stet import Sandbox

with Sandbox.create(envs={"MODEL_URL": os.environ.get("MODEL_URL", "")}) as sandbox:
    for file in Path("app").glob("*.py"):
        sandbox.files.write(file.name, file.read_bytes())
    sandbox.commands.run("python3 agent.py", on_stdout=lambda text: print(text, end="", flush=True))
    print(sandbox.files.read("result.txt"), end="")
