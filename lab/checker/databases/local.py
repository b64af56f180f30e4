"""Starts three nodes, the ledger and both servers on this machine, and runs a plan on them."""

import shlex
import subprocess

from ..growth.machine import Machine
from .expected import LEDGER
from .faults import Faults
from .plans import PLANS
from .servers import PASSWORD, MariaDb, PostgreSql
from .session import Session


def record_databases(options, clock):
    options.zones = False
    machine = Machine(options)
    password_file, servers = lay_out(machine, options)
    try:
        found(machine, options)
        for server in servers:
            server.create()
            server.add_user()
        session = Session(options, clock, password_file)
        session.record(lambda: PLANS[options.plan](session, Faults(session, machine), servers))
    finally:
        machine.stop(list(machine.processes))
        for server in servers:
            server.close()


def lay_out(machine, options):
    options.nodes = dict(list(machine.nodes.items())[:3])
    options.databases = {LEDGER: machine.databases[LEDGER]}
    options.fencepost = shlex.join(machine.command)
    password_file = options.dir.absolute() / "passwords" / "password"
    password_file.parent.mkdir()
    password_file.write_text(PASSWORD)
    servers = [
        kind(options.dir.absolute(), "127.0.0.1", options.port + offset)
        for kind, offset in ((PostgreSql, 200), (MariaDb, 201))
    ]
    return password_file, servers


def found(machine, options, *arguments):
    for node in options.nodes:
        machine.configure(node, options.nodes)
    for name in (*options.nodes, LEDGER):
        machine.start(name)
    nodes = ["--nodes", ",".join(options.nodes.values())]
    ledger = ["--databases", f"{LEDGER}={options.databases[LEDGER]}"]
    init = [*machine.command, "init", *nodes, *ledger, *arguments]
    subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
