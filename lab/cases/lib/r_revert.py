"""Reverts one machine to a snapshot that includes its memory, while the other holder of an update is down.

A frozen process stands for the snapshot. A second process, on a copy of its folder and behind the same address, stands for the machine as it ran on."""
import socket
from lib.r_disks import *

ALARM = "set back to an earlier state"


class Switch:
    """Passes the node's ports on to one host or another."""

    def __init__(self, host: str, ports: list[int]):
        self.host, self.links = host, []
        for port in ports:
            threading.Thread(target=self.relay, args=(socket.create_server(("127.0.0.1", port)), port), daemon=True).start()

    def relay(self, listener: socket.socket, port: int) -> None:
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection((self.host, port))
            except OSError:
                near.close()
                continue
            self.links.extend([near, far])
            for pair in (near, far), (far, near):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    def turn_to(self, host: str) -> None:
        self.host = host
        while self.links:
            cut(self.links.pop())


def pump(source: socket.socket, sink: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass
    cut(source), cut(sink)


def cut(link: socket.socket) -> None:
    try:
        link.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def deaden_connections_of(process: subprocess.Popen, filter_tool: str) -> None:
    """After a real revert, nothing ever arrives on the connections that the machine had opened."""
    listed = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True).stdout
    lines = [line.split() for line in listed.splitlines() if f"pid={process.pid}," in line]
    own = [(near.split(":")[-1], far.split(":")[-1]) for _, _, near, far, *_ in lines if "127.0.0.2" not in near]
    need(own, "it has no connections")
    pairs = ", ".join(f"{x} . {y}, {y} . {x}" for x, y in own)
    rules = "table inet t { chain i { type filter hook input priority 0; tcp sport . tcp dport { %s } drop; }; }\n" % pairs
    subprocess.run([filter_tool, "-f", "-"], input=rules, text=True, check=True)


def revert(leader: bool = False, deaden_with: str | None = None) -> None:
    control, processes = "control" in sys.argv, []  # In the control, the snapshot has only the disk.

    def run(name: str, config: dict) -> subprocess.Popen:
        with open(f"{cluster.dir}/{name}.json", "w") as file, open(f"{cluster.dir}/logs/{name}.log", "a") as log:
            json.dump(config, file), file.flush()
            processes.append(subprocess.Popen(["./fencepost", "node", "--config", file.name], stdout=log, stderr=log,
                                              env={**os.environ, "FENCEPOST_JAVA_OPTS": "-Xmx512m -Xms256m"}))
        return processes[-1]

    with Disks() as cluster:
        holder, reverted, laggard = cluster.roles()
        if leader:
            holder, reverted = reverted, holder
        cluster.stop(reverted)
        with open(f"{cluster.dir}/config/{reverted}.json") as file:
            config = {**json.load(file), "listen": "127.0.0.2"}
        switch = Switch(config["listen"], [int(config[key].split(":")[1]) for key in ("address", "replication_address")])
        try:
            snapshot = run("snapshot", config)
            cluster.all_up()
            eventually("the leader is the one meant", lambda: cluster.roles()[0] == (reverted if leader else holder), 60)
            cluster.save("patient/1", "no allergy", holder)

            snapshot.send_signal(signal.SIGSTOP)
            if deaden_with:
                deaden_connections_of(snapshot, deaden_with)
            shutil.copytree(config["data"], f"{cluster.dir}/later")
            switch.turn_to("127.0.0.3")
            later = run("later", {**config, "listen": switch.host, "data": f"{cluster.dir}/later"})
            time.sleep(3)
            cluster.all_up()
            cluster.signal(laggard, signal.SIGSTOP)  # out of reach for a moment
            time.sleep(4)
            token = cluster.save("patient/1", "allergic to penicillin", holder)

            cluster.kill(holder)
            later.kill(), later.wait()
            switch.turn_to(config["listen"])
            if control:
                snapshot.kill(), snapshot.wait()
                cluster.forget(reverted)
                snapshot = run("snapshot", config)
            snapshot.send_signal(signal.SIGCONT), cluster.signal(laggard, signal.SIGCONT)
            early = cluster.try_to_read("patient/1", laggard, 20)
            cluster.start(holder)
            late = cluster.read("patient/1")
            promise(all(not record or record["version"] >= token for record in (early, late)),
                    f"after {token} was acknowledged, reads gave version {early and early['version']}, and {late['version']} once its other holder was back")
            need(control or ALARM in cluster.log("snapshot"), "the reverted node did not notice")
            promise(not any(ALARM in cluster.log(name) for name in ("later", holder, laggard)), "a false alarm")
            print("the acknowledged update is there")
        finally:
            for process in processes:
                process.kill(), process.wait()
