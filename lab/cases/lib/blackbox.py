"""Drives Fencepost from outside, through its command and its HTTP API only. Shares no code with the rest of the project."""
import glob, http.client, json, os, random, re, shutil, signal, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote, urlsplit

LIB = os.path.dirname(os.path.abspath(__file__))
PORT = int(os.environ.get("CASE_PORT", 19000))  # a case uses this port and the 999 above it
sys.setrecursionlimit(10_000)
signal.signal(signal.SIGTERM, lambda *_: need(False, "ended from outside"))
sys.excepthook = lambda *error: (sys.__excepthook__(*error), print("COULD NOT TELL: the case itself failed", flush=True), os._exit(2))


def need(condition, message):
    """For setting a case up. Exit code 2 says that the case could not tell."""
    if not condition:
        print(f"COULD NOT TELL: {message}")
        sys.exit(2)


def promise(holds, breach):
    """For what the case is about. Exit code 1 says that the bug is there."""
    if not holds:
        print(f"BUG: {breach}")
        sys.exit(1)


def fencepost(*args, check=True, timeout=900):
    need(os.path.exists("./fencepost"), "no ./fencepost in the checkout")
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as err:  # files: servers outlive the command
        code = subprocess.run(["./fencepost", *map(str, args)], stdout=out, stderr=err, timeout=timeout).returncode
        out.seek(0), err.seek(0)
        need(code == 0 or not check, f"fencepost {args[0]} exited {code}: {err.read().strip()[-160:]!r}")
        return code, out.read()


def eventually(what, probe, seconds=30):
    deadline = time.time() + seconds
    while not (result := probe()):
        need(time.time() < deadline, f"not within {seconds} s: {what}")
        time.sleep(0.2)
    return result


def forget_notes(*data_folders: str) -> None:
    for link in glob.glob(f"{os.environ.get('FENCEPOST_NOTES') or '/dev/shm'}/fencepost-{os.getuid()}/*/data"):
        if os.readlink(link) in map(os.path.abspath, data_folders):
            shutil.rmtree(os.path.dirname(link))


