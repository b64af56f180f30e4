from collections.abc import Sequence


class FencepostError(Exception):
    """A call that did not succeed. It is a `RefusedError` or an `UnknownOutcomeError`."""


class RefusedError(FencepostError):
    """This call wrote nothing, and never will. `code` says why."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class UnknownOutcomeError(FencepostError):
    """The write may be saved, now or later.

    Repeat a patch, if you gave it an idempotency key. After an update, update again, and let the
    function look at the record first. A record shows no event, so that works for events only if
    their update also notes them in a part. Nothing settles a patch without your own key.
    """

    def __str__(self) -> str:
        return f"The write may or may not be saved. {super().__str__()}"


class UnknownPartError(Exception):
    """The part may or may not exist. Unless a lasting `reason` is given, its database is importing and away."""

    def __init__(self, databases: Sequence[str], reason: str | None = None) -> None:
        super().__init__(databases, reason)
        self.databases = tuple(databases)
        self.reason = reason

    def __str__(self) -> str:
        if self.reason:
            return self.reason
        return f"The part for {', '.join(self.databases)} is unknown until its row is imported. Try again later."
