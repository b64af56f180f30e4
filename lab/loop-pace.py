#!/usr/bin/env python3
"""loop-pace.py REHEARSAL_ROUNDS SCALE [GAP,TURN GAP,TURN]: the peak, with two settings in turn."""
import glob, json, os, re, subprocess, sys, time

def threads() -> dict[str, float]:
    used: dict[str, float] = {}
    for process in glob.glob("/proc/[0-9]*"):
        try:
            if re.search(r"node-\d", open(process + "/cmdline").read()):
                for task in glob.glob(process + "/task/*"):
                    kind = re.sub(r"[-#]?\d", "", open(task + "/comm").read().strip())
                    used[kind] = used.get(kind, 0) + int(open(task + "/schedstat").read().split()[0]) / 1e9
        except OSError:
            pass
    return used

if sys.argv[1] in "ab":
    open("/tmp/loop-knobs", "w").write(os.environ["KNOBS_" + sys.argv[1]])
    sys.exit()
loops, scale, *variants = sys.argv[1:]
open("/tmp/loop-knobs", "w").write("0,0")
load = json.load(open("workloads/peak-short.json")) | {}
json.dump(load, open("/tmp/loop-load.json", "w"))
command = ["./fencepost", "bench", "/tmp/loop-load.json", "--heap", "4g", "--scale", scale, "--report", "/tmp/loop-report.json", "--node-option=-Dfencepost.rehearsal=" + loops]
env = os.environ | {"FENCEPOST_ENGINE": "own"} | dict(zip(["KNOBS_a", "KNOBS_b"], variants))
bench = subprocess.Popen(command + (["--alternate-with", sys.argv[0]] if variants else []), env=env, stdout=open("/tmp/loop-out", "w"), stderr=subprocess.STDOUT)
cores: dict[str, dict[str, float]] = {}
while bench.poll() is None:
    knobs, before, began = open("/tmp/loop-knobs").read(), threads(), time.time()
    time.sleep(1)
    out = open("/tmp/loop-out").read()
    if "Measuring" in out and out.count("Measuring:") < 5 and knobs == open("/tmp/loop-knobs").read():
        sums = cores.setdefault(knobs, {})
        for kind, used in (threads() | {"s": time.time() - began}).items():
            sums[kind] = sums.get(kind, 0) + max(0, used - before.get(kind, 0))
lines = open("/tmp/loop-out").read().splitlines()
print(sys.argv[1:], "p99 by 5 s:", [m[1] + "@" + m[2] for l in lines if (m := re.search(r"([\d,]+)/s, p99 ([\d.]+)", l))])
for line in lines:
    if re.search(r"^(updates|records|Nodes|Generator|Machine|Stolen|Verdict)|ariant|rror|xception", line):
        print(re.sub(" +", " ", line)[:150])
for knobs, sums in cores.items():
    seconds = sums.pop("s")
    print(knobs, f"{sum(sums.values()) / seconds:.2f}", [f"{k} {v / seconds:.2f}" for k, v in sorted(sums.items(), key=lambda e: -e[1])[:8]])
