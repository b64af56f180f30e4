"""Three nodes, each in a network namespace of its own, with PostgreSQL, a stand-in store and a load whose answers are checked.
It all lives in private namespaces, and ends with the case. RATE sets the calls a second, and JARS another build's folder."""
import atexit, glob, http.client, json, os, re, signal, struct, subprocess, sys, threading, time
from typing import Any

from lib.blackbox import LIB, eventually, fencepost, need, promise

if os.getpid() != 1:
    os.environ.get("JARS") or fencepost("--version")
    os.execvp("setpriv", ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--mount", "--ipc", "--pid", "--kill-child", "--mount-proc", sys.executable, "-B", "-u", *sys.argv])
JARS = os.path.abspath(os.environ.get("JARS") or max(glob.glob(".build/[0-9a-f]*/"), key=os.path.getmtime)) + "/*"
POSTGRES = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1]
APPLICATIONS, BILLING, RECORDS = (f"10.88.0.{number}" for number in (100, 101, 102))
CONTROL, WORK = "--control" in sys.argv, "/run/work"


def sh(*command: Any, check: bool = True, **options: Any) -> str:
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    need(not (check and done.returncode), f"{command[0]} exited {done.returncode}: {done.stderr[-600:]}")
    return done.stdout.strip()


def java(heap: str, *options: str) -> list[str]:
    return ["java", f"-Xmx{heap}", "-XX:TieredStopAtLevel=1", "-XX:+PerfDisableSharedMem", f"-Djava.io.tmpdir={WORK}", *options, "-cp", f"{WORK}:{JARS}"]


def set_micros(path: str, seconds: float) -> None:
    with open(path, "r+b" if os.path.exists(path) else "wb") as file:
        file.write(struct.pack("q", int(seconds * 1e6)))


def sql(text: str) -> str:
    return sh(f"{POSTGRES}/psql", "-XAtq", "-h", BILLING, "-U", "postgres", input=text, check=False)


class Machine:
    def __init__(self, number: int, wired: bool) -> None:
        self.name, self.ip, self.port, self.home = f"node-{number}", f"10.88.0.{number}", f"v{number}", f"{WORK}/node-{number}"
        self.peers = "{%s}" % ",".join(f"10.88.0.{other}" for other in (1, 2, 3) if other != number)
        self.delay(0), self.slow_disk(0.001)
        sh("ip", "netns", "add", self.name)
        if wired:
            subprocess.Popen([f"{WORK}/slow_wire", self.port, "eth0", f"{self.home}.delay"], stdout=subprocess.PIPE).stdout.readline()
            sh("ip", "link", "set", "eth0", "netns", self.name)
        else:
            sh("ip", "link", "add", self.port, "type", "veth", "peer", "name", "eth0", "netns", self.name)
        sh("ip", "link", "set", self.port, "master", "br0", "up")
        self.inside("ip", "-batch", "-", input=f"link set lo up\naddr add {self.ip}/24 dev eth0\nlink set eth0 up\n")
        with open(f"{self.home}.json", "w") as file:
            json.dump({"name": self.name, "data": self.home, "address": f"{self.ip}:7400", "replication_address": f"{self.ip}:7401", "insecure": True,
                       "peers": [f"10.88.0.{other}:7400" for other in (1, 2, 3) if other != number]}, file)
        self.start()
        atexit.register(lambda: print(sh("sed", f"s/^/{self.name}: /", f"{self.home}.log"), file=sys.stderr))

    def inside(self, *command: str, **options: Any) -> None:
        sh("nsenter", f"--net=/run/netns/{self.name}", *command, **options)

    def start(self) -> None:
        command = [*java("768m", "-XX:+UseShenandoahGC"), "io.fencepost.cli.Main", "node", "--config", f"{self.home}.json"]
        with open(f"{self.home}.log", "a") as log:
            self.process = subprocess.Popen(["nsenter", f"--net=/run/netns/{self.name}", *command], stdout=log, stderr=log, start_new_session=True,
                                            env={**os.environ, "LD_PRELOAD": f"{WORK}/slow_sync.so", "SYNC_DELAY": f"{self.home}.sync", "FENCEPOST_NOTES": "off"})

    def power_off(self) -> None:
        """No reset reaches its peers."""
        self.drop(incoming="", outgoing="")
        self.process.send_signal(signal.SIGKILL), self.process.wait()

    def slow_disk(self, seconds: float) -> None:
        set_micros(f"{self.home}.sync", seconds)

    def delay(self, seconds: float) -> None:
        """Each way. Only the first machine of a site that is `wired` can."""
        set_micros(f"{self.home}.delay", seconds)

    def drop(self, incoming: str | None = None, outgoing: str | None = None) -> None:
        """Packets that match are lost on the way, so the sender is told nothing. No arguments heal."""
        rule = "" if incoming is None else f"iifname eth0 {incoming} drop"
        self.inside("nft", "-f", "-", input=f"flush ruleset\ntable ip cut {{\nchain i {{ type filter hook input priority 0;\n{rule}\n}}\n}}\n")
        rule, table = "" if outgoing is None else f"iifname {self.port} ether type ip {outgoing} drop", f"table bridge {self.port}"
        sh("nft", "-f", "-", input=f"{table} {{}}\ndelete {table}\n{table} {{\nchain o {{ type filter hook prerouting priority 0;\n{rule}\n}}\n}}\n")

    def get(self, path: str) -> tuple[int, bytes]:
        link = http.client.HTTPConnection(self.ip, 7400, timeout=6)
        try:
            link.request("GET", path)
            return (answer := link.getresponse()).status, answer.read()
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            link.close()


