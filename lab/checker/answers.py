"""Checks that need only one request: the form of its answer, and who was allowed to give it."""

from .outcomes import CODES


def check_form(request, report):
    status, answer = request["status"], request["answer"]
    if status == 200 and request["kind"] == "read":
        etag = None if answer.get("unknown_parts") else f'"{answer.get("version")}"'
        if request.get("etag") != etag:
            report("ETag is not the version", request)
    elif status > 200:
        documented = answer.get("code") in CODES.get(status, ())
        if not (documented and answer.get("detail")):
            report("undocumented error", request)
        elif answer.get("outcome") != ("unknown" if status == 504 else "refused"):
            if not (status in (429, 503) and answer.get("outcome") == "unknown"):
                report("error with the wrong outcome", request)
        if status == 429 and "retry-after" not in request:
            report("429 without Retry-After", request)


def check_cut_off(request, cuts, report):
    """Returns whether the request began and ended at a node that had no majority all the while."""
    for cut in cuts:
        if request["node"] in cut["targets"]:
            if cut["from"] < request["sent"] and request["got"] < cut["to"]:
                if needed_a_majority(request):
                    report("a cut-off node answered", cut, request)
                return True
    return False


def needed_a_majority(request):
    kind, status = request["kind"], request["status"]
    if kind in ("commit", "patch"):
        # A copy sent again may be answered from a receipt that was stored before the cut.
        return status in (200, 409, 412) and not request.get("resent")
    return kind in ("read", "lock") and status in (200, 404)
