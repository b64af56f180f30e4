"""Checks a whole record, a bucket of entities at a time, and sums up."""

import json
from collections import Counter, defaultdict
from functools import partial
from multiprocessing import Pool

from . import answers, departments, lag
from .databases import unknown
from .entity import Entity
from .growth import rules
from .outcomes import outcome_of
from .record import BUCKETS, read_lines

EXAMPLES = 3


class Findings:
    def __init__(self):
        self.violations, self.counts, self.saved_at = Counter(), Counter(), Counter()
        self.examples, self.waits = defaultdict(list), defaultdict(list)

    def report(self, violation, *evidence):
        self.violations[violation] += 1
        if len(self.examples[violation]) < EXAMPLES:
            self.examples[violation].append(evidence)

    def add(self, other):
        self.violations.update(other.violations)
        self.counts.update(other.counts)
        self.saved_at.update(other.saved_at)
        for violation, examples in other.examples.items():
            self.examples[violation] = (self.examples[violation] + examples)[:EXAMPLES]
        for database, waits in other.waits.items():
            self.waits[database] += waits


def by_entity(folder, pattern):
    groups = defaultdict(list)
    for line in read_lines(*sorted(folder.glob(pattern))):
        groups[line["entity"]].append(line)
    return groups


def check_bucket(folder, faults, unapplied, bucket):
    findings = Findings()
    cuts = [fault for fault in faults if fault["fault"] == "cut"]
    promises = rules.Promises(folder, faults)
    requests = by_entity(folder, f"requests-{bucket}-*")
    rows = by_entity(folder, f"applied-{bucket}-*")
    for key in requests.keys() | rows.keys():
        entity = Entity(requests[key], rows[key], findings.report)
        entity.check()
        # Nothing imports here, so no part may be unknown.
        unknown.check(entity.requests, entity.token_of, {}, findings)
        for request in entity.requests:
            answers.check_form(request, findings.report)
            promises.check(request, findings)
            findings.counts["requests"] += 1
            findings.counts[f"{request['kind']} {request['status']}"] += 1
            findings.counts["copies sent again"] += "resent" in request
            if answers.check_cut_off(request, cuts, findings.report):
                findings.counts["requests to a cut-off node"] += 1
        tally_writes(entity, unapplied, findings)
        findings.counts["answers that vouch for a delivery"] += departments.check_waits(
            entity.requests, entity.rows, entity.write_at, unapplied, findings.report
        )
    return findings


def tally_writes(entity, unapplied, findings):
    acknowledged = {}
    for write, copies in entity.copies.items():
        outcome, applied = outcome_of(copies), write in entity.token_of
        findings.counts[f"writes {outcome}, {'applied' if applied else 'not applied'}"] += 1
        if outcome == "saved":
            got = min(copy["got"] for copy in copies if copy["status"] == 200)
            acknowledged[entity.token_of.get(write)] = (copies[0]["sent"], got)
            findings.saved_at[int(got)] += 1
    for row in entity.rows:
        findings.counts["rows applied"] += 1
        if row["token"] in acknowledged:
            sent, got = acknowledged[row["token"]]
            until = unapplied[row["database"]].until(row["position"], sent)
            if until > got:
                findings.waits[row["database"]].append((got, until))


def check_record(folder, faults, processes):
    run = json.loads((folder / "run.json").read_text())
    unapplied = {
        database: lag.Unapplied(
            list(read_lines(folder / f"polls-{database}.jsonl")),
            [f for f in faults if f["fault"] == "down" and database in f["targets"]],
        )
        for database in run["databases"]
    }
    findings = Findings()
    with Pool(processes) as pool:
        check = partial(check_bucket, folder, faults, unapplied)
        for part in pool.imap_unordered(check, range(BUCKETS)):
            findings.add(part)
    statuses = list(read_lines(*folder.glob("status-*")))
    for database, waits in findings.waits.items():
        lag.check_keeping_up(database, waits, faults, findings.report)
        compared = lag.check_reported(database, waits, statuses, findings.report)
        findings.counts["lag reports compared"] += compared
    for status in statuses:
        if any(database["parked"] for database in status["databases"]):
            findings.report("parked although no database went back in time", status["databases"])
    if run.get("growth"):
        rules.check_seen(folder, statuses, findings)
    if not run["drained"]:
        findings.report("did not recover and drain by itself", run)
    if not findings.saved_at:
        findings.report("nothing was saved, so nothing was checked", run)
    seconds = range(int(run["began"]), int(run["ended"]) + 1)
    return {
        "ok": not findings.violations,
        "run": run,
        "violations": findings.violations,
        "counts": dict(sorted(findings.counts.items())),
        "saved_each_second": [findings.saved_at[second] for second in seconds],
        "examples": findings.examples,
    }
