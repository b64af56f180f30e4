"""Shared by the cases about the marks that databases keep. Every restart in them is as after a reboot."""
from lib.r_disks import *

os.environ["FENCEPOST_NOTES"] = "off"


def alarm(status: dict | None, words: str) -> str | None:
    return next((it for it in (status or {}).get("alarms", []) if words in it), None)


def with_stale_witness(*options: str) -> Disks:
    """A cluster with a second database. Once that is paused, its marks get no newer, and it lets old disks go on while the others are down."""
    return Disks(*options, databases="records,archive")


def pause_witness(cluster: Disks) -> None:
    cluster.command("database", "pause", "archive")
