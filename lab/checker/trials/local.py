"""Starts three nodes on disks of their own, with what else a plan needs, and runs the plan."""

import json
import signal
import sys

from ..databases import local
from ..databases.session import Session
from .disks import MachineWithDisks
from .faults import TrialFaults
from .load import TrialClient
from .plans import PLANS


class TrialSession(Session):
    client = TrialClient


def record_trial(options, clock):
    # A file system that is left frozen would keep its node alive for good.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Terminated."))
    options.zones = False
    machine = MachineWithDisks(options)
    password_file, servers = local.lay_out(machine, options)
    try:
        for node in options.nodes:
            machine.add_disk(node, may_hang=options.plan == "disks")
        # With two shards, one of the three nodes leads none.
        local.found(machine, options, *("--shards", "2") * (options.plan == "disks"))
        for server in servers if options.plan in ("stuck", "away") else ():
            server.create()
            server.add_user()
        session = TrialSession(options, clock, password_file)
        (session.folder / "clock.json").write_text(json.dumps(clock.offset_s))
        faults = TrialFaults(session, machine)
        session.record(lambda: PLANS[options.plan](session, faults, servers))
    finally:
        machine.stop(list(machine.processes))
        for server in servers:
            server.close()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
