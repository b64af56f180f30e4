"""The record of a run: a folder of JSON lines, split by entity to be checked in parallel."""

import json
import time
import zlib

BUCKETS = 64


class Clock:
    """The machine's monotonic clock, set once to Unix time so that faults can be placed on it."""

    def __init__(self):
        self.offset_s = time.time() - time.monotonic()

    def now(self):
        return round(time.monotonic() + self.offset_s, 6)


def bucket_of(entity):
    return zlib.crc32(entity.encode()) % BUCKETS


def write_line(file, value):
    file.write(json.dumps(value, separators=(",", ":")) + "\n")


def read_lines(*paths):
    for path in paths:
        if path.exists():
            with path.open() as file:
                yield from map(json.loads, file)


class Recorder:
    """One process's share of the record."""

    def __init__(self, folder, name):
        self.files = [
            (folder / f"requests-{bucket}-{name}.jsonl").open("w") for bucket in range(BUCKETS)
        ]

    def add(self, request):
        write_line(self.files[bucket_of(request["entity"])], request)

    def close(self):
        for file in self.files:
            file.close()
