"""A mock of a model server. It reads the conversation, and mends the first test that fails."""

import json
import re
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

FIXES = {
    "mean": ("(len(values) - 1)", "len(values)"),
    "median": ("values[", "sorted(values)["),
    "spread": ("+ min", "- min"),
}


def answer(messages: list[dict[str, Any]]) -> dict[str, Any]:
    def call(name: str, **arguments: str) -> dict[str, Any]:
        function = {"name": name, "arguments": json.dumps(arguments)}
        return {"role": "assistant", "tool_calls": [{"id": f"call_{len(messages)}", "type": "function", "function": function}]}

    outputs = [m["content"] for m in messages if m["role"] == "tool"]
    if not outputs or outputs[-1] == "edited":
        return call("run_tests")
    if outputs[-1].endswith("OK\n"):
        return {"role": "assistant", "content": "All tests pass."}
    failing = re.search(r"FAIL: test_(\w+)", [o for o in outputs if "\nRan " in o][-1])
    if not failing or outputs[-1].startswith("error"):
        return {"role": "assistant", "content": f"I give up: {outputs[-1]}"}
    if not any("def mean" in o for o in outputs):
        return call("read_file", path="stats.py")
    old, new = FIXES[failing[1]]
    return call("edit_file", path="stats.py", old=old, new=new)


class Handler(BaseHTTPRequestHandler):
    think = 0.0

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        time.sleep(self.think)
        body = json.dumps({"choices": [{"message": answer(request["messages"])}]}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: Any) -> None:
        pass


def start(think: float = 2.0) -> str:
    """Serves on loopback, taking `think` seconds for each answer, and returns the URL."""
    Handler.think = think
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


if __name__ == "__main__":
    print(start(0), flush=True)
    sys.stdin.read()
