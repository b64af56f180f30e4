"""What there is to do in a run of the tests, and how long each piece took last time."""

import fnmatch
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RESULTS = ROOT / "target/tests"
COSTS = ROOT / ".ci/costs.txt"
MAVEN = "mvn -B --no-transfer-progress"

# Tests run these releases. They are built beforehand, since a test has no network.
EARLIER_BUILDS = ("cffc0f2", "37e73a2e", "c5c8a0c9", "78a614a5")

# The quick tests start no cluster, database server or browser.
QUICK_MODULES = ("lab/harness", "node", "raft", "core", "clients/java")
NOT_QUICK = ("io.fencepost.harness.fault.", "io.fencepost.harness.cluster.")

# Short classes share a job, because starting Maven, a JVM and database servers takes seconds.
BATCH_SECONDS = 45


@dataclass(frozen=True)
class Cost:
    seconds: float
    cores: int = 2


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    cost: Cost
    # One that needs no network gets namespaces of its own.
    needs_network: bool = True

    @property
    def folder(self) -> Path:
        return RESULTS / self.name


def read_costs() -> dict[str, Cost]:
    rows = (line.split() for line in COSTS.read_text().splitlines() if not line.startswith("#"))
    return {name: Cost(float(seconds), int(cores)) for seconds, cores, name in rows}


def write_costs(seconds: dict[str, float]) -> None:
    header = [line for line in COSTS.read_text().splitlines() if line.startswith("#")]
    rows = [f"{seconds[name]:.0f} {cost_of(name).cores} {name}" for name in sorted(seconds)]
    (RESULTS / COSTS.name).write_text("\n".join(header + rows) + "\n")


KNOWN_COSTS = read_costs()


def cost_of(name: str) -> Cost:
    return KNOWN_COSTS.get(name, Cost(BATCH_SECONDS / 2))


def step(name: str, command: str) -> Job:
    return Job(name, command, cost_of(name))


def in_a_copy(command: str) -> str:
    """For a build that would otherwise replace the classes under the running tests."""
    copy = "mkdir $TMPDIR/copy && tar -c --exclude={target,node_modules,.build,.git} . | tar -x -C $TMPDIR/copy"
    return f"{copy} && cd $TMPDIR/copy && {command}"


def preparations(quick: bool) -> list[Job]:
    """No test begins before these have ended. The build runs one test, so that Maven fetches its runner of tests."""
    build = step("build", f"{MAVEN} -T1C package -Dtest=ElectionTest")
    earlier = [step(f"build-{commit}", f"lab/harness/earlier-build {commit} || [[ $? == 3 ]]") for commit in EARLIER_BUILDS]
    return [build] if quick else [build, *earlier, step("build-next", "lab/harness/next-build")]


def checks(quick: bool) -> list[Job]:
    """These do not use the build."""
    static = [step("lint", ".ci/lint"), step("static-checks", in_a_copy(f"{MAVEN} -T2 -Pchecks verify -DskipTests"))]
    checker = " ".join(f"lab.checker.test_{name}" for name in ("checker", "growth", "databases", "trials"))
    slow = [
        step("models", "lab/models/check"),
        step("checker", f"python3 -B -m unittest {checker}"),
        step("release", in_a_copy('release/check "$(./fencepost package)"')),
    ]
    return static if quick else static + slow


def clients() -> list[Job]:
    built = "FENCEPOST_CLASS_PATH=$PWD/cli/target/lib/*:$PWD/cli/target/classes"
    return [step(language, f"{built} clients/{language}/check") for language in ("python", "typescript")]


def modules() -> list[str]:
    return re.findall(r"<module>(.*)</module>", (ROOT / "pom.xml").read_text())


def classes_in(module: str) -> list[str]:
    """Every outer class that was built, since only JUnit can tell which have tests."""
    folder = ROOT / module / "target/test-classes"
    paths = (path.relative_to(folder).with_suffix("") for path in folder.rglob("*.class"))
    return sorted(".".join(path.parts) for path in paths if "$" not in path.name)


def cost_of_class(name: str) -> Cost:
    return cost_of(name) if name.endswith("Test") else Cost(0)


def test_job(module: str, classes: list[str], suffix: str = "") -> Job:
    name = classes[0].removeprefix("io.fencepost.") + (f"+{len(classes) - 1}" if classes[1:] else "") + suffix
    includes = ",".join(it.replace(".", "/") + ".java" for it in classes)
    # The phase `compile` is skipped, but without it Maven would not find the other modules' classes.
    command = (
        f"MAVEN_OPTS='-XX:TieredStopAtLevel=1 -XX:+UseSerialGC' {MAVEN} --offline -pl {module} -am compile surefire:test"
        " -Dmaven.main.skip -Dmaven.resources.skip -Dprotobuf.skip"
        f" -Dsurefire.includes={includes} -DtempDir=surefire-{name} -Dtest.reports=$RESULTS"
    )
    costs = [cost_of_class(it) for it in classes]
    return Job(name, command, Cost(sum(it.seconds for it in costs), max(it.cores for it in costs)), needs_network=False)


def batches(classes: list[str]) -> Iterator[list[str]]:
    batch: list[str] = []
    for name in sorted(classes, key=lambda it: -cost_of_class(it).seconds):
        batch.append(name)
        if cost_of_class(name).cores > 2 or sum(cost_of_class(it).seconds for it in batch) >= BATCH_SECONDS:
            yield batch
            batch = []
    if batch:
        yield batch


def tests(quick: bool) -> list[Job]:
    jobs = [] if quick else clients()
    for module in QUICK_MODULES if quick else modules():
        classes = [it for it in classes_in(module) if not (quick and it.startswith(NOT_QUICK))]
        jobs += [test_job(module, batch) for batch in batches(classes)]
    return jobs


def chosen_tests(patterns: list[str], times: int) -> list[Job]:
    return [
        test_job(module, [name], f"-{run + 1}" if times > 1 else "")
        for module in modules()
        for name in classes_in(module)
        if name.endswith("Test") and any(fnmatch.fnmatchcase(name, f"*.{pattern}") for pattern in patterns)
        for run in range(times)
    ]