class Cluster:
    def __init__(self, databases="records,pharmacy,billing", *options):
        self.databases, self.options, self.dir = databases, options, tempfile.mkdtemp(prefix="case-")

    def __enter__(self):
        fencepost("cluster", "up", "--dir", self.dir, "--databases", self.databases, "--port", PORT, *self.options)
        self.nodes = [n["name"] for n in self.layout()["nodes"]]
        self.urls = {n["name"]: urlsplit(n["url"]).netloc for n in self.layout()["nodes"]}
        return self

    def __exit__(self, *_):
        for process in self.layout()["nodes"] + self.layout()["databases"]:
            if process.get("pid"):
                self.signal(process["name"], signal.SIGCONT)
        fencepost("cluster", "down", "--dir", self.dir, check=False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def layout(self):
        with open(f"{self.dir}/cluster.json") as file:
            return json.load(file)

    def find(self, name):
        layout = self.layout()
        return next(p for p in layout["nodes"] + layout["databases"] if p["name"] == name)

    def signal(self, name, number):
        try:
            os.kill(self.find(name)["pid"], number)
        except ProcessLookupError:
            pass

    def kill(self, *names):
        for name in names:
            self.signal(name, signal.SIGKILL)
        time.sleep(0.5)

    def data(self, name: str) -> str:
        return self.find(name)["data"]

    def forget(self, *names: str) -> None:
        """Deletes the notes of stopped nodes, as a reboot or a power cut does."""
        forget_notes(*map(self.data, names))

    def reboot(self, *names: str) -> None:
        """It leaves them stopped."""
        self.kill(*names)
        self.forget(*names)

    def start(self, *names):
        for name in names:
            fencepost("cluster", "start", "--dir", self.dir, name)

    def command(self, *args, **options):
        os.environ["FENCEPOST_ENDPOINTS"] = ",".join(self.urls.values())
        return fencepost(*args, **options)

    def add_database(self, name, url, options):
        with open(f"{self.dir}/{name}.options.json", "w") as file:
            json.dump(options, file)
        self.command("database", "add", name, url, "--options", file.name)

    def increment(self, database, keys, node=None):
        """One patch for each key, 32 at a time; how many were acknowledged."""
        body = {"parts": {database: [{"op": "increment", "path": "/n", "value": 1}]}}
        with ThreadPoolExecutor(32) as pool:
            return sum(pool.map(lambda key: self.entity("PATCH", key, "", body, node=node)[0] == 200, keys))

    def call(self, method, path, body=None, node=None, headers=None, timeout=5):
        """Returns (status, body); status 0 means no answer."""
        link = http.client.HTTPConnection(self.urls[node or random.choice(self.nodes)], timeout=timeout)
        try:
            data = body if body is None or isinstance(body, bytes) else json.dumps(body)
            link.request(method, path, data, {"Content-Type": "application/json", **(headers or {})})
            answer = link.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if "json" in answer.getheader("Content-Type", "") else {"text": text.decode()}
        except (OSError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def entity(self, method, key, verb="", body=None, **options):
        return self.call(method, f"/v1/entities/{quote(key, safe='')}{verb}", body, **options)

    def put(self, key, parts, node=None):
        """One lock and commit; the token if it was acknowledged."""
        status, grant = self.entity("POST", key, "/lock", {"wait_ms": 3000}, node=node)
        if status == 200 and self.entity("POST", key, "/commit", {"token": grant["token"], "parts": parts}, node=node)[0] == 200:
            return grant["token"]

    def read(self, key):
        return eventually(f"a read of {key}", lambda: (r := self.entity("GET", key))[0] in (200, 404) and r)[1]

    def history(self, database):
        return [json.loads(line) for line in fencepost("store", "history", "--address", self.find(database)["address"])[1].splitlines()]

    def lag(self, database):
        status, body = self.call("GET", "/v1/status")
        return next(d for d in body["databases"] if d["name"] == database) if status == 200 else {}


class Counters:
    """Read-modify-write load and reads on a few entities, checked against the promises afterwards."""

    def __init__(self, cluster, targets=("records", "pharmacy"), writers=12, keys=4):
        self.cluster, self.targets, self.keys = cluster, targets, [f"patient/{i}" for i in range(keys)]
        self.running, self.commits, self.faults = True, {}, []
        self.acked = dict.fromkeys(self.keys, 0)
        self.guard = threading.Lock()
        self.threads = [threading.Thread(target=self.loop, args=(step,), daemon=True) for step in [self.write] * writers + [self.read] * 3]
        for thread in self.threads:
            thread.start()

    def loop(self, step):
        while self.running:
            try:
                step(random.choice(self.keys))
            except Exception as error:
                self.faults.append(f"malformed answer: {error!r}")
                return

    def read(self, key):
        floor = self.acked[key]
        status, body = self.cluster.entity("GET", key)
        if status in (200, 404) and body.get("version", 0) < floor:
            self.faults.append(f"stale read of {key}: {body.get('version')} after {floor} was acknowledged")
        time.sleep(0.005)

    def write(self, key):
        floor = self.acked[key]
        status, grant = self.cluster.entity("POST", key, "/lock", {"lease_ms": 1000, "wait_ms": 3000})
        if status != 200:
            return time.sleep(0.05)
        token, count = grant["token"], grant["parts"].get(self.targets[0], {"count": 0})["count"] + 1
        if grant["version"] < floor or token <= grant["version"] or (key, token) in self.commits:
            self.faults.append(f"stale or repeated grant on {key}: {grant}")
        self.commits[key, token] = "unknown"
        status, body = self.cluster.entity("POST", key, "/commit", {"token": token, "parts": {t: {"count": count} for t in self.targets}})
        self.commits[key, token] = "saved" if status == 200 else body.get("outcome", "unknown")
        if status == 200:
            with self.guard:
                self.acked[key] = max(self.acked[key], token)

    def saved(self):
        return list(self.commits.values()).count("saved")

    def verify(self):
        self.running = False
        for thread in self.threads:
            thread.join()
        promise(not self.faults, self.faults and self.faults[0])
        need(self.saved() >= 100, f"only {self.saved()} updates were saved")
        time.sleep(2)
        final = {key: self.cluster.read(key) for key in self.keys}
        for target in self.targets:
            def caught_up():
                rows = self.cluster.history(target)
                return {(k, r["version"]) for k, r in final.items()} <= {(r["entity"], r["token"]) for r in rows} and rows
            rows = eventually(f"{target} holds the last updates", caught_up, 60)
            for key in self.keys:
                mine = [r for r in rows if r["entity"] == key]
                tokens = [r["token"] for r in mine]
                promise(tokens == sorted(set(tokens)), f"{target}: {key} out of order or applied twice")
                promise([r["value"]["count"] for r in mine] == list(range(1, len(mine) + 1)), f"{target}: {key} lost an update")
                promise(tokens[-1] == final[key]["version"], f"{target}: {key} is ahead of the coordinator")
            applied = {(r["entity"], r["token"]) for r in rows}
            for commit, outcome in self.commits.items():
                promise(outcome == "unknown" or (outcome == "saved") == (commit in applied), f"{target}: {commit} was {outcome}")
        return f"{self.saved()} updates saved, each applied once and in order"


def judge(*rows):
    """Each row is (name, figure, '<=' or '>=', limit). Prints them all on one line, misses first."""
    rows = sorted((figure <= limit if sign == "<=" else figure >= limit, f"{name} {figure:.4g} ({sign} {limit:.4g})") for name, figure, sign, limit in rows)
    print("; ".join(("" if held else "MISS ") + text for held, text in rows))
    sys.exit(0 if all(held for held, _ in rows) else 1)
