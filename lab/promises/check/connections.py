"""What stands between the nodes and PostgreSQL, or behind it. The ledger's callers write those databases, and are held to every rule."""
import signal
import threading
import time

import model
from departments import Departments  # pylint: disable=no-name-in-module  # the cases have a module of that name too
from drill import ALARM
from plans import DELIVER
from rig import Postgres, Process, Rig, clock, need, shell, wait_for
from ward import Ward

STANDBY_DOWN = 60  # seconds, in which a node gives up a waiting commit six times
# What other programs have left in each of the pool's sessions. Floats would be rounded, and commits lost.
LEFT_BEHIND = {"extra_float_digits": "0", "synchronous_commit": "off"}
POOLERS_OWN = {"application_name", "client_encoding", "DateStyle", "standard_conforming_strings", "TimeZone"}  # it sets these for each client


class Standby(Postgres):
    def __init__(self, rig: Rig, name: str = "standby") -> None:
        super().__init__(rig, name, 7610, [])

    def fill(self, data: str) -> None:
        shell(f"{self.tools}/pg_basebackup", "-D", data, "-R", "-c", "fast", "-d", "host=127.0.0.1 port=7600 user=fp application_name=spare", user="postgres", cwd="/")


class Pooler(Process):
    """PgBouncer in transaction mode. It replaces each session after two seconds."""
    PORT = 7620

    def __init__(self, rig: Rig) -> None:
        settings = "; ".join(f"set {name} = {value}" for name, value in LEFT_BEHIND.items())
        with open(f"{rig.work}/pooler.users", "w") as users, open(f"{rig.work}/pooler.ini", "w") as ini:
            users.write('"fp" ""\n')
            ini.write(f"[databases]\n* = host=127.0.0.1 port=7600 connect_query='{settings}'\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {self.PORT}\nunix_socket_dir =\n"
                      f"auth_type = trust\nauth_file = {users.name}\npool_mode = transaction\nmax_client_conn = 500\nserver_lifetime = 2\nserver_login_retry = 1\nserver_round_robin = 1\n"
                      "log_connections = 0\nlog_disconnections = 0\n")
        super().__init__(rig, "pooler", ["pgbouncer", ini.name], user="postgres", cwd="/")
        self.databases = model.POSTGRES

    def sql(self, database: str, text: str) -> str:
        *words, address = self.rig.postgres.client(database)
        return shell(*words, address.replace("7600", str(self.PORT)), input=text, check=False).stdout.strip()

    def start(self) -> None:
        super().start()
        need("the pooler answers", lambda: self.sql("postgres", "select 1") == "1")


class Connections(Departments):
    def neighbour(self, pooler: Pooler, done: threading.Event) -> None:
        """Another program, which gets the sessions that the nodes have just used."""
        while not done.wait(0.5):
            for name in model.POSTGRES:
                lines = pooler.sql(name, "select name, setting from pg_settings where source = 'session' "
                                         "and setting is distinct from current_setting('default_' || name, true) "  # a transaction's own modes stay listed, but begin anew
                                         "union all select 'prepared', name from pg_prepared_statements "
                                         "union all select 'lock', '' from pg_locks where locktype = 'advisory' and pid = pg_backend_pid()").splitlines()
                if found := {setting: value for setting, value in (line.split("|") for line in lines) if setting not in POOLERS_OWN}:
                    self.verdict(found == LEFT_BEHIND, "a session kept something of Fencepost's for the next program", "P97", detail=found)

    def plan_pooler(self) -> None:
        """PostgreSQL moves behind PgBouncer, whose sessions have bad settings. Columns are imported, a row is locked, the pooler dies and the server loses power."""
        rig, done, quiet = self.rig, threading.Event(), "pg_types_columns"
        (pooler := Pooler(rig)).start()
        rig.postgres.url = f"jdbc:postgresql://127.0.0.1:{pooler.PORT}/"
        rig.http.order(do="allow_unknown_parts")
        for name in model.POSTGRES:
            self.order("database", "set", name, rig.postgres.url + name)
        ward = Ward(self, ["pg_ward_columns"], 241, "P97")
        ward.active = range(240)
        self.add(*ward.databases)
        ward.start()
        threading.Thread(target=self.neighbour, args=[pooler, done], daemon=True).start()
        with self.fault("a pooler stands in between", [pooler], "P97"):
            self.around(lambda: self.stop_leader(signal.SIGKILL), self.column_types(quiet))
            with self.deliver(model.POSTGRES, "P97", "P46"):
                self.around(lambda: self.verdict(self.state("pg_ward_columns").get("parked") == 1, "not just the entity of a locked row was parked", "P97", "P46", detail=self.state("pg_ward_columns")),
                            self.keeps_failing(ward, "pg_ward_columns", 240))

            def outage(server: Process, how: str) -> None:
                with self.outage(server, how):
                    self.verdict(wait_for(lambda: self.state(quiet).get("state") == "down", ALARM), "a dead database that gets no updates did not show as down", "P101", detail=self.state(quiet))
                self.catch_up()
            self.shuffled(lambda: outage(pooler, "kill"), lambda: outage(rig.postgres, "power loss"), lambda: self.depose(pause=True, cut=True))
        done.set()

    def sessions(self) -> dict[str, int]:
        rows = self.rig.postgres.sql("postgres", "select datname, count(*) from pg_stat_activity where backend_type = 'client backend' and datname <> 'postgres' group by 1")
        return {name: int(count) for name, count in (row.split("|") for row in rows.splitlines())}

    def fail_over(self, standby: Standby) -> None:
        """The standby takes the primary's address, with only the commits that had reached it."""
        primary = self.rig.postgres
        with self.outage(primary, "kill"):
            standby.start()
            standby.sql("postgres", "select pg_promote()")
            standby.stop(signal.SIGINT)
            primary.disk, primary.command[primary.command.index("-D") + 1] = standby.disk, f"{standby.disk.path}/data"

    def plan_standby(self) -> None:
        """PostgreSQL's synchronous standby is down for a minute, while leaders are cut off. Then the primary dies, and the standby takes its place."""
        rig, standby = self.rig, Standby(self.rig)
        rig.postgres.sql("postgres", "alter system set synchronous_standby_names = 'spare'; select pg_reload_conf()")
        need("the standby is synchronous", lambda: rig.postgres.sql("postgres", "select sync_state from pg_stat_replication") == "sync")
        allowed = len(rig.nodes) * (rig.postgres.spec("pg_parts")["connections"] + 1)  # and one to ask about the calls that it gave up
        with self.fault("a synchronous standby is down", [standby], "P98"):
            standby.stop()
            until = clock() + STANDBY_DOWN
            with self.deliver(model.MARIADB, "P12"), self.expect("down", "P10", "P42", databases=model.POSTGRES):
                self.serve(self.everyone(), "P12", at_least=DELIVER + 5)
            self.depose(pause=False, cut=True)
            rig.postgres.sql("postgres", "select pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep' order by pid limit 3")
            while time.sleep(1) or clock() < until:
                self.verdict(max((found := self.sessions()).values()) <= allowed, "the nodes had more connections than their option allows", "P98", detail=found)
            for name in model.POSTGRES:
                self.verdict(self.state(name).get("state") == "down", "a database whose commits wait did not show as down", "P98", detail=self.state(name))
            self.fail_over(standby)
            self.catch_up()
