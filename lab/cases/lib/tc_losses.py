"""What the cases about lost disks share: the two ways of docs/recovery.md to go on without the latest updates."""
from lib.bk_restore import *
from lib.dc_rig import show, state  # pylint: disable=unused-import

OPTIONS = {"user": "postgres", "events": {"order": "INSERT INTO orders VALUES (:entity, :value.drug)"}}


def open_pharmacy(site: Hospital, pg: Pg, nodes: int) -> None:
    pg.must("create table if not exists orders (entity text, drug text)")
    site.open({"pharmacy": (pg.url, OPTIONS)}, nodes)


def order(drug: str) -> dict:
    return {"events": [{"database": "pharmacy", "type": "order", "value": {"drug": drug}}]}


def lose_two_disks(site: Hospital) -> None:
    """Node-3 is down already, and is all that is left. These are the steps of "Two disks are lost"."""
    lost = "node-1", "node-2"
    site.kill(*lost), site.forget(*lost), site.wipe(*lost), site.start(*site.nodes)
    eventually("the alarm", lambda: "lost" in str(alarms(site)), 60)
    must(site, "nodes", "override-guard", "--yes"), site.settle()
    must(site, "import", "pharmacy"), must(site, "database", "reconcile", "pharmacy", "--all", "--keep", "row", "--yes")


def found_anew(site: Hospital, pg: Pg) -> None:
    """These are the steps of "A fence is another's"."""
    site.lose_all_nodes(), open_pharmacy(site, pg, len(site.nodes))
    must(site, "database", "take-over", "pharmacy", "--yes"), must(site, "import", "pharmacy")
