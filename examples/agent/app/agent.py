"""A coding agent: it asks a model what to do, does it, and reports back until the model is done.

It has no code for saving or resuming its work. MODEL_URL names a server of chat
completions; without it, the agent starts the mock in model.py.
"""

import json
import os
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path
from typing import Any

import model


def run_tests() -> str:
    run = subprocess.run([sys.executable, "-B", "-m", "unittest"], capture_output=True, text=True, check=False)
    return run.stderr


def read_file(path: str) -> str:
    return Path(path).read_text()


def edit_file(path: str, old: str, new: str) -> str:
    text = Path(path).read_text()
    if text.count(old) != 1:
        return f"error: the old text occurs {text.count(old)} times"
    Path(path).write_text(text.replace(old, new))
    return "edited"


TOOLS: dict[str, Callable[..., str]] = {"run_tests": run_tests, "read_file": read_file, "edit_file": edit_file}


def ask(url: str, messages: list[dict[str, Any]]) -> dict[str, Any]:
    """Returns the model's next message. A move resets connections to the outside, so it tries again."""
    body = json.dumps({"model": "mock", "messages": messages}).encode()
    request = urllib.request.Request(f"{url}/v1/chat/completions", body, {"Content-Type": "application/json"})
    for _ in range(100):
        try:
            with urllib.request.urlopen(request, timeout=120) as reply:
                message: dict[str, Any] = json.load(reply)["choices"][0]["message"]
                return message
        except (OSError, HTTPException):
            time.sleep(0.2)
    sys.exit(f"{url} does not answer")


def main() -> None:
    url = os.environ.get("MODEL_URL") or model.start()
    messages: list[dict[str, Any]] = [{"role": "user", "content": "Make the tests of stats.py pass."}]
    turns = 0
    while calls := (message := ask(url, messages)).get("tool_calls"):
        messages.append(message)
        for call in calls:
            name = call["function"]["name"]
            output = TOOLS[name](**json.loads(call["function"]["arguments"]))
            messages.append({"role": "tool", "tool_call_id": call["id"], "content": output})
            turns += 1
            print(f"{turns}. {name}: {output.splitlines()[-1].strip()}", flush=True)
    Path("result.txt").write_text(f"{message['content']} It took {turns} steps.\n")


if __name__ == "__main__":
    main()
