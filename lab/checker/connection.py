"""A keep-alive HTTP connection that never retries, so that the record holds every copy sent."""

import asyncio
import json

NOT_SENT = -1
NO_ANSWER = 0
FAILURES = (OSError, EOFError, asyncio.TimeoutError)


class Connection:
    def __init__(self, address):
        self.address = address
        self.reader = self.writer = None

    async def exchange(self, method, path, body, headers, timeout_s):
        """Returns the status, or NOT_SENT or NO_ANSWER; the answer's headers; and its JSON."""
        status = NOT_SENT
        try:
            async with asyncio.timeout(timeout_s):
                if self.writer is None or self.reader.at_eof():
                    self.close()
                    host, port = self.address.split(":")
                    self.reader, self.writer = await asyncio.open_connection(host, int(port))
                status = NO_ANSWER
                self._send(method, path, body, headers)
                return await self._receive()
        except FAILURES:
            self.close()
            return status, {}, {}

    def close(self):
        if self.writer is not None:
            self.writer.close()
        self.reader = self.writer = None

    def _send(self, method, path, body, headers):
        text = "" if body is None else json.dumps(body)
        extra = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self.writer.write(
            f"{method} {path} HTTP/1.1\r\nHost: {self.address}\r\n{extra}"
            f"Content-Type: application/json\r\nContent-Length: {len(text)}\r\n\r\n{text}".encode()
        )

    async def _receive(self):
        first, *lines = (await self.reader.readuntil(b"\r\n\r\n")).decode().lower().split("\r\n")
        headers = dict(line.split(": ", 1) for line in lines if line)
        content = await self.reader.readexactly(int(headers.get("content-length", 0)))
        if headers.get("connection") == "close" or "content-length" not in headers:
            self.close()
        try:
            answer = json.loads(content)
        except ValueError:
            answer = {"text": content[:200].decode(errors="replace")}
        return int(first.split()[1]), headers, answer
