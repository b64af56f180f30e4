"""Checks a trial: first the Java calls and the probes, and then the whole record as any other."""

import json
from functools import partial
from multiprocessing import Pool

from ..databases.verdict import check_databases
from ..record import Recorder, read_lines
from ..verdict import Findings
from . import calls, serving


def check_calls(folder, faults, windows, path):
    offset_s = json.loads((folder / "clock.json").read_text())
    process = path.stem.removeprefix("calls-")
    findings, recorder = Findings(), Recorder(folder, process)
    for call in read_lines(path):
        # On Linux, Java's nanoTime is the same monotonic clock.
        for line, name in ((call, "sent"), (call, "got"), *((run, "at") for run in call["runs"])):
            line[name] = line[name] / 1e9 + offset_s
        calls.check_call(call, findings.report)
        calls.check_served(call, faults, windows, findings.report)
        findings.counts[f"Java {call['api']} {calls.learned(call)}"] += 1
        findings.counts["Java functions run again"] += len(call["runs"][1:])
        if call["runs"] and call["runs"][-1]["preview"]:
            findings.counts[f"Java update {calls.learned(call)}, on a preview"] += 1
        for request in calls.as_requests(call, process):
            recorder.add(request)
    recorder.close()
    return findings


def check_trial(folder, faults, processes):
    findings, windows = Findings(), list(read_lines(folder / "promised.jsonl"))
    with Pool(processes) as pool:
        check = partial(check_calls, folder, faults, windows)
        for part in pool.imap(check, sorted(folder.glob("calls-*"))):
            findings.add(part)
    if not findings.counts["Java update saved"]:
        findings.report("nothing was saved, so nothing was checked", "by the Java client")
    findings.counts["callers frozen or deaf"] = len(list(read_lines(folder / "freezes.jsonl")))
    probes = list(read_lines(*folder.glob("requests-*-prober.jsonl")))
    unserved = [
        [window["while"], round(serving.check_window(window, probes, findings.report), 2)]
        for window in windows
    ]
    for fault in faults:
        if fault["fault"] == "no majority syncs":
            serving.check_unsynced(fault, probes, findings.report)
    verdict = check_databases(folder, faults, processes, findings)
    return {**verdict, "longest_unserved_s": unserved}
