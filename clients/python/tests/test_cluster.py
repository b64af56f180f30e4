"""Three real nodes with mutual TLS, and two stand-in databases."""

import atexit
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress
from decimal import Decimal
from http.client import HTTPSConnection
from importlib.resources import files
from pathlib import Path
from textwrap import dedent
from typing import Any
from unittest.mock import patch

from fencepost import Change, Deliveries, Delivery, EntityRecord, Event, Fencepost, RefusedError, UnknownPartError

# These JVMs live too briefly for what makes a node fast to pay.
LIGHT = "-Xms96m -Xmx512m -XX:TieredStopAtLevel=1 -XX:-UseG1GC -XX:+UseSerialGC -XX:-UseTransparentHugePages"
DATABASES = "--databases=billing,pharmacy"
VISIT = {"billing": [{"op": "increment", "path": "/visits", "value": 1}]}


def cli(*arguments: str, java_options: str = LIGHT) -> str:
    command = [str(Path(__file__).parents[3] / "fencepost")]
    if class_path := os.environ.get("FENCEPOST_CLASS_PATH"):
        home = os.environ.get("JAVA_HOME")
        command = [f"{home}/bin/java" if home else "java", "-cp", class_path, "io.fencepost.cli.Main"]
    environment = {**os.environ, "_JAVA_OPTIONS": java_options}
    return subprocess.check_output([*command, *arguments], env=environment, text=True)


def visit(record: EntityRecord) -> dict[str, object]:
    return {"billing": {"visits": record.part("billing", {"visits": 0})["visits"] + 1}}


class Cluster:
    def __init__(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="fencepost-python-")) / "cluster"

    def start(self) -> None:
        if "FENCEPOST_CLASS_PATH" not in os.environ:
            # Builds first, if need be, and with Maven's usual memory.
            cli("--version", java_options="")
        cli("cluster", "up", "--dir", str(self.folder), "--port=0", "--shards=1", DATABASES, "--secure")

    def stop(self) -> None:
        with suppress(FileNotFoundError):
            for process in self.listed("nodes") + self.listed("databases"):
                self.kill(process)
        shutil.rmtree(self.folder.parent, ignore_errors=True)

    def listed(self, kind: str) -> Any:
        return json.loads((self.folder / "cluster.json").read_bytes())[kind]

    def kill(self, process: Any) -> bool:
        # The id of a process that has ended may be another's by now.
        with suppress(FileNotFoundError, ProcessLookupError):
            if bytes(self.folder) in Path(f"/proc/{process['pid']}/cmdline").read_bytes():
                os.kill(process["pid"], signal.SIGKILL)
                return True
        return False

    def leader(self) -> Any:
        nodes, operator = {node["name"]: node for node in self.listed("nodes")}, self.folder / "tls/operator"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(operator / "ca.pem")
        context.load_cert_chain(operator / "certificate.pem", operator / "key.pem")
        address = self.listed("nodes")[0]["url"].removeprefix("https://")
        with closing(HTTPSConnection(address, context=context)) as connection:
            while True:
                connection.request("GET", "/v1/status")
                for shard in json.load(connection.getresponse())["shards"]:
                    if shard["leader"]:
                        return nodes[shard["leader"]]


