"""Runs beside an agent, and reads one reply after another from the mock model, on one connection for as long as that lasts.

Each token carries a hash of the reply so far. The next request tells the model the last hash, and what went wrong.
"""

import hashlib
import http.client
import json
import os
import ssl
import time

trusting = ssl.create_default_context()
trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
model = http.client.HTTPSConnection(os.environ["MODEL"], context=trusting)


def read(response: http.client.HTTPResponse) -> str:
    """Return the hash of a whole reply. Raise ValueError at a wrong byte."""
    chain = b""
    while (line := response.readline()).endswith(b"\n"):
        if line == b"data: [DONE]\n":
            response.read()
            return chain.decode()
        _, token, theirs = line.split()
        chain = hashlib.sha256(chain + token).hexdigest().encode()
        if chain != theirs:
            raise ValueError(f"the line {line!r} does not follow the last")
    raise EOFError("the reply broke off")


replies, digest, failure, wrong = 0, "", "", ""
while True:
    prompt = os.urandom(1024).hex()
    body = {"Agent": os.environ["AGENT"], "Reply": replies, "Digest": digest, "Failure": failure, "Wrong": wrong}
    try:
        model.request("POST", "/", json.dumps(body | {"Prompt": prompt, "Sum": hashlib.sha256(prompt.encode()).hexdigest()}).encode())
        digest = read(model.getresponse())
        replies, failure = replies + 1, ""
    except (OSError, EOFError, ValueError, http.client.HTTPException) as error:
        failure = repr(error)
        # TLS finds a wrong byte before the hash does.
        if isinstance(error, (ValueError, ssl.SSLError)) and not isinstance(error, (ssl.SSLEOFError, ssl.SSLSyscallError)):
            wrong = wrong or failure
        model.close()
        time.sleep(0.1)
