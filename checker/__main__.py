"""python3 -m checker record|check|local. See README.md."""

import argparse
import json
import os
import sys
from pathlib import Path

from .local import record_local_run
from .observe import record_run
from .record import Clock, read_lines
from .verdict import check_record


def addresses(text):
    return dict(pair.split("=") for pair in text.split(","))


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m checker")
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="load a fresh cluster, and record what happens")
    check = commands.add_parser("check", help="compare a record with the promises")
    local = commands.add_parser("local", help="start, load, break and check a local cluster")
    for name in ("--nodes", "--databases"):
        record.add_argument(name, type=addresses, required=True, metavar="NAME=HOST:PORT,...")
    for command in (record, check):
        command.add_argument("--record", type=Path, required=True, help="the record's folder")
    check.add_argument("--faults", type=Path, required=True, help="a JSON line for each fault")
    local.add_argument("--dir", type=Path, required=True, help="a new folder for everything")
    local.add_argument("--port", type=int, default=0)
    for command in (record, local):
        command.add_argument("--fencepost", default="./fencepost", help="how to run the command")
        command.add_argument("--seconds", type=float, default=90)
        command.add_argument("--clients", type=int, default=12, help="in each process")
        command.add_argument("--seed", type=int, default=1)
    for command in (record, check, local):
        command.add_argument("--processes", type=int, default=min(2, os.cpu_count()))
    return parser.parse_args()


def main():
    options = parse_options()
    if options.command == "record":
        record_run(options, Clock())
        return 0
    if options.command == "local":
        options.record, options.faults = options.dir / "record", options.dir / "faults.jsonl"
        record_local_run(options, Clock())
    if not options.faults.exists():
        sys.exit(f"{options.faults} does not exist. For a run without faults, give an empty file.")
    verdict = check_record(options.record, list(read_lines(options.faults)), options.processes)
    print("{\n" + ",\n".join(f' "{k}": {json.dumps(v)}' for k, v in verdict.items()) + "\n}")
    return 0 if verdict["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
