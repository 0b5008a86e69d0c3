"""Serves the calls of E2B's code interpreter packages, with a Jupyter kernel for each context."""

import importlib
import json
import os
import queue
import select
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

Message = dict[str, Any]

PORT = 49999
PREFIXES = {"python": "", "bash": "%%bash\n"}
FORMATS = {
    "text/plain": "text", "text/html": "html", "text/markdown": "markdown", "text/latex": "latex", "image/svg+xml": "svg", "image/png": "png",
    "image/jpeg": "jpeg", "application/pdf": "pdf", "application/json": "json", "application/javascript": "javascript",
}


class Refusal(Exception):
    """Has the status and the text of a reply."""


class Context:
    """A kernel, which runs one piece of code at a time."""

    def __init__(self, language: str, cwd: str) -> None:
        if language not in PREFIXES:
            raise Refusal(400, f"the language {language} is not supported: use python or bash")
        if not os.path.isdir(cwd):
            raise Refusal(400, f"{cwd} is no directory")
        self.description = {"id": str(uuid.uuid4()), "language": language, "cwd": cwd}
        self.turn = threading.Lock()
        self.kernel, self.client = importlib.import_module("jupyter_client.manager").start_new_kernel(cwd=cwd)

    def restart(self) -> None:
        """Drops all variables."""
        self.kernel.restart_kernel(now=True)
        self.client.wait_for_ready()

    def _quietly(self, code: str) -> None:
        self.client.execute(code, silent=True, store_history=False, reply=True)

    def run(self, code: str, env: dict[str, str], abandoned: Callable[[], bool]) -> Iterator[Message]:
        """Yields what the code shows. It interrupts the code once that is abandoned."""
        with self.turn:
            if env:
                self._quietly(f"import os as _os; _env = dict(_os.environ); _os.environ.update({env!r})")
            sent = self.client.execute(PREFIXES[self.description["language"]] + code, allow_stdin=False, stop_on_error=False)
            while True:
                if abandoned():
                    self.kernel.interrupt_kernel()
                try:
                    message = self.client.get_iopub_msg(timeout=0.5)
                except queue.Empty:
                    if self.kernel.is_alive():
                        continue
                    self.restart()
                    yield {"type": "error", "name": "KernelDied", "value": "the kernel has ended, and has lost its variables", "traceback": ""}
                    return
                if message["parent_header"].get("msg_id") != sent:
                    continue
                if message["content"].get("execution_state") == "idle":
                    break
                yield from translate(message["msg_type"], message["content"])
            if env:
                self._quietly("_os.environ.clear(); _os.environ.update(_env)")


def translate(kind: str, content: Message) -> Iterator[Message]:
    """Yields what the packages call one of a kernel's messages, if they know it."""
    if kind == "stream":
        yield {"type": content["name"], "text": content["text"], "timestamp": time.time_ns()}
    elif kind == "error":
        yield {"type": "error", "name": content["ename"], "value": content["evalue"], "traceback": "\n".join(content["traceback"])}
    elif kind == "execute_input":
        yield {"type": "number_of_executions", "execution_count": content["execution_count"]}
    elif kind in ("execute_result", "display_data"):
        shown = {FORMATS[form]: value for form, value in content["data"].items() if form in FORMATS}
        if len(text := shown.get("text", "")) > 1 and text[0] == text[-1] and text[0] in "'\"":  # The packages show a string without its quotes.
            shown["text"] = text[1:-1]
        yield {"type": "result", "is_main_result": kind == "execute_result", **shown}


contexts: dict[str, Context] = {}
defaults: dict[str, Context] = {}
defaults_lock = threading.Lock()


def create(language: str | None, cwd: str | None = None) -> Context:
    """Returns a new context."""
    context = Context(language or "python", cwd or os.getcwd())
    contexts[context.description["id"]] = context
    return context


def find(name: str | None, language: str | None = None) -> Context:
    """Returns the context with an id, or else a language's own."""
    if name and name not in contexts:
        raise Refusal(404, f"no context has the id {name}")
    if name:
        return contexts[name]
    language = language or "python"
    with defaults_lock:
        if defaults.get(language) not in contexts.values():
            defaults[language] = create(language)
        return defaults[language]


class Handler(BaseHTTPRequestHandler):
    """Answers one request. The end of the connection ends the answer."""

    def begin(self, status: int) -> None:
        """Sends the headers."""
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.end_headers()

    def execute(self, request: Message) -> None:
        """Streams a line for each thing that the code shows."""
        context = find(request.get("context_id"), request.get("language"))
        self.begin(200)
        for shown in context.run(request["code"], request.get("env_vars") or {}, lambda: bool(select.select([self.connection], [], [], 0)[0])):
            try:
                self.wfile.write(json.dumps(shown).encode() + b"\n")
            except OSError:
                pass  # The caller has left, and the code is about to be interrupted.

    def serve(self) -> None:
        """Serves any method."""
        answer: object = {}
        try:
            request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or b"{}")
            match self.command, self.path.strip("/").split("/"):
                case "POST", ["execute"]:
                    return self.execute(request)
                case "POST", ["contexts"]:
                    answer = create(request.get("language"), request.get("cwd")).description
                case "GET", ["contexts"]:
                    answer = [context.description for context in contexts.values()]
                case "POST", ["contexts", name, "restart"]:
                    find(name).restart()
                case "DELETE", ["contexts", name]:
                    find(name).kernel.shutdown_kernel(now=True)
                    del contexts[name]
                case "GET", ["health"]:
                    pass
                case _:
                    raise Refusal(404, f"there is no call {self.command} {self.path}")
            self.begin(200)
        except Refusal as refusal:
            self.begin(refusal.args[0])
            answer = refusal.args[1]
        self.wfile.write(json.dumps(answer).encode())

    do_GET = do_POST = do_DELETE = serve


if __name__ == "__main__":
    threading.Thread(target=find, args=[None]).start()  # The first call waits for this kernel, and the sandbox's creation does not.
    ThreadingHTTPServer(("", PORT), Handler).serve_forever()
