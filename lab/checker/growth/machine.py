"""The processes and disks of a cluster on this machine."""

import json
import os
import shutil
import signal
import subprocess

from .network import Network

NODES = 9
ZONES = "abc"
DATABASES = ("records", "pharmacy", "billing")
JAVA = ["java", "-XX:+PerfDisableSharedMem", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
JAVA += ["-XX:ActiveProcessorCount=2", "-XX:+ExitOnOutOfMemoryError", "-Xmx512m"]


class Machine:
    def __init__(self, options):
        self.folder, self.zoned = options.dir / "cluster", options.zones
        self.folder.mkdir(parents=True)
        self.command = [*JAVA, "-cp", f"{options.jars}/*", "io.fencepost.cli.Main"]
        self.ports = {f"node-{n + 1}": options.port + 2 * n for n in range(NODES)}
        self.nodes = {name: f"127.0.0.1:{port}" for name, port in self.ports.items()}
        self.databases = {
            name: f"127.0.0.1:{options.port + 100 + n}" for n, name in enumerate(DATABASES)
        }
        self.network = Network(self.ports)
        self.processes = {}

    def data(self, node):
        return node

    def configure(self, node, peers, name=None):
        config = {
            "name": name or node,
            "data": self.data(node),
            "address": self.nodes[node],
            "replication_address": f"127.0.0.1:{self.ports[node] + 1}",
            "peers": [self.nodes[peer] for peer in peers if peer != node],
            "password_folder": "../passwords",
        }
        if self.zoned:
            config["zone"] = ZONES[list(self.nodes).index(node) % len(ZONES)]
        (self.folder / f"{node}.json").write_text(json.dumps(config))

    def start(self, name):
        if name in self.nodes:
            arguments = ["node", "--config", f"{name}.json"]
        else:
            arguments = ["store", "serve", "--data", name, "--address", self.databases[name]]
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                self.command + arguments,
                cwd=self.folder,
                group=self.network.groups.get(name),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def send(self, names, how):
        for name in names:
            self.processes[name].send_signal(how)

    def stop(self, names, how=signal.SIGKILL):
        """Returns the exit codes of those that had ended before."""
        ended = self.ended(names)
        self.send(names, how)
        for name in names:
            self.processes.pop(name).wait()
        return ended

    def ended(self, names):
        codes = {name: self.processes[name].poll() for name in names}
        return {name: code for name, code in codes.items() if code is not None}

    def keep_disk(self, node):
        shutil.rmtree(self.folder / f"{node}.old", ignore_errors=True)
        self.send([node], signal.SIGSTOP)
        os.waitid(os.P_PID, self.processes[node].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        try:
            self.copy(self.data(node), f"{node}.old")
        finally:
            self.send([node], signal.SIGCONT)

    def empty_disk(self, node):
        shutil.rmtree(self.folder / self.data(node), ignore_errors=True)

    def has_old_disk(self, node):
        return (self.folder / f"{node}.old").exists()

    def old_disk(self, node):
        self.empty_disk(node)
        self.copy(f"{node}.old", self.data(node))

    def copy(self, source, target):
        subprocess.run(["cp", "-a", "--sparse=always", source, target], cwd=self.folder, check=True)