class Site:
    """`billing` is PostgreSQL, with a row for each update, and `records` is a stand-in store. Status comes from the third machine."""

    def __init__(self, rate: int = 1000, wired: bool = False) -> None:
        self.began = time.monotonic()
        sh("mount", "-t", "tmpfs", "-o", "size=8g", "run", "/run"), os.mkdir(WORK), os.chmod(WORK, 0o1777)
        addresses = "".join(f"addr add {ip}/24 dev br0\n" for ip in (APPLICATIONS, BILLING, RECORDS))
        sh("ip", "-batch", "-", input="link set lo up\nlink add br0 address 02:00:00:00:00:01 type bridge\nlink set br0 up\n" + addresses)
        sh("gcc", "-O2", "-shared", "-fPIC", "-o", f"{WORK}/slow_sync.so", f"{LIB}/slow_sync.c", "-ldl")
        sh("gcc", "-O2", "-o", f"{WORK}/slow_wire", f"{LIB}/slow_wire.c")
        self.machines = [Machine(number, wired and number == 1) for number in (1, 2, 3)]
        self.endpoints = ",".join(f"{machine.ip}:7400" for machine in self.machines)
        self.start_databases()
        sh("javac", "-J-XX:TieredStopAtLevel=1", "-proc:none", "-cp", JARS, "-d", WORK, f"{LIB}/CheckedLoad.java")
        eventually("the nodes start", lambda: all(machine.get("/healthz")[0] == 200 for machine in self.machines), 120)
        self.command("init", "--nodes", self.endpoints, "--databases", f"billing=jdbc:postgresql://{BILLING}/postgres,records={RECORDS}:7500", f"--options=billing={WORK}/billing.json")
        self.load = subprocess.Popen([*java("1g", "-XX:+UseSerialGC", "-Dfencepost.client.threads=2"), "CheckedLoad", self.endpoints], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True)
        self.load.stdout.readline()
        threading.Thread(target=self.watch, daemon=True).start()
        time.sleep(5), self.tell("rate", os.environ.get("RATE", rate)), time.sleep(5)
        eventually("every shard is led by its first replica", self.is_home, 120)
        eventually("the machine keeps up with the load", lambda: (self.status()["traffic"].get("save_wait") or {}).get("p99_ms", 1e9) < 250, 120)

    @staticmethod
    def start_databases() -> None:
        quiet: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "start_new_session": True}
        subprocess.Popen([*java("256m"), "io.fencepost.cli.Main", "store", "serve", "--data", f"{WORK}/store", "--address", f"{RECORDS}:7500", "--history=off", "--insecure"], **quiet)
        sh(f"{POSTGRES}/initdb", "-N", "-D", f"{WORK}/pg", "-A", "trust", "-E", "UTF8", "--locale=C", user="postgres", cwd="/")
        with open(f"{WORK}/pg/pg_hba.conf", "a") as file:
            file.write("host all all 10.88.0.0/24 trust\n")
        subprocess.Popen([f"{POSTGRES}/postgres", "-D", f"{WORK}/pg", "-h", BILLING, "-k", "", "-c", "dynamic_shared_memory_type=mmap"], user="postgres", cwd="/", **quiet)
        eventually("PostgreSQL starts", lambda: sql("create table charges (entity text, n bigint); select count(*) from charges") == "0", 60)
        with open(f"{WORK}/billing.json", "w") as file:
            json.dump({"user": "postgres", "statements": {"write": "insert into charges values (:entity, :value.n)", "unguarded": True}}, file)

    def command(self, *args: str) -> str:
        return sh(*java("256m"), "io.fencepost.cli.Main", *args, env={**os.environ, "FENCEPOST_ENDPOINTS": self.endpoints})

    def say(self, text: str) -> None:
        print(f"{time.monotonic() - self.began:6.1f} {text}")

    def tell(self, *words: Any) -> None:
        print(*words, file=self.load.stdin, flush=True)

    def phase(self, name: str, seconds: float = 0) -> None:
        self.say(f"== {name}"), self.tell("mark", name), time.sleep(seconds)

    def status(self) -> dict:
        return json.loads(eventually("a status", lambda: (answer := self.machines[2].get("/v1/status"))[0] == 200 and answer[1], 60))

    def terms(self) -> list[int]:
        """Each shard's, as the third machine has them."""
        return [replica["term"] for replica in self.status()["nodes"][2]["replicas"]]

    def is_home(self) -> bool:
        return all(shard["leader"] == shard["replicas"][0] for shard in self.status()["shards"])

    def watch(self) -> None:
        before: set[str] = set()
        while True:
            status = self.status()
            leaders = "leaders " + "".join((shard["leader"] or "-")[-1] for shard in status["shards"])
            lines = {leaders: leaders} | {re.sub(r"\b[\d,]+ ", "", line)[:70]: line[:200] for line in status["alarms"] + status["warnings"]}
            for key in lines.keys() - before:
                self.say("   " + lines[key])
            before = set(lines)
            time.sleep(0.5)

    def expect_relief(self, name: str, culprit: Machine, why: str, seconds: float = 20) -> None:
        """Call it as the fault begins. After five seconds the others must lead every shard, for as long as it lasts, and status must say why."""
        self.phase(name, 5)
        leaders, terms = {shard["leader"] for shard in self.status()["shards"]}, self.terms()
        promise(not leaders & {culprit.name, None}, f"{name}: after 5 s the leaders are {leaders}")
        self.phase(f"{name}, later", seconds)
        promise(self.terms() == terms, f"{name}: leaders went on changing, from terms {terms} to {self.terms()}")
        warnings = self.status()["warnings"]
        promise(any(line.startswith(culprit.name) and why in line for line in warnings), f"{name}: status does not name the culprit: {warnings}")

    def expect_return(self, seconds: float = 60) -> None:
        self.phase(f"well again at {time.monotonic() - self.began:.0f} s")
        deadline = time.monotonic() + seconds
        while not self.is_home():
            promise(time.monotonic() < deadline, f"{seconds} s after the fault, its node has not taken its shards back")
            time.sleep(0.5)

    def finish(self, longest_gap: float = 5) -> dict[str, dict]:
        """Stops the load, checks its answers, PostgreSQL's rows and that no shard was silent for longer, and returns each phase's figures."""
        self.load.stdin.close()
        *phases, answers = map(json.loads, self.load.stdout)
        print(*phases, sep="\n")
        promise(not answers["wrong"], answers["wrong"])
        eventually("the queues drain", lambda: (status := self.status())["complete"] and not any(each["pending"] for each in status["databases"]), 90)
        rows = sql("select count(*), count(distinct (entity, n)) from charges")
        promise(rows == "{saved}|{saved}".format(**answers), f"{answers['saved']} updates were saved, and the rows and distinct rows are {rows}")
        for phase in phases[1:]:
            promise(phase["longest_gap"] <= longest_gap, f"{phase['phase']}: a shard saved nothing for {phase['longest_gap']} s")
        return {phase["phase"]: phase for phase in phases}
