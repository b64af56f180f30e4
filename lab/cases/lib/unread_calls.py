"""Calls of gRPC whose answers are never read."""
import pathlib
from lib.core_rig import *


def need_method(method: str) -> None:
    """A node turns away the calls of one that it no longer has, which would pass for a sound node."""
    service, name = method.split("/")
    services = "".join(file.read_text() for file in pathlib.Path("protocol/src/main/protobuf").rglob("*.proto"))
    need(re.search(rf"service {service} {{[^}}]*rpc {name}\(", services), f"there is no method {method}")


def h2(kind: int, flags: int, stream: int, body: bytes = b"") -> bytes:
    return struct.pack("!I", len(body))[1:] + struct.pack("!BBI", kind, flags, stream) + body


def call(address: str, method: str, message: bytes) -> socket.socket:
    """On a connection of its own, whose window lets no answer's body leave the node."""
    headers = [(":method", "POST"), (":scheme", "http"), (":path", f"/fencepost.v1.{method}"), (":authority", address), ("content-type", "application/grpc")]
    block = b"".join(b"\0" + bytes([len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in headers)
    body = struct.pack("!BI", 0, len(message)) + message
    pieces = b"".join(h2(0, at + 16_000 >= len(body), 1, body[at:at + 16_000]) for at in range(0, len(body), 16_000))
    link = socket.create_connection(address.split(":"), 20)
    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + h2(4, 0, 0, struct.pack("!HI", 4, 0)) + h2(1, 4, 1, block) + pieces)
    return link
