"""Builds the sources as they are, and runs every trial, two at a time."""

import json
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
LANES = (("callers", "stuck"), ("disks", "away"))
LIMIT_S = 600


def run_all(options):
    folder = options.dir.absolute()
    folder.mkdir(parents=True)
    python = [sys.executable, "-B", "-m"]
    subprocess.run([*python, "unittest", "-q"], cwd=ROOT / "lab", check=True)
    subprocess.run([ROOT / "fencepost", "--version"], check=True)
    # A copy, since the next build deletes this one.
    shutil.copytree(current_build(), folder / "jars")

    def run_lane(plans):
        trial = [*python, "lab.checker", "trial", "--jars", folder / "jars"]
        trial += ["--seed", str(options.seed), "--port", str(options.port)]
        return [run_trial(trial, plan, folder) for plan in plans]

    with ThreadPoolExecutor(len(LANES)) as pool:
        passed = all([all(lane) for lane in pool.map(run_lane, LANES)])
    print(f"{'No violation' if passed else 'FAILED'}. The verdicts are in {folder}.")
    return 0 if passed else 1


def current_build():
    """The launcher names the build of the present sources in the class path that it traces."""
    traced = ["bash", "-x", ROOT / "fencepost", "--version"]
    lines = subprocess.run(traced, capture_output=True, text=True, check=True).stderr.splitlines()
    return next(line for line in lines if line.startswith("+ jars=")).split("=", 1)[1].strip("'")


def run_trial(trial, plan, folder):
    """A trial that breaks off has failed too. Only one that failed keeps its record."""
    began, verdict = time.monotonic(), folder / f"{plan}.json"
    command = ["timeout", str(LIMIT_S), *trial, "--plan", plan, "--dir", folder / plan]
    with verdict.open("w") as file:
        code = subprocess.run(command, cwd=ROOT, stdout=file).returncode
    try:
        said = json.loads(verdict.read_text())
        summary = f"{said['counts']['requests']:,} requests, violations: {said['violations']}"
    except ValueError:
        summary = f"broke off with exit code {code}"
    print(f"{plan}: {summary} ({time.monotonic() - began:.0f} s)", flush=True)
    if code == 0:
        shutil.rmtree(folder / plan)
    return code == 0
