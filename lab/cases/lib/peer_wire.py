"""Speaks on a node's replication port as one of its peers."""
import socket
import struct

from lib.blackbox import Cluster, need
from lib.security_wire import connect, field, fields, grpc, varint

PREFIX_BYTES = 12


def crc32c(data: bytes) -> int:
    table = list(range(256))
    for _ in range(8):
        table = [each >> 1 ^ (0x82F63B78 if each & 1 else 0) for each in table]
    crc = 0xFFFFFFFF
    for byte in data:
        crc = table[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def frame(head: bytes) -> bytes:
    return struct.pack("!III", PREFIX_BYTES + len(head), len(head), crc32c(head) ^ len(head)) + head


def greeting(cluster: Cluster, sender: str, receiver: str) -> bytes:
    charter = fields(fields(grpc(cluster.urls[receiver], "Admin/Identify", b""))[2][0])
    versions = field(1, 1000) + field(2, 1)
    names = field(3, charter[1][0]) + varint(4 << 3 | 1) + charter[50][0] + field(5, sender) + field(6, receiver)
    return frame(field(1, versions + names + field(8, 1) + field(9, 2)))


def greeted(cluster: Cluster, receiver: str, hello: bytes) -> socket.socket:
    link = connect(cluster.find(receiver)["replication_address"])
    link.sendall(hello)
    need(link.recv(1), "the node did not answer the greeting")
    return link
