"""Runs the load while watching what the nodes report and what each database has applied."""

import json
import shlex
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

from . import load
from .record import BUCKETS, bucket_of, write_line

STATUS_EVERY_S = 0.5
POLL_EVERY_S = 2
DRAIN_LIMIT_S = 120
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def fetch_status(address):
    try:
        with DIRECT.open(f"http://{address}/v1/status", timeout=5) as answer:
            return json.load(answer)
    except (OSError, HTTPException, ValueError):
        return None


def history_command(options, database, skip=0):
    arguments = ["store", "history", "--address", options.databases[database], "--from", str(skip)]
    return shlex.split(options.fencepost) + arguments


def watch_status(options, clock, node, stop):
    with (options.record / f"status-{node}.jsonl").open("w", buffering=1) as file:
        while not stop.wait(STATUS_EVERY_S):
            sent = clock.now()
            if status := fetch_status(options.nodes[node]):
                write_line(file, {"node": node, "sent": sent, "got": clock.now(), **status})


def watch_database(options, clock, database, stop):
    """A history has no times. Its length now and then shows what had not yet been applied."""
    applied = 0
    with (options.record / f"polls-{database}.jsonl").open("w", buffering=1) as file:
        while not stop.wait(POLL_EVERY_S):
            sent, command = clock.now(), history_command(options, database, applied)
            try:
                lines = subprocess.run(command, capture_output=True, check=True, timeout=20).stdout
            except subprocess.SubprocessError:
                continue
            applied += lines.count(b"\n")
            write_line(file, {"sent": sent, "applied": applied})


def is_drained(status):
    return (
        status is not None
        and all(node["state"] == "up" for node in status["nodes"])
        and all(shard["leader"] for shard in status["shards"])
        and all(base["pending"] == 0 and base["parked"] == 0 for base in status["databases"])
    )


def wait_until_drained(options):
    deadline = time.monotonic() + DRAIN_LIMIT_S
    while time.monotonic() < deadline:
        if all(is_drained(fetch_status(address)) for address in options.nodes.values()):
            return True
        time.sleep(STATUS_EVERY_S)
    return False


def save_history(options, database):
    files = [(options.record / f"applied-{n}-{database}.jsonl").open("w") for n in range(BUCKETS)]
    command = history_command(options, database)
    with subprocess.Popen(command, stdout=subprocess.PIPE, encoding="utf-8") as process:
        for position, line in enumerate(process.stdout):
            row = {**json.loads(line), "database": database, "position": position}
            write_line(files[bucket_of(row["entity"])], row)
    for file in files:
        file.close()
    if process.returncode:
        raise RuntimeError(f"Could not read the history of {database}.")


def record_run(options, clock, meanwhile=None):
    options.record.mkdir(parents=True)
    began = clock.now()
    processes = load.start(options, clock, began + options.seconds)
    stop = threading.Event()
    watchers = [(watch_status, node) for node in options.nodes]
    watchers += [(watch_database, database) for database in options.databases]
    with ThreadPoolExecutor(len(watchers)) as pool:
        watching = [pool.submit(watch, options, clock, name, stop) for watch, name in watchers]
        try:
            if meanwhile:
                meanwhile()
            for process in processes:
                process.join()
            ended = clock.now()
            drained = wait_until_drained(options)
        finally:
            stop.set()
        for watcher in watching:
            watcher.result()
    if any(process.exitcode for process in processes):
        raise RuntimeError("A load process failed, so the record is incomplete.")
    run = {"began": began, "ended": ended, "drained": drained, "drain_s": clock.now() - ended}
    (options.record / "run.json").write_text(json.dumps({**run, "databases": [*options.databases]}))
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda database: save_history(options, database), options.databases))
