"""The calls, and the checks of their arguments."""

import os
import re
import ssl
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Literal
from urllib.parse import quote

from yarl import URL

from ._background import Background
from ._errors import RefusedError, UnknownOutcomeError
from ._json import encode
from ._keys import ASKING_THE_TIME
from ._link import Copy, post
from ._router import PASSING, Kind
from ._timing import Deadline
from ._update import Update, UpdateFunction
from ._values import Deliveries, Delivery, EntityRecord, Event, PatchResult, UpdateResult
from ._values import Body, deliveries_in, patch_result, record_in, write_body

# A node lets nobody wait longer for a lock, and keeps a commit's receipt no longer.
_MAX_TIMEOUT_MS = 600_000

# The leader answers a little before the call gives up, and so says how each database stands.
_SHARE_OF_TIMEOUT_TO_WAIT = 0.9

# A refusal of a key's date tells the log's time, so the second is nearly always right.
_FURTHER_IDENTITIES = 3


class Fencepost:
    """A client of one cluster. Keep one for each process, and share it among threads.

    A call that raises `RefusedError` wrote nothing, and never will. One that raises
    `UnknownOutcomeError` may be saved, now or later.
    """

    def __init__(
        self,
        nodes: str | Sequence[str],
        *,
        tls: str | Path | ssl.SSLContext | None = None,
        timeout_ms: int = 30_000,
        lease_ms: int = 2_000,
        silence_ms: int = 2_000,
    ) -> None:
        """Returns at once. The client uses only the nodes that it is given, so name at least three.

        :param nodes: each as `host:port` or a URL without a path, in a list or with commas between
        :param tls: a folder with `ca.pem`, `certificate.pem` and `key.pem`, or a context of your own.
            By default it is the folder that `FENCEPOST_TLS` names, if any
        :param timeout_ms: when a call gives up, retries included
        :param lease_ms: how long others wait if this process freezes or dies with a lock
        :param silence_ms: how long a node may answer nothing, not even a ping, before it is left
        """
        tls = tls or os.environ.get("FENCEPOST_TLS") or None
        addresses = nodes.split(",") if isinstance(nodes, str) else nodes
        origins = [_origin_of(address.strip(), tls is not None) for address in addresses]
        if not origins:
            raise ValueError("Name at least one node.")
        self._timeout_ms = _checked_timeout(timeout_ms)
        self._lease_ms = _checked_lease(lease_ms)
        silence_seconds = _whole_number("silence_ms", silence_ms, 4, _MAX_TIMEOUT_MS) / 1000
        context = tls if tls is None or isinstance(tls, ssl.SSLContext) else _context_of(Path(tls))
        self._background = Background(origins, silence_seconds, context)
        self._router = self._background.router

    def update(
        self,
        key: str,
        decide: UpdateFunction,
        *,
        only: Sequence[str] | None = None,
        actor: str | None = None,
        lock_after_delivery: Sequence[str] = (),
        lease_ms: int | None = None,
        timeout_ms: int | None = None,
    ) -> UpdateResult:
        """Locks the entity, gives the function its latest record, renews the lease meanwhile, and commits.

        The function runs on the calling thread. It may run more than once, and at most one of its
        results is saved, so give it no other effect. What it raises comes out, and nothing is written.

        :param only: the parts to fetch. Any other is unknown to the function, which may still write it
        :param actor: for whom the call acts. The databases' statements and the access log get it
        :param lock_after_delivery: databases that must first have applied all of the entity's updates
        """
        lease = self._lease_ms if lease_ms is None else _checked_lease(lease_ms)
        path, wait_for, deadline = _path_of(key), _names(lock_after_delivery), self._deadline(timeout_ms)
        wanted = None if only is None else _names(only)
        with self._background.call():
            return Update(self._background, path, decide, lease, wait_for, wanted, _naming(actor), deadline).run()

    def patch(
        self,
        key: str,
        operations: Mapping[str, Sequence[Mapping[str, object]]],
        *,
        events: Sequence[Event] = (),
        only: Sequence[str] | None = None,
        actor: str | None = None,
        if_version: int | None = None,
        idempotency_key: str | Literal[False] | None = None,
        timeout_ms: int | None = None,
    ) -> PatchResult:
        """Has the leader carry out each database's operations (JSON Patch, and `increment`), all or none.

        :param only: the parts to return, in place of the changed ones. With `[]` the receipt stays small
        :param if_version: the patch is refused unless this is the version. 0 is a new entity
        :param idempotency_key: makes one write of all the calls that carry it, in any process. By default
            each call makes one up. With `False` the nodes keep no receipt, and a lost answer is unknown
        """
        headers = _naming(actor)
        if if_version is not None:
            headers["If-Match"] = f'"{_whole_number("if_version", if_version, 0, 2**63 - 1)}"'
        if idempotency_key is not None and idempotency_key is not False:
            # A header loses the spaces at its ends, which would make one key of two.
            if not re.fullmatch("[!-~]+", idempotency_key):
                raise ValueError("An idempotency key is printable ASCII without spaces.")
            headers["Idempotency-Key"] = idempotency_key
        wanted: Body = {} if only is None else {"only": _names(only)}
        body = encode({**write_body(operations, events), **wanted, "allow_unknown_parts": True})
        path, deadline = _path_of(key), self._deadline(timeout_ms)
        kind: Kind = "bare patch" if idempotency_key is False else "patch"

        # Shards differ in their time. On the loop, no other answer comes between a refusal and the next key.
        async def send(identities_left: int) -> EntityRecord:
            keys = self._router.keys
            if idempotency_key is None and keys.shards_differ() and identities_left == _FURTHER_IDENTITIES:
                await self._ask_the_time(path, body, deadline)
            misdatings = keys.misdatings
            made_up = {"Idempotency-Key": keys.next()} if idempotency_key is None else {}
            copy = Copy("PATCH", path, body, headers | made_up)
            try:
                return await self._router.send(kind, lambda: copy, record_in, deadline)
            except RefusedError as refusal:
                if not (made_up and refusal.code == "TOO_OLD" and identities_left):
                    raise
            keys.misdated(misdatings)
            return await send(identities_left - 1)

        try:
            with self._background.call():
                record = self._background.run(send(_FURTHER_IDENTITIES))
        except RefusedError as refusal:
            if idempotency_key and refusal.code in (*PASSING, "FORBIDDEN"):
                raise UnknownOutcomeError(
                    "This call wrote nothing, but an earlier one with its key may have. Repeat it with the same key."
                ) from refusal
            raise
        return patch_result(record, wanted.get("only", ()))

    async def _ask_the_time(self, path: str, patch: bytes, deadline: Deadline) -> None:
        """A misdated patch whose answer is lost could never be settled."""
        question = Copy("PATCH", path, patch, ASKING_THE_TIME)
        try:
            await self._router.send("read", lambda: question, record_in, deadline)
        except RefusedError as refusal:
            if refusal.code != "TOO_OLD":
                raise

    def get(
        self, key: str, *, only: Sequence[str] | None = None, actor: str | None = None, timeout_ms: int | None = None
    ) -> EntityRecord:
        """The latest acknowledged record. It waits for no lock. An entity that was never written has version 0."""
        wanted = None if only is None else tuple(_names(only))
        query = "" if wanted is None else f"&only={quote(','.join(wanted), safe=',')}"
        copy = Copy("GET", f"{_path_of(key)}?allow_unknown_parts=true{query}", headers=_naming(actor))
        deadline = self._deadline(timeout_ms)
        try:
            with self._background.call():
                return self._background.run(self._router.send("read", lambda: copy, record_in, deadline))
        except RefusedError as refusal:
            if refusal.code == "NOT_FOUND":
                return EntityRecord(0, {}, only=wanted)
            raise

    def await_delivery(
        self, key: str, version: int, databases: Sequence[str], *, timeout_ms: int | None = None
    ) -> Deliveries:
        """Waits until those databases have applied a saved update, or says why they have not."""
        path, names, deadline = _path_of(key), _names(databases), self._deadline(timeout_ms)

        def next_copy() -> Copy:
            wait_ms = int(deadline.millis_left() * _SHARE_OF_TIMEOUT_TO_WAIT)
            return post(path, "await", {"version": version, "wait_for": names, "wait_ms": wait_ms})

        try:
            with self._background.call():
                return self._background.run(self._router.send("await", next_copy, deliveries_in, deadline))
        except RefusedError as refusal:
            # A refusal could be taken for the write's own, which would then be sent again.
            if refusal.code in PASSING:
                return Deliveries(False, [Delivery(name, "timed_out") for name in names])
            raise

    def close(self) -> None:
        """Waits for the open calls to end, and then hangs up. So an update's function must not call it."""
        self._background.close()

    def __enter__(self) -> "Fencepost":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _deadline(self, timeout_ms: int | None) -> Deadline:
        return Deadline(self._timeout_ms if timeout_ms is None else _checked_timeout(timeout_ms))


