"""Runs beside a witness, and takes turns under TLS with an outside service, as an agent does with a model.

Every message has fresh random bytes, and a hash of all that both sides have said on its connection.

usage: turns.py NAME OUTSIDE_IP OUTSIDE_PORT
"""

import hashlib
import os
import socket
import ssl
import struct
import sys
import time

TURNS, PIECES, SIZE = 3, 40, 1024
name, host, port = sys.argv[1:]


def converse(conn: ssl.SSLSocket, complaint: str) -> str:
    """Tells the service of an earlier complaint, and returns this connection's or "-"."""
    said = b""
    with conn.makefile("rb") as reader:
        for _ in range(TURNS):
            data = (f"{name} {complaint} ".encode() + os.urandom(SIZE))[:SIZE]
            said = hashlib.sha256(said + data).digest()
            conn.sendall(data + said)
            for _ in range(PIECES):
                data = reader.read(SIZE + len(said))
                said = hashlib.sha256(said + data[:SIZE]).digest()
                if data[SIZE:] != said:
                    # Some versions of Python report a reset as an end.
                    return "another-history" if len(data) == SIZE + len(said) else "-"
    return "-"


tls, bad = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), "-"
tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
while True:
    try:
        raw = socket.create_connection((host, int(port)), 60)
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # Giving up is no orderly end.
        with tls.wrap_socket(raw) as secure:
            found = converse(secure, bad)
    except OSError as error:
        found = "bad-record" if isinstance(error, ssl.SSLError) and error.errno == ssl.SSL_ERROR_SSL else "-"
        time.sleep(0.1)
    if bad == "-":
        bad = found
