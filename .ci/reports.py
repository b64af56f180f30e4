"""Reads the reports that the tests have left, and repeats each failure with the end of what its test printed."""

import re
from collections import defaultdict
from pathlib import Path
from xml.etree import ElementTree

LAST_LINES = 60
FRAMEWORK = re.compile(r"\s*at \S*(org\.junit|org\.apache\.maven|internal\.reflect)\.")


def tests_in(folder: Path) -> list[ElementTree.Element]:
    return [test for report in sorted(folder.rglob("TEST-*.xml")) for test in ElementTree.parse(report).iter("testcase")]


def name_of(test: ElementTree.Element) -> str:
    return f"{test.get('classname')}.{test.get('name')}"


def failures_of(test: ElementTree.Element) -> list[ElementTree.Element]:
    return test.findall("failure") + test.findall("error")


def seconds_by_class(folder: Path) -> dict[str, float]:
    seconds: dict[str, float] = defaultdict(float)
    for report in folder.rglob("TEST-*.xml"):
        suite = ElementTree.parse(report).getroot()
        seconds[suite.get("name", "").split("$")[0]] += float(suite.get("time", 0))
    return seconds


def show(title: str, text: str | None, lines: int = 0) -> None:
    kept = [line for line in (text or "").splitlines() if not FRAMEWORK.match(line)]
    if kept:
        print(f"--- {title}", *kept[-lines:], sep="\n")


def repeat_failures(job: Path) -> list[str]:
    failed = [test for test in tests_in(job) if failures_of(test)]
    for test in failed:
        for failure in failures_of(test):
            # The dump of threads is wanted whole.
            timed_out = "timed out after" in failure.get("message", "")
            show("its output", test.findtext("system-out"), 0 if timed_out else 3 * LAST_LINES)
            show("its log", test.findtext("system-err"), LAST_LINES)
            show(f"FAILED: {name_of(test)}", failure.text)
    if failed:
        return [name_of(test) for test in failed]
    # A JVM that died has left no report, and only Maven's jobs ever do.
    show(f"the end of {job}/log", (job / "log").read_text(errors="replace"), LAST_LINES)
    return [job.name]


def summarize(folder: Path, failed_jobs: list[Path]) -> int:
    """Returns the run's exit code."""
    failed = [name for job in failed_jobs for name in repeat_failures(job)]
    tests = tests_in(folder)
    skipped = [test for test in tests if test.find("skipped") is not None]
    show("What was skipped", "\n".join(map(name_of, skipped)))
    show("What failed", "\n".join(failed))
    passed = sum(not failures_of(test) for test in tests) - len(skipped)
    print(f"{passed} passed, {len(failed)} failed, {len(skipped)} skipped")
    return int(bool(failed))
