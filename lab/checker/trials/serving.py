"""Who must be served while one thing is sick, and who must not be while a majority is."""

from collections import defaultdict

from .calls import SERVED_WITHIN_S


def check_window(window, probes, report):
    """Returns the longest time in which a healthy node saved no probe for some shard."""
    start, end, longest = window["from"], window["to"], 0
    saved = defaultdict(list)
    for probe in probes:
        if start < probe["sent"] < end and probe["node"] in window["nodes"]:
            if probe["status"] == 200:
                saved[probe["node"], probe["shard"]].append(min(probe["got"], end))
            elif start + SERVED_WITHIN_S < probe["sent"] and probe["got"] < end:
                report(f"a request failed {window['while']}", window, probe)
    for node in window["nodes"]:
        for shard in window["shards"]:
            times = [start, *sorted(saved[node, shard]), end]
            gap_s, since = max((later - at, at) for at, later in zip(times, times[1:]))
            longest = max(longest, gap_s)
            if gap_s > SERVED_WITHIN_S:
                violation = f"a shard was not served within 5 s {window['while']}"
                report(violation, window, {"node": node, "shard": shard, "since": since}, gap_s)
    return longest


def check_unsynced(fault, probes, report):
    """Two disks hang, so no write that begins meanwhile can be synced on a majority."""
    for probe in probes:
        if fault["from"] < probe["sent"] and probe["got"] < fault["to"] and probe["status"] == 200:
            report("saved without a sync on a majority", fault, probe)
