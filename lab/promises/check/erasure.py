"""Erasure, judged by searching every file for the bytes that must be gone."""
import json
import signal
import subprocess
import time

import model
from backups import FOLLOW, Backups
from charts import HISTORY, Charts
from doors import Doors
from rig import need, wait_for

EXPIRY = 5  # seconds, instead of ten minutes
ERASE = 120  # seconds that the command gets once nothing stands in its way
DATABASES = [model.BULK, "pg_parts", "my_parts"]
# The audits pass over such keys.
ERASED, SPARED = (model.spread(f"poison-{name}", model.SHARDS) for name in ("erased", "spared"))


class Erasure(Backups, Charts, Doors):
    def before_erasure(self) -> None:
        self.rig.config = {"settings": dict.fromkeys(["retain_millis", "receipt_millis", "max_hold_millis"], 1000 * EXPIRY)}

    def confide(self, keys: list[str], secret: str) -> dict[str, tuple]:
        """As a part, as an event, and in a receipt. Returns the records."""
        steps = [{"op": "add", "path": "/pad", "value": secret}]
        for e in keys:
            self.save(e, json.dumps({"parts": dict.fromkeys(DATABASES, steps), "events": [{"database": model.BULK, "type": "note", "value": secret}]}))
        return {e: self.read(e) for e in keys}

    def in_history(self, secret: str) -> int:
        return int(self.sql(HISTORY, f"select count(*) from fencepost_history where concat(parts, events) like '%{secret}%'"))

    def waits(self, command: subprocess.Popen, why: str) -> None:
        self.verdict(not wait_for(lambda: command.poll() == 0, 4 * EXPIRY), f"an erasure was called done while {why}", "P169")
        command.kill()

    def plan_erasure(self) -> None:
        """Entities are erased that have been in a backlog, a split and a backup, while a node is down. The command, a leader and all nodes are killed."""
        folder, (first, second, spared) = f"{self.rig.work}/following", (self.random.randbytes(12).hex() for _ in range(3))
        places, words = [folder, *(node.data for node in self.everyone())], ("erase", *ERASED, "--yes")
        self.add_history()
        follower, records = self.begin("backup", "create", "--to", folder, "--follow"), self.confide(SPARED, spared)
        with self.outage(self.rig.mariadb, "kill"):
            self.confide(ERASED, first)
            self.split()
        self.confide(ERASED, second)
        need("every place has a value that is to go", lambda: all(self.holding(second, place) for place in places) and self.in_history(first), 2 * FOLLOW)
        with self.fault("kill", [victim := self.leader()[0]], "P14"):
            victim.stop()
            self.waits(self.begin(*words, "--keep-history"), "a node was down")
            victim.start()
            self.settle()
        command = self.begin(*words)
        time.sleep(self.random.uniform(2, 2 * EXPIRY))
        self.stop_leader(signal.SIGKILL)
        self.waits(command, "the history had its values")
        self.sql(HISTORY, "delete from fencepost_history where entity like 'poison-erased/%'")
        command = self.begin(*words)
        wait_for(lambda: command.poll() is not None, ERASE) or command.kill()
        self.verdict(command.wait() == 0, "an erasure did not end", "P169", detail=command.stdout.read()[-1000:])

        def search() -> None:
            for secret in first, second:
                self.verdict(not (found := self.holding(secret, *places)) and not self.in_history(secret), "an erased value is left in a file, or in the history", "P169", detail=found)
        search()
        self.kill_all(power=True)
        search()
        follower.kill(), follower.wait()
        drill = self.restored(folder, 5, drill=True)
        for cluster in self, drill:
            self.verdict(not any(cluster.read(e)[1] for e in ERASED), "an erased entity has a part", "P169")
            self.verdict({e: cluster.read(e) for e in SPARED} == records and self.in_history(spared) == len(SPARED), "an erasure took another entity's data", "P169", "P1")
        drill.destroy()
