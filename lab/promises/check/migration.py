"""The example's application and the migration guide's SQL, there and back. They are judged by the departments' own tables."""
import collections
import os
import signal
import subprocess
import time

from drill import Drill
from rig import HERE, Process, need, shell

EXAMPLE = f"{HERE}/../../../examples/src/main"
SOURCES = [f"{HERE}/Cabinets.java", *(f"{EXAMPLE}/java/io/fencepost/examples/{name}.java" for name in ("Dispensary", "Order"))]
PATIENTS, TABLETS = 1000, 300  # as in the example's table
BY_HAND = {"pharmacy": "update prescriptions set prescriber = 'Dr Hand' where patient_id = 8", "billing": "insert into charges values (null, 8, 'by hand', 'ASPIRIN', 1)"}


class Migration(Drill):
    def before_example(self):
        self.rig.config = {"password_folder": f"{self.rig.work}/passwords", "allowed_hosts": ["127.0.0.1"]}

    def server(self, database):
        return self.rig.postgres if database == "pharmacy" else self.rig.mariadb

    def script(self, name, step):
        with open(f"{EXAMPLE}/resources/{name}/{step}.sql") as file:
            self.sql(name, file.read())

    def by_hand(self, name):
        return shell(*self.server(name).client(name), input=BY_HAND[name], check=False)

    def move_in(self, name, *flags):
        server, password = self.server(name), f"{self.rig.config['password_folder']}/{name}"
        with open(password, "w") as file:
            file.write("example")
        server.sql(server.home, f"create database {name}")
        for step in "existing", "account", "guard":
            self.script(name, step)
        self.verdict("through Fencepost" in (done := self.by_hand(name)).stderr, "the guide's guard let an administrator write", "P55", detail=[name, done.stderr])
        words = name, server.url + name, "--options", f"{EXAMPLE}/resources/{name}/options.json", "--password-file", password, *flags
        self.verdict((done := self.rig.command("database", "check", *words)).returncode == 0, "the guide's account did not pass the check", "P55", detail=done.stdout + done.stderr)
        self.order("database", "add", *words)

    def move_back(self):
        """A leader dies while the databases are being removed."""
        commands = {name: self.begin("database", "remove", name, "--yes") for name in BY_HAND}
        self.stop_leader(signal.SIGKILL)
        for name, command in commands.items():
            if command.wait(90):
                self.order("database", "remove", name, "--yes")
            self.script(name, "way-back")

    def books(self, orders):
        told, charged = collections.defaultdict(list), collections.defaultdict(list)
        taken = collections.Counter()
        for order, patient, tablets, outcome in orders:
            if outcome == "dispensed":
                told[patient, order.split("/")[0]].append([order, tablets])
                taken[patient] += int(tablets)
        for patient, order, tablets in map(str.split, self.sql("billing", "select patient_id, order_ref, tablets from charges order by id").splitlines()):
            charged[patient, order.split("/")[0]].append([order, tablets])
        for each in told.keys() | charged.keys():
            self.verdict(told[each] == charged[each], "a cabinet's orders were not charged once each, and in order", "P55", detail=[each, told[each], charged[each]])
        rows = dict(line.split("|", 1) for line in self.sql("pharmacy", "select patient_id, tablets_left, prescriber from prescriptions").splitlines())
        for patient in map(str, range(1, PATIENTS + 1)):
            self.verdict(rows.get(patient) == f"{TABLETS - taken[patient]}|Dr Okafor", "a prescription is not what its orders left of it", "P55", detail=[patient, rows.get(patient), taken[patient]])
        wrong = [order for order in orders if order[3] != "dispensed" and (order[3] != "denied" or int(order[2]) <= TABLETS - taken[order[1]])]
        self.verdict(not wrong, "an order was denied although there were tablets, got two answers, or met an undocumented exception", "P55", detail=wrong)
        need("orders were both dispensed and denied", lambda: len(told) > 100 and any(order[3] == "denied" for order in orders), 0)

    def plan_example(self):
        """The example follows the migration guide there and back, while leaders, both servers and all nodes fail, and a shard splits."""
        rig, record = self.rig, f"{self.rig.record}/orders.txt"
        os.mkdir(rig.config["password_folder"])
        self.declare("importing", "pharmacy")
        rig.http.order(do="allow_unknown_parts")
        self.move_in("pharmacy", "--import")
        self.move_in("billing")
        cabinets = Process(rig, "cabinets", [*rig.setup["java"], "Cabinets", rig.endpoints(), self.random.getrandbits(32), record], stdin=subprocess.PIPE)
        cabinets.start()

        def outage(server, how):
            with self.outage(server, how):
                time.sleep(4)
        command = self.begin("import", "pharmacy", "--rate", 40)
        time.sleep(5)
        self.shuffled(lambda: self.stop_leader(signal.SIGKILL), lambda: outage(rig.postgres, "power loss"), lambda: outage(rig.mariadb, "kill"))
        command.kill()
        self.order("import", "pharmacy")
        self.withdraw("importing", "pharmacy")
        self.shuffled(self.split, lambda: self.depose(pause=True, cut=True), lambda: self.kill_all(power=True))
        self.verify("pharmacy")
        cabinets.child.stdin.close()
        need("the cabinets have their last answers", lambda: cabinets.child.poll() == 0)
        self.move_back()
        with open(record) as file:
            self.books([line.split() for line in file])
        for name in BY_HAND:
            self.verdict((done := self.by_hand(name)).returncode == 0, "the way back left a table closed", "P55", detail=[name, done.stderr])
