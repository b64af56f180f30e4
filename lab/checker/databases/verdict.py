"""Checks the record of a run with real databases, a bucket of entities at a time."""

import json
from bisect import bisect_right
from functools import partial
from multiprocessing import Pool

from .. import answers, lag
from ..entity import Entity
from ..outcomes import outcome_of, wrote_nothing
from ..record import BUCKETS, read_lines
from ..verdict import Findings, by_entity
from . import rules, unknown
from .expected import LEDGER, POISONED, Expected, Facts


def ledger_only(request, adopted_as):
    """The request as if there were no other database, and an adoption were no version."""
    request = dict(request)
    for side in ("body", "answer", "shown"):
        if "parts" in request.get(side, {}):
            parts = {name: part for name, part in request[side]["parts"].items() if name == LEDGER}
            request[side] = {**request[side], "parts": parts}
    if request["kind"] in ("read", "lock") and request["status"] == 200:
        version = adopted_as(request["answer"]["version"])
        request["answer"] = {**request["answer"], "version": version}
    if "shown" in request:
        request["shown"]["version"] = adopted_as(request["shown"]["version"])
    return request


def tell_apart(requests, database, facts):
    """Gives a database that took a removed one's name its own, wherever it was the one meant."""
    since = facts.added[0]
    earlier = {r.get("write") for r in requests if r["got"] < since and not wrote_nothing(r)}
    for request in requests:
        if request["write"] not in earlier if "write" in request else request["got"] > since:
            for side in ("body", "answer"):
                if facts.called in (parts := request.get(side, {}).get("parts", {})):
                    parts[database] = parts.pop(facts.called)


def check_entity(key, requests, rows, evidence, facts, findings):
    for database, one in facts.items():
        if one.called:
            tell_apart(requests, database, one)
    tokens = [0, *sorted(row["token"] for row in rows)]
    imported = any(one.imported for one in facts.values())

    def adopted_as(version):
        return tokens[bisect_right(tokens, version) - 1] if imported else version

    entity = Entity([ledger_only(r, adopted_as) for r in requests], rows, findings.report)
    entity.check()
    unknown.check(requests, entity.token_of, facts, findings)
    copies = Entity(requests, [], findings.report).copies
    for write, its_copies in copies.items():
        rules.check_listing(its_copies, facts, findings.report)
        applied = "applied" if write in entity.token_of else "not applied"
        findings.counts[f"writes {outcome_of(its_copies)}, {applied}"] += 1
    writes = [(token, copies[first["write"]]) for token, first in entity.write_at.items()]
    for database, one in facts.items():
        lines = [line for line in evidence if line["database"] == database]
        check_database(Expected(key, database, one, writes), requests, lines, findings)


def check_database(expected, requests, lines, findings):
    database, facts = expected.database, expected.facts
    writes = [line for line in lines if line["kind"] == "write"]
    held = {line["kind"]: line[line["kind"]] for line in lines if line["kind"] != "write"}
    pairs = rules.check_writes(expected, writes, findings.report)
    rules.check_held(expected, held.get("value"), held.get("token", 0), findings.report)
    for request in requests:
        rules.check_answer(expected, request, findings.report)
    findings.counts[f"rows audited in {database}"] += len(writes)
    findings.counts["updates skipped"] += len(expected.delivered()) - len(pairs)
    findings.counts["imported rows that were updated"] += bool(expected.first and writes)
    for update, write in pairs:
        until = write["at"] - rules.CLOCKS_DIFFER_S
        if update.acknowledged < until < facts.restored and expected.key not in facts.parked:
            findings.waits[database].append((update.acknowledged, until))


def check_bucket(folder, facts, faults, bucket):
    findings = Findings()
    cuts = [fault for fault in faults if fault["fault"] == "cut"]
    requests, rows, evidence = (
        by_entity(folder, f"{kind}-{bucket}-*") for kind in ("requests", "applied", "evidence")
    )
    for key in requests.keys() | rows.keys() | evidence.keys():
        if key.startswith(POISONED):
            rules.check_once(evidence[key], findings.report)
            continue
        check_entity(key, requests[key], rows[key], evidence[key], facts, findings)
        for request in requests[key]:
            answers.check_form(request, findings.report)
            cut_off = answers.check_cut_off(request, cuts, findings.report)
            findings.counts["requests to a cut-off node"] += cut_off
            findings.counts["requests"] += 1
            findings.counts[f"{request['kind']} {request['status']}"] += 1
    return findings


def check_databases(folder, faults, processes, findings=None):
    run = json.loads((folder / "run.json").read_text())
    facts = {name: Facts(**one) for name, one in run.pop("facts").items()}
    findings = findings or Findings()
    with Pool(processes) as pool:
        for part in pool.imap(partial(check_bucket, folder, facts, faults), range(BUCKETS)):
            findings.add(part)
    statuses = list(read_lines(*folder.glob("status-*")))
    for status in statuses:
        rules.check_status(status, facts, findings.report)
    for database, waits in findings.waits.items():
        lag.check_keeping_up(database, waits, faults, findings.report)
        compared = lag.check_reported(database, waits, statuses, findings.report)
        findings.counts["lag reports compared"] += compared
    for observation in read_lines(folder / "observations.jsonl"):
        rules.check_observation(observation, findings.report)
        findings.counts["operator's observations"] += 1
    for secret, pattern in run.pop("secrets"):
        rules.check_secret(secret, folder.parent.glob(pattern), findings.report)
    if not findings.counts["writes saved, applied"]:
        findings.report("nothing was saved, so nothing was checked", run)
    findings.counts["faults"] = len(faults)
    findings.counts["faults in mid-transaction"] = sum(bool(f.get("open")) for f in faults)
    return {
        "ok": not findings.violations,
        "run": run,
        "violations": findings.violations,
        "counts": dict(sorted(findings.counts.items())),
        "examples": findings.examples,
    }
