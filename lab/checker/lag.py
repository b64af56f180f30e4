"""Compares the lag that nodes reported with the lag that the databases themselves prove."""

from bisect import bisect_left, bisect_right

KEEP_UP_LIMIT_S = 5
SETTLE_S = 15
AGE_TOLERANCE_S = 1


class Unapplied:
    """Tells until when one database had certainly not applied a write."""

    def __init__(self, polls, outages):
        self.polls, self.outages = polls, outages
        self.lengths = [poll["applied"] for poll in polls]

    def until(self, position, sent):
        shorter = bisect_right(self.lengths, position)
        times = [self.polls[shorter - 1]["sent"] if shorter else 0]
        times += [down["to"] for down in self.outages if down["from"] < sent < down["to"]]
        return max(times)


def check_keeping_up(database, waits, faults, report):
    """Each wait is (acknowledged, still unapplied). Another database's outage is no excuse."""
    excuses = [f for f in faults if f["fault"] != "down" or database in f["targets"]]
    for acknowledged, until in waits:
        if until - acknowledged > KEEP_UP_LIMIT_S and not any(
            fault["from"] < until and acknowledged < fault["to"] + SETTLE_S for fault in excuses
        ):
            report("a healthy database fell behind", database, acknowledged, until)


def check_reported(database, waits, statuses, report):
    """Returns how many reports could be compared with a proven backlog."""
    waits = sorted(waits)
    compared, added, waiting = 0, 0, []
    for status in sorted(statuses, key=lambda status: status["sent"]):
        end = bisect_left(waits, (status["sent"],))
        waiting = [wait for wait in waiting + waits[added:end] if wait[1] > status["sent"]]
        added = end
        pending = [acknowledged for acknowledged, until in waiting if until > status["got"]]
        said = next((base for base in status["databases"] if base["name"] == database), None)
        if not pending or said is None or not said.get("complete", True):
            continue
        compared += 1
        age_s = status["sent"] - pending[0]
        evidence = {"node": status["node"], "sent": status["sent"], "said": said}
        if said["pending"] < len(pending):
            report("pending understated", len(pending), evidence)
        if said["oldest_ms"] / 1000 < age_s - AGE_TOLERANCE_S:
            report("oldest_ms understated", round(age_s * 1000), evidence)
    return compared
