"""Judges one call of the Java client, and restates it as the requests that `Entity` checks.

Each run of a function that decided to write is a write of its own, and all but the last must be
refused. Whatever else the caller learned is a read: it must have been the latest during the call.
"""

from ..connection import NO_ANSWER, NOT_SENT

# What the last run must have decided, for each thing that a caller can learn.
DECISION = {"saved": "write", "unchanged": "nothing", "threw": "throw", "invalid": "invalid"}
STATUS = {"saved": 200, "unknown": NO_ANSWER, "broke": NO_ANSWER}
SERVED_WITHIN_S = 5
PATIENCE_S = 10


def learned(call):
    return "invalid" if call.get("code") == "UNKNOWN_DATABASE" else call["outcome"]


def check_call(call, report):
    last = call["runs"][-1] if call["runs"] else {}
    if call["outcome"] == "broke":
        report("a Java call threw what is not documented", call)
    if call["overlapped"]:
        report("two runs of one call overlapped", call)
    if (outcome := learned(call)) in DECISION:
        if last.get("decision") != DECISION[outcome] or call.get("run", last["run"]) != last["run"]:
            report("a Java call's answer is not that of its last run", call)
    for run in call["runs"]:
        if run["preview"] and (call["api"] != "update" or call["lock_first"] or run["run"] > 0):
            report("a preview where the lock was promised", call)
        if set(run["unknown"].values()) - {"UnknownPartException"}:
            report("a Java call threw what is not documented", call)


def has_failed(call):
    """A lost grant is no failure of `lock`, nor is the refusal of a part that was unknown."""
    if call["api"] == "lock" and call.get("code") in ("FENCED", "UNKNOWN_PART"):
        return False
    return learned(call) in ("refused", "unknown") and not call["hasty"]


def check_served(call, faults, windows, report):
    """A call with the default timeout fails only for a fault, and has few seconds without one."""
    spans = sorted((f["from"], f["to"] + SERVED_WITHIN_S) for f in faults)
    if has_failed(call):
        calm = time_outside(spans, call["sent"], call["got"])
        if calm > PATIENCE_S or calm == call["got"] - call["sent"]:
            report("a Java call failed with no fault to excuse it", call)
    for window in windows:
        since = max(call["sent"], window["from"] + SERVED_WITHIN_S)
        if min(call["got"], window["to"]) - since > SERVED_WITHIN_S:
            report(f"a Java call was held up {window['while']}", window, call)


def time_outside(spans, start, end):
    outside = 0
    for begins, ends in spans:
        if begins < end and ends > start:
            outside += max(0, begins - start)
            start = min(ends, end)
    return outside + end - start


def as_requests(call, process):
    common = {"entity": call["entity"], "node": process, "sent": call["sent"], "got": call["got"]}
    common.update(call=call["call"], outcome=learned(call), allows_unknown=True)
    for run in call["runs"]:
        outcome = learned(call) if run is call["runs"][-1] else "refused"
        if call["api"] == "lock":
            grant = {**record_in(run), "token": call["token"]}
            yield {**common, "kind": "lock", "got": run["at"], "status": 200, "answer": grant}
            common["sent"] = run["at"]
        if run["decision"] in ("write", "invalid"):
            yield {**common, **write_in(call, run, outcome)}
        if outcome in ("unchanged", "threw") or outcome == "invalid" and call["api"] != "lock":
            answer = {**record_in(run), "version": call.get("version", run["version"])}
            etag = None if run["unknown"] else f'"{answer["version"]}"'
            yield {**common, "kind": "read", "status": 200, "answer": answer, "etag": etag}


def record_in(run):
    unknown = {"unknown_parts": list(run["unknown"])} if run["unknown"] else {}
    return {"version": run["version"], "parts": run["shown"], **unknown}


def write_in(call, run, outcome):
    write = {"kind": "patch", "write": f"{call['call']}.{run['run']}", "sent": run["at"]}
    write.update(body={"parts": run["written"]}, unknown=list(run["unknown"]), headers={})
    write.update(shown={"version": run["version"], "parts": run["shown"]})
    if call["api"] == "lock":
        write.update(kind="commit", body={**write["body"], "token": call["token"]})
    answer = {"version": call["version"], "parts": run["written"]} if outcome == "saved" else {}
    return {**write, "status": STATUS.get(outcome, NOT_SENT), "answer": answer}
