"""What docs/operating.md promises beyond the rest: who must be served, and how it all ends."""

from ..record import read_lines

HASHES = 2**32
REPLICAS = 3


def crc32c(data):
    crc = HASHES - 1
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ HASHES - 1


def is_settled(status, members):
    return (
        status["placement"]["balanced"]
        and status["complete"]
        and {node["name"] for node in status["nodes"]} == set(members)
        and all(node["state"] == "up" for node in status["nodes"])
    )


def check_layout(status, report):
    active = {n["name"]: n["zone"] for n in status["nodes"] if n["standing"] == "active"}
    zones = set(active.values())
    for shard in status["shards"]:
        voters = set(shard["voters"])
        if len(voters) != REPLICAS or shard["learners"] or not voters <= active.keys():
            report("balanced, but a shard lacks three voters on active nodes", shard, active)
        elif len(zones) >= REPLICAS and len({active[voter] for voter in voters}) < REPLICAS:
            report("balanced, but two replicas share a zone", shard, active)
    if len(status["shards"]) < len(active):
        report("balanced, but with fewer shards than nodes", status["shards"], active)


def check_complete(status, report):
    """A report that calls itself complete has a leader for every hash, and only one."""
    ranges = [shard["range"] for shard in status["shards"] if shard["leader"]]
    ranges.sort(key=lambda owned: owned["from"])
    starts, ends = [r["from"] for r in ranges], [r["until"] for r in ranges]
    if status.get("complete") and [*starts, HASHES] != [0, *ends]:
        report(
            "complete, but the ranges have a gap or overlap", status["node"], status["sent"], ranges
        )


def has_failed(request):
    """An unknown write that can be sent again has not failed yet, nor has a fenced commit."""
    status = request["status"]
    if status == 504:
        return request["kind"] == "patch" and "Idempotency-Key" not in request["headers"]
    return status <= 0 or status == 503


def is_promised(request, window):
    if not window["from"] < request["sent"] < request["got"] < window["to"]:
        return False
    if request["node"] in window.get("except", ()):
        return False
    return "ranges" not in window or is_in(request["entity"], window["ranges"])


def is_in(entity, ranges):
    place = crc32c(entity.encode())
    return any(owned["from"] <= place < owned["until"] for owned in ranges)


class Promises:
    """The windows in which requests must be served, but for nodes that were told to stop."""

    def __init__(self, folder, faults):
        self.windows = list(read_lines(folder / "promised.jsonl"))
        self.stops = [fault for fault in faults if fault["fault"] == "stop"]
        self.ready_at = {line["node"]: line["at"] for line in read_lines(folder / "ready.jsonl")}

    def was_refused_while_joining(self, request):
        """A new node may say 503 until it is first ready. One that never is has no excuse."""
        ready_at = self.ready_at.get(request["node"])
        return request["status"] == 503 and ready_at is not None and request["sent"] < ready_at

    def was_stopping(self, request):
        return any(
            request["node"] in stop["targets"]
            and stop["from"] < request["got"]
            and request["sent"] < stop["to"]
            for stop in self.stops
        )

    def check(self, request, findings):
        if "first_status" in request:
            findings.counts["receipts audited"] += 1
            if request["status"] != request["first_status"]:
                findings.report("a receipt was lost", request)
        for window in self.windows:
            if is_promised(request, window) and not self.was_stopping(request):
                caller = "Java call" if request["node"] == "java" else "request"
                findings.counts[f"{caller}s {window['while']}"] += 1
                if self.was_refused_while_joining(request):
                    findings.counts["refusals by a new node before it was ready"] += 1
                elif has_failed(request):
                    findings.report(f"a {caller} failed {window['while']}", request)


def check_seen(folder, statuses, findings):
    for seen in read_lines(folder / "seen.jsonl"):
        if "violation" in seen:
            findings.report(seen["violation"], seen["at"], *seen["evidence"])
        else:
            findings.counts[seen["count"]] += 1
    for status in statuses:
        check_complete(status, findings.report)
