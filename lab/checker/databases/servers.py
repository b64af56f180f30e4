"""Private PostgreSQL and MariaDB servers, reached through their own command-line clients."""

import glob
import os
import shutil
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

PASSWORD = "Zq7-never-to-be-seen"
START_LIMIT_S = 120
ASIDE = 2


class Server:
    def __init__(self, folder, host, port):
        self.data, self.host, self.port = folder / self.kind, host, port
        self.backup, self.log = folder / f"{self.kind}.backup", folder / f"{self.kind}.log"
        self.process = None

    def sql(self, text, database=None):
        done = subprocess.run(self.client(database), input=text, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"{self.kind}: {done.stderr}")
        rows = (line.split("\t") for line in done.stdout.splitlines())
        return [[None if cell == "NULL" else cell for cell in row] for row in rows]

    def launch(self, command):
        with self.log.open("a") as log:
            pipes = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            return subprocess.Popen(command, user=self.owner, cwd="/", **pipes)

    def create(self):
        self.data.mkdir(mode=0o700, parents=True)
        shutil.chown(self.data, self.owner)
        self.install()
        self.start()

    def start(self):
        self.process = self.launch(self.command())
        deadline = time.monotonic() + START_LIMIT_S
        while time.monotonic() < deadline:
            with suppress(RuntimeError):
                return self.sql("SELECT 1;")
            time.sleep(0.2)
        raise RuntimeError(f"{self.kind} did not start. See {self.log}.")

    def send(self, how):
        """Stops the parent first, so that it forks no child that would miss the signal."""
        parent = self.process.pid
        os.kill(parent, signal.SIGSTOP)
        os.waitid(os.P_PID, parent, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        for pid in [*Path(f"/proc/{parent}/task/{parent}/children").read_text().split(), parent]:
            with suppress(ProcessLookupError):
                os.kill(int(pid), how)

    def kill(self):
        self.send(signal.SIGKILL)
        self.process.wait()
        self.process = None

    def close(self):
        if self.process:
            self.send(signal.SIGCONT)
            self.process.send_signal(signal.SIGQUIT)
            self.process.wait()

    @contextmanager
    def aside(self):
        """Runs it on a port that no node knows, so that its tables stand still."""
        self.kill()
        self.port += ASIDE
        self.start()
        yield
        self.port -= ASIDE

    def copy(self, source, target):
        self.kill()
        shutil.rmtree(target, ignore_errors=True)
        subprocess.run(["cp", "-a", source, target], check=True)
        self.start()


class PostgreSql(Server):
    kind, owner = "postgresql", "postgres"

    def program(self, name):
        return max(glob.glob(f"/usr/lib/postgresql/*/bin/{name}"))

    def install(self):
        self.launch([self.program("initdb"), "-E", "UTF8", "--no-locale", self.data]).wait()
        rules = "host all postgres all trust\nhost all fencepost all scram-sha-256\n"
        (self.data / "pg_hba.conf").write_text(rules)

    def command(self):
        listen = ["-h", self.host, "-p", str(self.port), "-k", ""]
        return [self.program("postgres"), "-D", self.data, "-N", "400", *listen]

    def client(self, database):
        form = ["-XqAt", "-F", "\t", "-P", "null=NULL", "-v", "ON_ERROR_STOP=1"]
        address = f"postgresql://postgres@{self.host}:{self.port}/{database or 'postgres'}"
        return [self.program("psql"), *form, f"{address}?client_encoding=UTF8"]

    def add_user(self):
        self.sql(f"CREATE ROLE fencepost LOGIN PASSWORD '{PASSWORD}';")

    def add_database(self, name):
        self.sql(f"CREATE DATABASE {name} OWNER fencepost;")

    def open_transactions(self):
        query = "SELECT count(*) FROM pg_stat_activity WHERE backend_xid IS NOT NULL;"
        return int(self.sql(query)[0][0])

    def end_sessions(self):
        self.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename='fencepost'")

    def read_only(self, on):
        self.sql(f"ALTER SYSTEM SET default_transaction_read_only={on}; SELECT pg_reload_conf();")


class MariaDb(Server):
    kind, owner = "mariadb", "mysql"

    def folders(self):
        """A server that starts deletes every temporary table that it finds, another's too."""
        return [f"--datadir={self.data}", f"--tmpdir={self.data}"]

    def install(self):
        self.launch(["mariadb-install-db", "--no-defaults", *self.folders()]).wait()
        grant = "GRANT ALL ON *.* TO checker WITH GRANT OPTION;\n"
        (self.data / "first.sql").write_text(f"CREATE USER IF NOT EXISTS checker;\n{grant}")

    def command(self):
        files = [*self.folders(), f"--init-file={self.data}/first.sql", "--socket=socket"]
        listen = [f"--bind-address={self.host}", f"--port={self.port}", "--skip-name-resolve"]
        more = ["--max-connections=400", "--character-set-server=utf8mb4"]
        return ["mariadbd", "--no-defaults", *files, *listen, *more]

    def client(self, database):
        address = ["-h", self.host, "-P", str(self.port), "-u", "checker", database or "mysql"]
        return ["mariadb", "--no-defaults", "-NB", "--default-character-set=utf8mb4", *address]

    def add_user(self):
        self.sql(f"CREATE USER fencepost IDENTIFIED BY '{PASSWORD}';")
        self.sql("GRANT REFERENCES ON *.* TO fencepost;")  # it calls another account's procedure

    def add_database(self, name):
        self.sql(f"CREATE DATABASE {name}; GRANT ALL ON {name}.* TO fencepost;")

    def open_transactions(self):
        return int(self.sql("SELECT count(*) FROM information_schema.innodb_trx;")[0][0])

    def end_sessions(self):
        self.sql("KILL USER fencepost;")

    def read_only(self, on):
        self.sql(f"SET GLOBAL read_only={on};")
