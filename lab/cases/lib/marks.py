"""Shared by the cases about the marks that databases keep. Every restart in them is as after a reboot."""
from lib.r_disks import *

os.environ["FENCEPOST_NOTES"] = "off"


def alarm(status: dict | None, words: str) -> str | None:
    return next((it for it in (status or {}).get("alarms", []) if words in it), None)


class Witnessed(Disks):
    def restore(self, name: str, copy: str) -> None:
        super().restore(name, copy)
        if not self.running("archive"):
            self.start("archive")

    def start(self, *names: str) -> None:
        """A stale mark ends no wait, so it takes an operator's word, true or not, for the nodes to go on."""
        super().start(*names)
        if set(names) & set(self.nodes):
            eventually("a leader", self.leads_once_confirmed, 60)

    def leads_once_confirmed(self) -> bool:
        status = self.status()
        if alarm(status, "confirm-disks"):
            self.command("nodes", "confirm-disks", "--yes")
        return any(shard["leader"] for shard in status["shards"])


def with_stale_witness(*options: str) -> Disks:
    """A cluster with a second database. That is away from before the copies until their restore, and so does not show that they are old while the others are down."""
    return Witnessed(*options, databases="records,archive")


def pause_witness(cluster: Disks) -> None:
    time.sleep(1)
    cluster.stop("archive")
