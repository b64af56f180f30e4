"""Bad clients, and secrets."""
import contextlib
import glob
import json
import os
import resource
import signal
import socket
import struct
import threading
import time

import model
from drill import Drill, increment, path
from plans import DELIVER
from rig import clock, need, shell, wait_for
from ward import Ward

MEGABYTE = 1 << 20
PASSWORD, DECOY, OUTSIDE, IN_URL, VALUE = (f"canary{name}Zq7" for name in ("password", "decoy", "outside", "url", "value"))


def varint(number):
    return bytes([number & 127 | 128]) + varint(number >> 7) if number > 127 else bytes([number])


def message(*fields):
    return b"".join(varint(number << 3) + varint(value) if isinstance(value, int) else varint(number << 3 | 2) + varint(len(value)) + value for number, value in fields)


def frames(requests):
    """The hello, and then each (entity, operation, its fields)."""
    frame = lambda kind, body: struct.pack("!BI", kind, len(body)) + body
    return frame(254, message((1, 1))) + b"".join(frame(0, message((1, at + 1), (2, key.encode()), (operation, message(*fields)))) for at, (key, operation, fields) in enumerate(requests))


def grpc_calls(count, data=b""):
    """Each gets `data`, and is never ended."""
    frame = lambda kind, flags, stream, body: struct.pack("!I", len(body))[1:] + struct.pack("!BBI", kind, flags, stream) + body
    pairs = {":method": "POST", ":scheme": "http", ":path": "/fencepost.v1.Coordinator/Call", ":authority": "127.0.0.1", "content-type": "application/grpc", "te": "trailers"}
    head = b"".join(bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in pairs.items())
    return b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0, b"") + frame(4, 1, 0, b"") + b"".join(
        frame(1, 4, stream, head) + b"".join(frame(0, 0, stream, data[at:at + 16384]) for at in range(0, len(data), 16384)) for stream in range(1, 2 * count, 2))


def request(method, target, body=b"", length=None):
    return f"{method} {target} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: {length or len(body)}\r\n\r\n".encode() + body


def pour(port, payloads, seconds=7, step=MEGABYTE):
    """Sends each payload on a connection of its own, as far as the node takes it, and reads nothing. Returns the bytes that it took."""
    until, links, sent = clock() + seconds, {}, 0
    for payload in payloads:
        with contextlib.suppress(OSError):
            if clock() < until:
                (link := socket.create_connection(("127.0.0.1", port), 1)).setblocking(False)
                links[link] = memoryview(payload)
    while clock() < until:
        for link, rest in links.items():
            with contextlib.suppress(OSError):
                if rest:
                    links[link] = rest[(taken := link.send(rest[:step])):]
                    sent += taken
        time.sleep(0.01)
    for link in links:
        link.close()
    return sent


class Thief:
    """Poses as a PostgreSQL server, and asks for the password in the clear."""

    def __init__(self, host, port):
        self.url, self.calls, self.heard = f"jdbc:postgresql://{host}:{port}/loot?ssl=false&sslmode=disable&gssEncMode=disable", 0, b""
        threading.Thread(target=self.listen, args=[socket.create_server((host, port))], daemon=True).start()

    def listen(self, server):
        while link := server.accept()[0]:
            self.calls += 1
            with link, contextlib.suppress(OSError):
                link.settimeout(2)
                while len(link.recv(4096)) == 8:  # it asks for encryption
                    link.sendall(b"N")
                link.sendall(b"R" + struct.pack("!II", 8, 3))
                self.heard += link.recv(4096)


