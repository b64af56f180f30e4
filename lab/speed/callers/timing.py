"""What the callers in Python share. `lab/speed/interfaces` says what they print."""

import os
import sys
import time
from collections.abc import Callable

KEYS = 16


def time_updates(update: Callable[[str], object]) -> None:
    for _ in ("warm-up", "timing"):
        waits: list[int] = []
        until = time.monotonic() + float(sys.argv[1])
        while (began := time.monotonic()) < until:
            update(f"{os.environ['KEYS']}-{len(waits) % KEYS}")
            waits.append(round(1e6 * (time.monotonic() - began)))
        print(waits, flush=True)
    sys.stdin.read()
