"""A cluster, by default of one node, that an earlier commit founds, and that this version then takes over."""
from lib.blackbox import *


def earlier_jars(commit: str = "cffc0f2") -> str:
    built = subprocess.run(["lab/harness/earlier-build", commit], capture_output=True, text=True)
    need(built.returncode == 0, f"commit {commit} could not be built: {built.stderr.strip()[-160:]}")
    return built.stdout.strip()


class EarlierCluster(Cluster):
    commit = "cffc0f2"

    def __enter__(self):
        self.earlier("cluster", "up", "--dir", self.dir, "--databases", self.databases, "--port", PORT, *(self.options or ("--nodes", 1, "--shards", 1)))
        self.urls = {n["name"]: urlsplit(n["url"]).netloc for n in self.layout()["nodes"]}
        self.nodes = list(self.urls)
        return self

    def earlier(self, *args):
        with tempfile.TemporaryFile("w+") as out:
            code = subprocess.run(["java", "io.fencepost.cli.Main", *map(str, args)], stdout=out, stderr=out, env={**os.environ, "CLASSPATH": f"{earlier_jars(self.commit)}/*"}).returncode
            out.seek(0)
            need(code == 0, f"the earlier fencepost {args[0]} exited {code}: {out.read().strip()[-300:]}")

    def add_database(self, name, url, options):
        with open(f"{self.dir}/{name}.options.json", "w") as file:
            json.dump(options, file)
        self.earlier("database", "add", name, url, "--options", file.name, "--endpoints", ",".join(self.urls.values()))

    def upgrade(self):
        self.restart()

    def restart(self):
        self.kill(*self.nodes), self.start(*self.nodes)
        self.read("anybody")  # waits until the shard has a leader