def _whole_number(name: str, value: object, least: int, most: int) -> int:
    if isinstance(value, bool) or not isinstance(value, int) or not least <= value <= most:
        raise ValueError(f"{name} must be a whole number from {least} to {most}.")
    return value


def _checked_timeout(timeout_ms: int) -> int:
    return _whole_number("timeout_ms", timeout_ms, 1, _MAX_TIMEOUT_MS)


def _checked_lease(lease_ms: int) -> int:
    return _whole_number("lease_ms", lease_ms, 10, 60_000)


def _names(databases: Sequence[str]) -> list[str]:
    if isinstance(databases, str):
        raise TypeError("Name the databases in a list.")
    return list(dict.fromkeys(databases))


def _naming(actor: str | None) -> dict[str, str]:
    # A header would lose the spaces at its ends.
    if actor and (re.search(r"[\x00-\x1f\x7f-\x9f\ud800-\udfff]|^ | $", actor) or len(actor.encode()) > 256):
        raise ValueError("An actor has at most 256 bytes, no control characters, and no space at either end.")
    return {"Fencepost-Actor": actor} if actor else {}


def _origin_of(address: str, secure: bool) -> str:
    url = URL(address if "://" in address else f"{'https' if secure else 'http'}://{address}")
    if url.scheme not in ("http", "https") or not url.host or "@" in address or str(url.relative()) not in ("", "/"):
        raise ValueError("A node's address is host:port, or a URL with no path and no password.")
    if secure and url.scheme != "https":
        raise ValueError("With tls, a node's address cannot be an http:// URL.")
    return str(url.origin())


def _context_of(folder: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.hostname_checks_common_name = False
    # The CA may itself be signed by a root that must not be trusted.
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # pylint: disable=no-member
    context.load_verify_locations(cadata=(folder / "ca.pem").read_text(encoding="ascii", errors="ignore"))
    context.load_cert_chain(folder / "certificate.pem", folder / "key.pem")
    return context


def _path_of(key: str) -> str:
    """A proxy may drop a segment of dots, and would then ask about another entity, such as "lock"."""
    if not isinstance(key, str) or key in ("", ".", "..") or re.search(r"[\ud800-\udfff]", key):
        raise RefusedError("INVALID", 'A key is Unicode text, and is not empty, "." or "..".')
    return f"/v1/entities/{quote(key, safe='')}"
