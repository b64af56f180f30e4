"""PgBouncer in front of a case's PostgreSQL."""
import shutil, subprocess, sys, tempfile, time

from lib.blackbox import PORT, eventually, need
from lib.postgres import Postgres


class Bouncer:
    """In transaction mode, or with --control in session mode."""
    port = PORT + 993
    url = f"jdbc:postgresql://127.0.0.1:{port}/postgres"

    def __init__(self, pg: Postgres) -> None:
        self.pg = pg

    def __enter__(self) -> "Bouncer":
        need(shutil.which("pgbouncer"), "it needs the package pgbouncer")
        self.folder = tempfile.mkdtemp(prefix="case-bouncer-")
        shutil.chown(self.folder, "postgres")
        with open(f"{self.folder}/users", "w") as users, open(f"{self.folder}/ini", "w") as ini:
            users.write('"postgres" ""\n')
            ini.write(f"[databases]\npostgres = host=127.0.0.1 port={self.pg.port}\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {self.port}\n"
                      f"unix_socket_dir =\nauth_type = trust\nauth_file = {self.folder}/users\nadmin_users = postgres\n"
                      "pool_mode = " + ("session" if "--control" in sys.argv else "transaction") + "\n")
        self.process = subprocess.Popen(["pgbouncer", f"{self.folder}/ini"], user="postgres", stderr=subprocess.DEVNULL)
        eventually("PgBouncer answers", lambda: self.sql("select 1") == "1")
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill(), self.process.wait(), shutil.rmtree(self.folder)

    def sql(self, text: str, database: str = "postgres") -> str:
        done = subprocess.run(["psql", "-h", "127.0.0.1", "-p", str(self.port), "-U", "postgres", "-Atq", database], input=text, capture_output=True, text=True)
        return (done.stdout + done.stderr).strip()

    def renew(self) -> None:
        """Replaces its connections to the server, as it does by itself after server_lifetime (an hour)."""
        self.sql("reconnect", "pgbouncer"), time.sleep(2)
