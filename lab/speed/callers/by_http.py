"""Updates through bare HTTP, at one node. It never parses the part."""

import os
import re
import ssl
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path

from timing import time_updates

PART = Path(os.environ["PART"]).read_bytes()


def connect(address: str, certificates: str) -> HTTPConnection:
    if not certificates:
        return HTTPConnection(address)
    context = ssl.create_default_context(cafile=f"{certificates}/ca.pem")
    context.load_cert_chain(f"{certificates}/certificate.pem", f"{certificates}/key.pem")
    return HTTPSConnection(address, context=context)


def post(path: str, body: bytes) -> bytes:
    node.request("POST", path, body)
    response = node.getresponse()
    if response.status != 200:
        raise RuntimeError(response.read())
    return response.read()


def update(key: str) -> None:
    token = re.findall(rb"\d+", post(f"/v1/entities/{key}/lock", b"{}")[:40])[0]
    post(f"/v1/entities/{key}/commit", b'{"token":%s,"parts":{"records":%s}}' % (token, PART))


node = connect(os.environ["NODES"].split(",")[0], os.environ["FENCEPOST_TLS"])
time_updates(update)