class Doors(Drill):
    def logs(self):
        return glob.glob(f"{self.rig.record}/logs/node-*.log")

    def holding(self, text, *places):
        return shell("grep", "-rlF", text, *places, check=False).stdout.split()

    # Floods

    def abuse(self, name, key, payloads, offset=0, **terms):
        """Fairness is not promised, so others may be refused meanwhile. They must be answered rightly, and be served afterwards."""
        shard = next(each for each in need("a status", self.shards).values() if each["range"]["from"] <= model.key_hash(key) < each["range"]["until"])
        victim, processes = self.rig.nodes[shard["leader"]], [node.child for node in self.everyone()]
        complaints = lambda: shell("grep", "-hcE", "OutOf(Direct)?MemoryError", *self.logs(), check=False).stdout
        before = complaints()
        with self.fault(name, [victim], "P62"):
            self.rig.say(f"it took {pour(victim.port + offset, payloads, **terms):,} bytes")
            self.settle("P62")
        self.verdict(all(process.poll() is None for process in processes) and complaints() == before, f"a node stopped, or ran out of memory: {name}", "P62", "P80")

    def malformed(self):
        key, patch = "malformed", lambda *steps: json.dumps({"parts": {model.BULK: steps}})
        version = self.save(key, increment(model.BULK))
        bodies = ["", "{", "null", "[" * 100_000, b"\xff\xfe", '{"parts":{},"parts":{}}', '{"parts":{"bulk":[{"op":"add","path":"/n","value":1}]}} 1', patch({"op": "shred", "path": ""}),
                  patch({"op": "add", "path": "n", "value": 1}), patch({"op": "increment", "path": "/n", "value": "1"}), patch({"op": "add", "path": "/n", "value": "x" * 2 * MEGABYTE}),
                  patch(*[{"op": "copy", "from": "", "path": f"/{number}"} for number in range(60)]), '{"token":-1,"parts":{}}', '{"lease_ms":1e99}']
        for body in bodies:
            for method, verb in ("PATCH", ""), ("POST", "/commit"):
                status, answer = self.rig.ask(self.random.choice(self.everyone()).name, path(key, verb), method, body)
                self.verdict(400 <= status < 500 and answer.get("outcome") == "refused", "malformed input was not refused", "P62", detail=[verb, body[:80], status, answer])
        self.verdict(self.read(key)[0] == version, "malformed input was saved", "P62")

    def plan_floods(self):
        """Clients flood a leader, read no answers, finish no requests, abandon locks and send rubbish, by all three protocols."""
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self.save("large", increment(model.BULK, pad="x" * 1_000_000))
        rubbish = [start + self.random.randbytes(self.random.choice([9, 500, 70_000])) for start in [b"", b"GET /", frames([]), grpc_calls(1), b"\0\0\0"] * 40]
        begun = struct.pack("!BI", 0, 9 * MEGABYTE) + bytes(8 * MEGABYTE)
        abuses = [
            ("HTTP bodies that never end", [request("PATCH", path("large"), b" " * 8 * MEGABYTE, 9 * MEGABYTE)] * 200, {}),
            ("HTTP answers that nobody reads", [request("GET", path("large")) * 3000] * 10 + [request("GET", "/healthz") * 400_000] * 4, {}),
            ("frames that never end", [frames([]) + begun] * 200, {}),
            ("reads of a large record that nobody reads", [frames([("large", 8, [])] * 2000)] * 20, {}),
            ("grants of a large record that nobody reads", [frames([("large", 3, [(1, 10), (2, 5000)])] * 200)] * 50, {}),
            ("gRPC calls with no message", [grpc_calls(2000)] * 100, {}),
            ("gRPC messages that never end", [grpc_calls(1, begun)] * 200, {"step": 60_000, "seconds": 10}),
            ("abandoned locks", [frames((f"left/{link}/{number}", 3, [(1, 10_000)]) for number in range(5000)) for link in range(20)], {}),
            ("rubbish on the clients' port", rubbish, {"seconds": 3}),
            ("rubbish on the replication port", rubbish, {"seconds": 3, "offset": 1})]
        self.malformed()
        self.shuffled(*(lambda abuse=abuse: self.abuse(abuse[0], "large", abuse[1], **abuse[2]) for abuse in abuses))

    # Secrets

    def before_secrets(self):
        self.folder = f"{self.rig.work}/passwords"
        self.rig.config = {"password_folder": self.folder, "allowed_hosts": ["127.0.0.1"]}
        os.environ["NOT_FOR_FENCEPOST"] = OUTSIDE

    def secret(self, file, text):
        with open(file, "w") as out:
            out.write(text)
        return file

    def thefts(self):
        near, far = Thief("127.0.0.1", 7700), Thief("127.0.0.2", 7701)
        decoy, outside = self.secret(f"{self.folder}/decoy", DECOY), self.secret(f"{self.folder}-not", OUTSIDE)
        self.rig.command("database", "check", "loot", near.url, "--user", "u", "--password-file", decoy)
        need("the thief hears a password that the node may send", lambda: DECOY.encode() in near.heard, 10)
        both = near.url.replace("127.0.0.1:7700", "127.0.0.1:7700,127.0.0.2:7701")
        for url, *source in [(near.url, "--password-file", outside), (near.url, "--password-file", f"{self.folder}/../passwords-not"), (near.url, "--password-env", "NOT_FOR_FENCEPOST"),
                             (far.url, "--password-file", decoy), (both, "--password-file", decoy), (near.url + "&PGHOST=127.0.0.2&PGPORT=7701", "--password-file", decoy)]:
            self.rig.command("database", "check", "loot", url, "--user", "u", *source)
            self.verdict(OUTSIDE.encode() not in near.heard and not far.calls, "a node read a secret, or called a host, that its file does not allow", "P79", detail=[url, source])
        self.refused("a node at a host that is not allowed", "P79", "nodes", "add", "127.0.0.2:7701")
        for url in f"jdbc:postgresql://127.0.0.1:7600/x?password={IN_URL}", f"jdbc:mariadb://u:{IN_URL}@127.0.0.1:7601/x", f"jdbc:postgresql://u:{IN_URL}/9@127.0.0.1:7600/x":
            if not self.verdict(self.rig.command("database", "add", "leaky", url, "--force").returncode, "a URL with a password was accepted", "P63", detail=url):
                time.sleep(2)
                self.order("database", "remove", "leaky", "--yes", "--discard-backlog")

    def unsound_tables(self):
        table = "create table patients(entity varchar(200) primary key, wid text, n bigint, pad text, doc json)"
        for name, text, options in [
                ("pg_sound_columns", table, {}), ("pg_unlogged_columns", table.replace("table", "unlogged table"), {}), ("my_isam_columns", table + " engine=MyISAM", {}),
                ("pg_keyless_columns", table.replace(" primary key", ""), {}), ("my_narrow_columns", table.replace(" pad text,", ""), {}),
                ("pg_typed_columns", table.replace("pad text", "pad tsquery"), {}), ("pg_closed_columns", table + "; create role guest login; grant create on schema public to guest", {"user": "guest"})]:
            self.server(name).sql(self.server(name).home, f"create database {name}")
            self.sql(name, text)
            done = self.rig.command("database", "check", *self.describe(name, **options))
            sound = "sound" in name
            self.verdict((done.returncode, "PROBLEM" in done.stdout + done.stderr) == (1 - sound, not sound) and self.sql(name, "select count(*) from patients") == "0",
                         "database check misjudged a table, or wrote to it", "P54", *["P72"] * ("typed" in name), detail=[name, done.stdout, done.stderr])

    def loose_files(self) -> None:
        *words, file = self.describe("pg_sound_columns")
        with open(file) as sound:
            text = sound.read()
        for loose in '{"user": "fp"}, ' + text[1:], text[:-1] + ', "user": "fp"}', text.replace('"user"', "user"), text + " // a remark":
            done = self.rig.command("database", "check", *words, self.secret(file, loose))
            self.verdict(done.returncode and "line 1" in done.stderr, "an options file that is not strict JSON was not refused with the place", "P100", detail=[loose, done.stdout, done.stderr])

    def other_origins(self):
        key = "browsed"
        version = self.save(key, increment(model.BULK, pad=VALUE))
        for headers in {"Origin": "http://evil.example"}, {"Origin": "null"}, {"Host": "evil.example:7400", "Origin": "http://evil.example:7400"}:
            for node in self.rig.nodes:
                for method, target, body in ("PATCH", path(key), increment(model.BULK)), ("POST", path(key, "/lock"), "{}"), ("POST", "/v1/databases/stock/retry", ""):
                    status = self.rig.ask(node, target, method, body, headers={**headers, "Content-Type": "text/plain"})[0]
                    self.verdict(status == 403, "a page of another origin was not refused", "P82", detail=[headers, target, status])
        self.verdict(self.read(key)[0] == version, "a page of another origin wrote", "P82")

    def plan_secrets(self):
        """Passwords are wrong, and values are rejected, amid kills. Nodes are asked to send secrets, unsound tables are checked, and web pages write."""
        rig, names, watching = self.rig, ["my_ward_columns", "pg_ward_columns"], [True]
        pages = ["/v1/status", "/metrics", "/", "/readyz", "/v1/versions?entity=rejected", "/v1/versions?entity=browsed"]

        def watch():
            while watching:
                for node, page in [(node, page) for node in rig.nodes for page in pages]:
                    text = rig.page(node, page)
                    if text:
                        self.verdict("canary" not in text, f"a password or a value is in {page}", "P63", *["P82"] * (page != "/metrics"), detail=text[max(0, text.find("canary") - 200):])
                time.sleep(1)
        threading.Thread(target=watch, daemon=True).start()
        os.mkdir(self.folder)
        ward = Ward(self, names, 240, "P54")
        rig.mariadb.create(names[0])
        rig.mariadb.sql("mysql", f"create user keeper@'%' identified by '{PASSWORD}'; grant all on *.* to keeper@'%'")
        self.order("database", "add", *self.describe(names[0], user="keeper", password_file=self.secret(f"{self.folder}/keeper", PASSWORD)))
        self.add(names[1])
        ward.start()
        self.other_origins()
        self.declare("parking", *names)
        for name in names:  # No commit can know of this, and the server's complaint quotes the value.
            self.sql(name, "alter table patients add check (case when entity = 'rejected' then cast(pad as integer) > 0 else true end)")
        rejected = self.save("rejected", increment(*names, pad=VALUE))
        for name in names:
            rig.undeliverable[name] = 1
            need("the value is rejected", lambda: self.parked(name), 30)
        for body in '{"parts":{"bulk":[{"op":"test","path":"/pad","value":"%s!"}]}}' % VALUE, '{"parts":{"bulk":[{"op":"increment","path":"/pad","value":1}]}}', '{"parts":' + VALUE:
            rig.ask("node-1", path("browsed"), "PATCH", body)
        with self.fault("a password is wrong", [rig.mariadb]):
            refusals = lambda: int(rig.mariadb.sql("mysql", "show global status like 'Access_denied_errors'").split()[1])
            before, since = refusals(), clock()
            rig.mariadb.sql("mysql", "alter user keeper@'%' identified by 'another'; kill user keeper")
            self.stop_leader(signal.SIGKILL)
            tries, allowed = refusals() - before, 4 * (1 + (clock() - since) // 30)  # three nodes, of which one has started anew
            self.verdict(0 < tries <= allowed, "a refused password was tried again within 30 s", "P99", detail=[tries, allowed])
            self.refused("the check of a database whose password is wrong", "P54", "database", "check", names[0], saying="PROBLEM")
            rig.mariadb.sql("mysql", f"alter user keeper@'%' identified by '{PASSWORD}'")
            self.secret(f"{self.folder}/keeper", PASSWORD)
            self.save("mended", increment(names[0]))
            self.verdict(wait_for(lambda: "mended" in rig.mariadb.table(names[0]), DELIVER), "saving a password's file did not end the wait", "P99", detail=self.state(names[0]))
        for name in names:
            self.verdict((done := rig.command("database", "check", name)).returncode == 0, "database check found a problem in a sound database", "P54", detail=done.stdout)
        self.unsound_tables()
        self.loose_files()
        self.thefts()
        for name in names:
            self.verdict([row["entity"] for row in self.parked(name)] == ["rejected"], "other chains were parked than the one that was rejected", "P47", detail=name)
            self.order("database", "give-up", name, "rejected", "--token", rejected, "--reason", "a check", "--yes")
            self.withdraw("parking", name)
            rig.undeliverable[name] = 0
        watching.clear()
        self.verdict(not (found := self.holding("canary", *self.logs())), "a password or a value is in a node's log", "P63", detail=found)
        for password in PASSWORD, DECOY, OUTSIDE, IN_URL:
            self.verdict(not (found := self.holding(password, *(node.data for node in self.everyone()))), "a password is in a node's folder", "P63", detail=[password, found])
