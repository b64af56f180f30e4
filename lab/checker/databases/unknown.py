"""The promises about parts that are unknown because their importing database is away."""


def check(requests, saved, facts, findings):
    """Takes one entity's requests, and the token of each write that the ledger applied."""
    unknown_to = {
        request["answer"]["token"]: request["answer"].get("unknown_parts", ())
        for request in requests
        if request["kind"] == "lock" and request["status"] == 200
    }
    for request in requests:
        code = request["answer"].get("code")
        if listed := request["answer"].get("unknown_parts"):
            findings.counts["answers with unknown parts"] += 1
            check_listed(listed, request, facts, findings.report)
        if request["kind"] in ("commit", "patch"):
            body = request["body"]
            unknown = unknown_to.get(body.get("token")) or request.get("unknown") or listed or ()
            if any(database in body["parts"] for database in unknown):
                findings.counts["attempts to write an unknown part"] += 1
                if request["write"] in saved:
                    findings.report("saved a part that it did not know", unknown, request)
            elif code == "UNKNOWN_PART":
                findings.report("a known part was called unknown", request)
        elif request["kind"] in ("read", "lock") and code == "UNKNOWN_PART":
            findings.report("undocumented error", request)


def check_listed(listed, request, facts, report):
    if not request.get("allows_unknown"):
        report("unknown parts for a caller that did not allow them", request)
    for database in listed:
        importing = database in facts and facts[database].imported
        if not importing or database in request["answer"].get("parts", {}):
            report("a known part was called unknown", request)
