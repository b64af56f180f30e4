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


def with_stale_witness(*options: str) -> Disks:
    """A cluster with a second database. That is away from before the copies until their restore, and so lets old disks go on while the others are down."""
    return Witnessed(*options, databases="records,archive")


def pause_witness(cluster: Disks) -> None:
    """It is stopped, since the answer of a database that an operator has paused does not count."""
    time.sleep(1)
    cluster.stop("archive")
