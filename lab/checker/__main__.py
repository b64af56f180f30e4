"""python3 -m lab.checker record|follow|check|local|grow|databases|trial|all. See README.md."""

import argparse
import json
import os
import sys
import time
from pathlib import Path

from .databases import plans as database_plans
from .databases.local import record_databases
from .databases.verdict import check_databases
from .growth.network import enter_own_network
from .growth.plans import PLANS, record_plan
from .growth.session import Session
from .local import record_local_run
from .observe import record_run
from .record import Clock, read_lines
from .trials import plans as trial_plans
from .trials.everything import run_all
from .trials.local import record_trial
from .trials.verdict import check_trial
from .verdict import check_record

RECORDERS = {"grow": record_plan, "databases": record_databases, "trial": record_trial}
CHECKS = {"databases": check_databases, "trial": check_trial}


def addresses(text):
    return dict(pair.split("=") for pair in text.split(","))


def parse_options():
    parser = argparse.ArgumentParser(prog="python3 -m lab.checker")
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="load a fresh cluster, and record what happens")
    check = commands.add_parser("check", help="compare a record with the promises")
    local = commands.add_parser("local", help="start, load, break and check a local cluster")
    follow = commands.add_parser("follow", help="record while an operator changes the members")
    grow = commands.add_parser("grow", help="as local, while nodes come and go; needs root")
    real = commands.add_parser("databases", help="as local, on real databases; needs root")
    real.add_argument("--plan", choices=database_plans.PLANS, required=True)
    trial = commands.add_parser("trial", help="as databases, with Java callers and sick disks")
    trial.add_argument("--plan", choices=trial_plans.PLANS, required=True)
    trial.add_argument("--rounds", type=int, default=1, help="how often to repeat the callers plan")
    everything = commands.add_parser("all", help="build, and run every trial; needs root")
    everything.add_argument("--dir", type=Path, required=True, help="a new folder for everything")
    everything.add_argument("--seed", type=int, default=1)
    everything.add_argument("--port", type=int, default=7400)
    for command in (record, local):
        command.add_argument("--events", action="store_true", help="send events, and use wait_for")
    for command in (record, follow):
        for name in ("--nodes", "--databases"):
            command.add_argument(name, type=addresses, required=True, metavar="NAME=HOST:PORT,...")
    for command in (record, follow, check):
        command.add_argument("--record", type=Path, required=True, help="the record's folder")
    check.add_argument("--faults", type=Path, required=True, help="a JSON line for each fault")
    follow.add_argument("--members", required=True, metavar="NAME,...", help="in the end")
    grow.add_argument("--plan", choices=PLANS, required=True)
    grow.add_argument("--zones", action="store_true", help="put the nodes in three zones")
    for command, port in ((local, 0), (grow, 7400), (real, 7400), (trial, 7400)):
        command.add_argument("--dir", type=Path, required=True, help="a new folder for everything")
        command.add_argument("--port", type=int, default=port)
    for command in (record, follow, local):
        command.add_argument("--fencepost", default="./fencepost", help="how to run the command")
        command.add_argument("--seconds", type=float, default=90)
    for command in (follow, grow, real, trial):
        command.add_argument("--jars", type=os.path.abspath, required=True, help="a build's folder")
        command.add_argument("--rest-ms", type=int, default=30, help="between a client's requests")
    for command in (record, follow, local, grow, real, trial):
        command.add_argument("--clients", type=int, default=12, help="in each process")
        command.add_argument("--seed", type=int, default=1)
    for command in (record, follow, check, local, grow, real, trial):
        command.add_argument("--processes", type=int, default=min(2, os.cpu_count()))
    return parser.parse_args()


def wait_for_operator(options):
    time.sleep(options.seconds)
    return options.members.split(",")


def main():
    options = parse_options()
    if options.command == "record":
        record_run(options, Clock())
        return 0
    if options.command == "follow":
        Session(options, Clock()).record(lambda: wait_for_operator(options))
        return 0
    if options.command == "all":
        return run_all(options)
    if options.command in RECORDERS:
        enter_own_network()
        options.record = options.dir / "record"
        options.faults = options.record / "faults.jsonl"
        RECORDERS[options.command](options, Clock())
    if options.command == "local":
        options.record, options.faults = options.dir / "record", options.dir / "faults.jsonl"
        record_local_run(options, Clock())
    if not options.faults.exists():
        sys.exit(f"{options.faults} does not exist. For a run without faults, give an empty file.")
    check = CHECKS.get(options.command, check_record)
    verdict = check(options.record, list(read_lines(options.faults)), options.processes)
    print("{\n" + ",\n".join(f' "{k}": {json.dumps(v)}' for k, v in verdict.items()) + "\n}")
    return 0 if verdict["ok"] else 1


if __name__ == "__main__":
    sys.exit(main())
