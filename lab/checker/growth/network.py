"""Real partitions on loopback, inside a network namespace that holds nothing but this run."""

import os
import subprocess
import sys

FIRST_GROUP = 47000
INSIDE = "CHECKER_HAS_OWN_NETWORK"


def enter_own_network():
    if INSIDE not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, "-B", "-m", "lab.checker"]
        os.execvpe("unshare", command + sys.argv[1:], {**os.environ, INSIDE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def nft(*rules):
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)


class Network:
    """Each node runs in a group of its own, which marks the connections that it opens."""

    def __init__(self, ports):
        self.ports = {node: f"{{{port}, {port + 1}}}" for node, port in ports.items()}
        self.groups = {node: FIRST_GROUP + n for n, node in enumerate(ports)}
        nft(
            "add table inet checker",
            "add chain inet checker marks { type filter hook output priority 0; }",
            "add chain inet checker cuts { type filter hook input priority 0; }",
            "add chain inet checker mutes { type filter hook input priority 0; }",
            *(
                f"add rule inet checker marks meta skgid {group} ct state new ct mark set {group}"
                for group in self.groups.values()
            ),
        )

    def drop(self, senders, receivers):
        rule = "add rule inet checker cuts ct mark {} tcp {} {} drop".format
        pairs = [(sender, receiver) for sender in senders for receiver in receivers]
        nft(
            *(rule(self.groups[a], "dport", self.ports[b]) for a, b in pairs),
            *(rule(self.groups[b], "sport", self.ports[a]) for a, b in pairs),
        )

    def heal(self):
        nft("flush chain inet checker cuts")

    def mute(self, port):
        """Loses a server's answers. It has its own chain, since it may overlap with a cut."""
        nft(f"add rule inet checker mutes tcp sport {port} drop")

    def unmute(self):
        nft("flush chain inet checker mutes")
