"""Starts a cluster on this machine, and breaks it through its cluster.json."""

import json
import os
import random
import shlex
import shutil
import signal
import subprocess
import time

from .observe import record_run
from .record import write_line

FAULT_S = 4
CALM_S = 6
SIGNAL_TAKES_S = 0.2


class LocalCluster:
    def __init__(self, options, clock):
        self.options, self.clock = options, clock
        self.folder = options.dir / "cluster"
        self.random = random.Random(options.seed)
        self.faults = []

    def command(self, verb, *arguments):
        words = [*shlex.split(self.options.fencepost), "cluster", verb, "--dir", str(self.folder)]
        subprocess.run([*words, *arguments], check=True, stdout=subprocess.DEVNULL)

    def members(self, group):
        return json.loads((self.folder / "cluster.json").read_text())[group]

    def hold(self, members, how, fault, targets):
        for member in members:
            os.kill(member["pid"], how)
        time.sleep(SIGNAL_TAKES_S)
        began = self.clock.now()
        time.sleep(FAULT_S)
        names = [target["name"] for target in targets]
        ended = self.clock.now()
        self.faults.append({"fault": fault, "targets": names, "from": began, "to": ended})

    def pause(self, members, fault, targets):
        try:
            self.hold(members, signal.SIGSTOP, fault, targets)
        finally:
            for member in members:
                os.kill(member["pid"], signal.SIGCONT)

    def crash(self, members, fault, wipe=False):
        self.hold(members, signal.SIGKILL, fault, members)
        for member in members:
            if wipe:
                shutil.rmtree(member["data"])
            self.command("start", member["name"])

    def break_things(self):
        until = self.clock.now() + self.options.seconds
        kinds = []
        while self.clock.now() + CALM_S + FAULT_S < until:
            time.sleep(CALM_S)
            one, *others = self.random.sample(self.members("nodes"), len(self.options.nodes))
            kinds = kinds or ["empty", "all", "pause", "kill", "database", "cut"]
            match kinds.pop():
                case "cut":
                    self.pause(others, "cut", [one])
                case "database":
                    self.crash([self.random.choice(self.members("databases"))], "down")
                case "pause":
                    self.pause([one], "pause", [one])
                case "all":
                    self.crash([one, *others], "kill")
                case kind:
                    self.crash([one], kind, wipe=kind == "empty")


def record_local_run(options, clock):
    cluster = LocalCluster(options, clock)
    cluster.command("up", "--port", str(options.port), "--databases", "records,pharmacy,billing")
    try:
        options.nodes = {n["name"]: n["url"].split("//")[1] for n in cluster.members("nodes")}
        options.databases = {d["name"]: d["address"] for d in cluster.members("databases")}
        record_run(options, clock, cluster.break_things)
    finally:
        cluster.command("down")
    with options.faults.open("w") as file:
        for fault in cluster.faults:
            write_line(file, fault)
