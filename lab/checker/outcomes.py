"""What the documents let a client conclude from its answers."""

from .connection import NOT_SENT

CODES = {
    400: {"INVALID", "UNKNOWN_DATABASE"},
    404: {"NOT_FOUND"},
    409: {"FENCED", "LOCK_TIMEOUT", "UNKNOWN_PART"},
    412: {"PRECONDITION_FAILED"},
    413: {"TOO_LARGE"},
    422: {"REQUEST_REUSED"},
    429: {"BUSY", "BACKLOG_FULL"},
    503: {"NO_QUORUM"},
    504: {"OUTCOME_UNKNOWN"},
}


def is_final_refusal(request):
    return request["status"] in (409, 412) or request["answer"].get("code") == "BACKLOG_FULL"


def is_settled(request):
    return request["status"] == 200 or is_final_refusal(request)


def wrote_nothing(request):
    return request["status"] == NOT_SENT or request["answer"].get("outcome") == "refused"


def outcome_of(copies):
    if any(copy["status"] == 200 for copy in copies):
        return "saved"
    if any(map(is_final_refusal, copies)) or all(map(wrote_nothing, copies)):
        return "refused"
    return "unknown"
