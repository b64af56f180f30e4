#!/usr/bin/env python3
"""Runs the benchmark once for each trial, and prints a line or two about each.

A trial is "NAME KIND [shards=N] [rate=N] [secs=N] [warm=N] [entities=N] [dir=CHECKOUT] [JVM options of the nodes]".
KIND is peak or loss. With --turns N, each call runs the next of N shares of the trials.
"""
import collections, glob, json, os, re, shutil, subprocess, sys, tempfile, time

PARALLEL = "-XX:+UseParallelGC -Xmn2g -XX:ParallelGCThreads=4".split()
INLINE = "-XX:MaxInlineLevel=15 -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500".split()
KINDS = [("loop-", "loop"), ("log-writer", "log"), ("replay", "replay"), ("worker", "work"), ("record", "rec"),
         ("store-client", "db"), ("C[12] Comp", "jit"), ("Shen|GC |G1 |VM Thr|Z[A-Z]", "gc")]


def sample(nodes: list[int]) -> dict[str, tuple[str, float]]:
    rows = {}
    for pid in nodes:
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                rows[task] = (open(task + "/comm").read().strip(), int(open(task + "/schedstat").read().split()[0]) / 1e3)
            except OSError:
                pass
    return rows


def run(trial: str) -> None:
    name, kind, *words = trial.split()
    knobs = dict(word.split("=", 1) for word in words if word[0].islower() and "=" in word)
    options = [it for word in words for it in {"PAR": PARALLEL, "INL": INLINE}.get(word, [word] if word[0] == "-" else [])]
    folder = tempfile.mkdtemp(prefix="trial")
    load = json.load(open("workloads/peak-short.json"))
    rate = int(knobs.get("rate", 40000))
    stream = dict(load["traffic"][0], rate=rate)
    load.update(warmup=int(knobs.get("warm", 15)), duration=int(knobs.get("secs", 20)), traffic=[stream])
    load.update(entities=int(knobs.get("entities", 1000000)), preload="preload" in knobs, clients=int(knobs.get("clients", 600)))
    if kind == "loss":
        load.update(warmup=20, duration=48, faults=[{"at": 4, "do": "kill", "target": "leader", "for": 14}])
        spans = {"before": (0, 4), "elect": (4, 7), "two": (7, 18), "return": (18, 48)}
        load["traffic"] = [{**stream, "name": key, "until": b, **({"from": a} if a else {})} for key, (a, b) in spans.items()]
    json.dump(load, open(folder + "/w.json", "w"))
    shards = f"-Dfencepost.bench.shards={knobs['shards']}" if "shards" in knobs else ""
    bench = subprocess.Popen(
        [knobs.get("dir", ".") + "/fencepost", "bench", folder + "/w.json", "--heap", knobs.get("heap", "4g"), "--dir", folder, "--report", folder + "/r.json"]
        + ["--node-option=" + it.replace("@", folder) for it in options] + knobs.get("bench", "").replace(",", " ").split(),
        stdout=open(folder + "/log", "w"), stderr=subprocess.STDOUT, env=dict(os.environ, FENCEPOST_JAVA_OPTS=shards))
    while bench.poll() is None and "Measuring" not in open(folder + "/log").read():
        time.sleep(.1)
    nodes = [int(pid) for it in glob.glob(f"/proc/{bench.pid}/task/*/children") for pid in open(it).read().split()
             if "node-" in open(f"/proc/{pid}/cmdline").read()]
    used: collections.Counter[str] = collections.Counter()
    rest: collections.Counter[str] = collections.Counter()
    if kind == "peak":
        seconds = load["duration"] / 2 - 1
        time.sleep(load["duration"] / 2)
        before = sample(nodes)
        hook = "hook" in knobs and subprocess.Popen([knobs["hook"], str(seconds), name] + [str(it) for it in nodes])
        time.sleep(seconds)
        for task, (thread, micros) in sample(nodes).items():
            key = next((k for pattern, k in KINDS if re.match(pattern, thread)), "rest")
            share = (micros - before.get(task, ("", 0))[1]) / seconds / rate
            used[key] += share
            if key == "rest":
                rest[re.sub(r"[-#_ ]*\d+", "", thread)] += share
        if hook:
            hook.wait()
    try:
        bench.wait(int(knobs.get("limit", 150)))
    except subprocess.TimeoutExpired:
        bench.terminate()
        bench.wait()
    try:
        report = json.load(open(folder + "/r.json"))
    except OSError:
        print(name, "no report", open(folder + "/log").read()[-300:])
        return
    lag = report["databases"]["records"]
    other = report["databases"].get("lab-1") or list(report["databases"].values())[-1]
    line = f"{name} rc{bench.returncode} cpu{report['nodes']['cpu_us_per_op']:.0f} st{report['machine']['stolen_cores']} lag{lag['lag_p50_ms']:.0f}/{lag['lag_p99_ms']:.0f},{other['lag_p99_ms']:.0f}"
    for key, it in report["streams"].items():
        line += f" {key if kind == 'loss' else ''} {it['p50_ms']}/{it['p99_ms']}/{it['p999_ms']}" + (f" F{it['failed']}" if it["failed"] else "")
        if key in ("updates", "return"):
            step = max(10, len(it["windows"]) // 10)
            line += " [" + " ".join(f"{max(w['p99_ms'] for w in it['windows'][at:at + step]):.0f}" for at in range(0, len(it["windows"]), step)) + "]"
    line += "".join(f" down{it['unavailable_ms']}" for it in report["faults"])
    print(line)
    if used:
        print(f"  ={sum(used.values()):.0f}", *(f"{k}{v:.0f}" for k, v in used.most_common()), "|", *(f"{k}{v:.0f}" for k, v in rest.most_common(4)))
    pauses = [float(ms) for log in glob.glob(folder + "/gc*") for at, ms in re.findall(r"\[([\d.]+)s\].*Pause.* ([\d.]+)ms", open(log).read()) if float(at) > 25]
    if pauses:
        pauses.sort()
        print(f"  pauses n{len(pauses)} p50 {pauses[len(pauses) // 2]:.1f} max {pauses[-1]:.1f}")
    sys.stdout.flush()
    shutil.rmtree(folder, ignore_errors=True)


def main() -> None:
    trials = sys.argv[1:]
    if trials[0] == "--turns":
        with open("/tmp/trial-turns", "a+") as turns:
            turn = turns.tell()
            turns.write("x")
        trials = trials[2:][turn::int(trials[1])]
    for trial in trials:
        run(trial.replace("GCLOG", "-Xlog:gc:file=@/gc%p"))


main()