class RealCluster(unittest.TestCase):
    cluster: Cluster
    client: Fencepost

    @classmethod
    def setUpClass(cls) -> None:
        # A timeout of the whole run must stop the cluster too.
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        cls.cluster = Cluster()
        atexit.register(cls.cluster.stop)
        cls.addClassCleanup(cls.cluster.stop)
        cls.cluster.start()
        urls = [node["url"] for node in cls.cluster.listed("nodes")]
        cls.client = Fencepost(urls, tls=cls.cluster.folder / "tls/application", timeout_ms=180_000)
        cls.addClassCleanup(cls.client.close)

    def test_installed_package_is_marked_as_typed(self) -> None:
        self.assertTrue(files("fencepost").joinpath("py.typed").is_file())

    def program(self, code: str) -> str:
        """Runs it with a client that has its certificates from the environment, and gives what it printed."""
        urls = [node["url"] for node in self.cluster.listed("nodes")]
        start = f"import gc, os, threading, fencepost\nclient = fencepost.Fencepost({urls}, silence_ms=600_000)\n"
        environment = {**os.environ, "FENCEPOST_TLS": str(self.cluster.folder / "tls/application")}
        return subprocess.check_output([sys.executable, "-c", start + dedent(code)], env=environment, text=True)

    def test_a_child_that_drops_an_inherited_client_leaves_its_parents_alone(self) -> None:
        code = f"""
            client.patch("forked", {VISIT})
            if os.fork() == 0:
                del client
                gc.collect()
                os._exit(0)
            os.wait()
            print(client.patch("forked", {VISIT}, idempotency_key=False).parts)"""
        self.assertEqual(self.program(code), "{'billing': {'visits': 2}}\n")

    def test_a_part_that_was_not_asked_for_is_unknown(self) -> None:
        self.assertEqual(self.client.get("narrow", only=[]), EntityRecord(0, {}, only=()))
        self.client.update("narrow", lambda _: {"pharmacy": "aspirin"}, only=[])
        self.client.update("narrow", visit, only=["billing"])

        record = self.client.get("narrow", only=["billing"])
        self.assertEqual(record.known_parts, {"billing": {"visits": 1}})
        self.assertRaises(UnknownPartError, record.parts)
        self.assertRaises(UnknownPartError, self.client.update, "narrow", visit, only=["pharmacy"])
        self.assertEqual(self.client.patch("narrow", VISIT, only=["pharmacy"]).parts, {"pharmacy": "aspirin"})

    def test_a_hidden_part_is_unknown_and_fails_an_update_at_once(self) -> None:
        self.client.update("hidden", lambda _: {"pharmacy": "lithium"})
        cli("access", "set", "local-application", "--read=billing", "--write=billing", f"--dir={self.cluster.folder}")
        self.addCleanup(cli, "access", "clear", "local-application", f"--dir={self.cluster.folder}")

        self.client.update("hidden", visit)
        record = self.client.get("hidden")
        self.assertEqual((record.known_parts, record.hidden_parts), ({"billing": {"visits": 1}}, ("pharmacy",)))
        self.assertRaises(UnknownPartError, self.client.update, "hidden", lambda it: {"billing": it.part("pharmacy")})
        with self.assertRaisesRegex(RefusedError, "FORBIDDEN"):
            self.client.update("hidden", lambda _: {"pharmacy": None})

    def test_keys_stay_text_and_numbers_exact(self) -> None:
        for key in ("a/b", "a%2Fb", "a/b/lock", "a b", "a+b", "a?b#c;d", "Zoë 🏥"):
            self.assertEqual(self.client.get(key), EntityRecord(0, {}))
            self.client.update(key, lambda _: {"billing": [key, Decimal("12.50"), 2**70 + 1]})
            self.assertEqual(list(map(str, self.client.get(key).part("billing"))), [key, "12.50", str(2**70 + 1)])

    def test_patches_heed_their_key_and_version(self) -> None:
        first = self.client.patch("keyed", VISIT, idempotency_key="visit-1")
        self.assertEqual(self.client.patch("keyed", VISIT, idempotency_key="visit-1"), first)
        self.assertRaisesRegex(RefusedError, "PRECONDITION_FAILED", self.client.patch, "keyed", VISIT, if_version=0)
        self.assertEqual(self.client.patch("keyed", VISIT, if_version=first.version).parts, {"billing": {"visits": 2}})

    def test_events_are_delivered_and_not_kept(self) -> None:
        charges = [Event("billing", "charge", 1250)]
        self.client.patch("charged", {}, events=charges)
        result = self.client.update("charged", lambda _: Change(events=charges), lock_after_delivery=["billing"])
        deliveries = self.client.await_delivery("charged", result.version, ["billing"])
        self.assertEqual(deliveries, Deliveries(True, [Delivery("billing", "applied")]))
        self.assertEqual((result.changed, self.client.get("charged").parts()), (True, {}))

    def test_the_readme_books_one_charge_however_often_it_is_repeated(self) -> None:
        page = (Path(__file__).parents[1] / "README.md").read_text(encoding="utf-8")
        example = page.partition("```python\n")[2].partition("```")[0]
        for _ in range(2):
            with patch("fencepost.Fencepost", return_value=nullcontext(self.client)):
                exec(example, {})
            version = self.client.patch("patient/rosa", VISIT).version
        self.assertTrue(self.client.await_delivery("patient/rosa", version, ["billing"]).delivered)
        with patch.dict(os.environ, FENCEPOST_TLS=f"{self.cluster.folder}/tls/operator"):
            history = cli("store", "history", "--address", self.cluster.listed("databases")[0]["address"])
        rows = map(json.loads, history.splitlines())
        events = [event for row in rows if row["entity"] == "patient/rosa" for event in row.get("events", [])]
        self.assertEqual(events, [{"type": "charge", "value": {"cents": 1250}}])

    def test_writes_count_once_although_the_leader_is_killed(self) -> None:
        leader, under_way, killed = self.cluster.leader(), threading.Event(), threading.Event()
        versions: list[int] = []

        def write(writer: int) -> None:
            since_kill = 0
            while since_kill < 5:
                since_kill += killed.is_set()
                if writer % 3:
                    versions.append(self.client.update("busy", visit).version)
                else:
                    versions.append(self.client.patch("busy", VISIT).version)
                if len(versions) >= 20:
                    under_way.set()

        with ThreadPoolExecutor(6) as pool:
            writers = pool.map(write, range(6))
            try:
                self.assertTrue(under_way.wait(180) and self.cluster.kill(leader))
            finally:
                killed.set()
                list(writers)
        self.assertEqual(len(set(versions)), len(versions))
        self.assertEqual(self.client.get("busy"), EntityRecord(max(versions), {"billing": {"visits": len(versions)}}))
