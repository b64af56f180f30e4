#!/usr/bin/env python3
"""Runs the benchmark once for each trial, and prints a few lines about each.

A trial is "NAME [shards=N] [rate=N] [secs=N] [dir=CHECKOUT] [vary=a:1,b:2/a:2] [JVM options of the nodes]".
The first 15 s are timed apart. With vary, the knobs take turns, there and back, and each slice is timed apart.
"""
import collections, glob, json, os, re, shutil, statistics, subprocess, sys, tempfile, time

SETS = {"PAR": "-XX:+UseParallelGC -Xmn3g -XX:ParallelGCThreads=4 -Xlog:gc:file=@/gc%p",
        "SMALL": "-XX:MaxInlineLevel=9 -XX:FreqInlineSize=70 -XX:InlineSmallCode=500",
        "MID": "-XX:MaxInlineLevel=9 -XX:FreqInlineSize=150 -XX:InlineSmallCode=1000",
        "INL": "-XX:MaxInlineLevel=15 -XX:FreqInlineSize=325 -XX:InlineSmallCode=2500"}
KINDS = [("loop-", "loop"), ("log-writer", "log"), ("replay", "replay"), ("record", "rec"),
         ("store-client", "db"), ("C[12] Comp", "jit"), ("Shen|GC |G1 |VM Thr|Z[A-Z]", "gc")]


def sample(nodes: list[int]) -> tuple[float, int, dict[str, tuple[str, float]]]:
    rows = {}
    for pid in nodes:
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                rows[task] = (open(task + "/comm").read().strip(), int(open(task + "/schedstat").read().split()[0]) / 1e3)
            except OSError:
                pass
    return time.time(), int(open("/proc/stat").readline().split()[8]), rows


def describe(pairs: list, rate: int, detail: bool) -> str:
    used: collections.Counter[str] = collections.Counter()
    rest: collections.Counter[str] = collections.Counter()
    seconds = sum(after[0] - before[0] for before, after in pairs)
    for before, after in pairs:
        for task, (thread, micros) in after[2].items():
            key = next((k for pattern, k in KINDS if re.match(pattern, thread)), "rest")
            share = (micros - before[2].get(task, ("", 0))[1]) / seconds / rate
            used[key] += share
            rest[re.sub(r"[-#_ ]*\d+", "", thread)[:8]] += share * (key == "rest")
    stolen = sum(after[1] - before[1] for before, after in pairs) / 100 / seconds
    return (f"={sum(used.values()) - used['jit']:.0f} " + " ".join(f"{k}{v:.0f}" for k, v in used.most_common()) + f" st{stolen:.1f}"
            + (" |" + " ".join(f"{k}{v:.0f}" for k, v in rest.most_common(5)) if detail else ""))


def run(trial: str) -> None:
    name, *words = trial.split()
    knobs = dict(word.split("=", 1) for word in words if word[0].islower() and "=" in word)
    options = [it for word in words for it in SETS.get(word, word if word[0] == "-" else "").split()]
    folder = tempfile.mkdtemp(prefix="trial", dir=os.environ.get("TRIALS"))
    load = json.load(open("workloads/peak-short.json"))
    rate, cold, secs = int(knobs.get("rate", 40000)), int(knobs.get("cold", 15)), int(knobs.get("secs", 20))
    variants = knobs["vary"].split("/") if "vary" in knobs else [""]
    turns = (variants + variants[::-1]) * int(knobs.get("rounds", 1)) if "vary" in knobs else variants
    stream = dict(load["traffic"][0], rate=rate)
    traffic = [dict(stream, name="cold", until=cold)]
    traffic += [{**stream, "name": f"s{i}", "from": cold + i * secs, "until": cold + (i + 1) * secs} for i in range(len(turns))]
    load.update(warmup=0, duration=cold + len(turns) * secs, traffic=traffic, clients=int(knobs.get("clients", 600)),
                entities=int(knobs.get("entities", 1000000)))
    if "few" in knobs:
        load["databases"] = [{"name": "records", "count": 1, "weight": 1}, {"name": "lab", "count": 3, "weight": 1}]
    json.dump(load, open(folder + "/w.json", "w"))

    def turn_to(variant: str) -> None:
        open(folder + "/next", "w").write(variant.replace(",", "\n"))
        os.rename(folder + "/next", folder + "/knobs")

    turn_to(knobs.get("set", turns[0]))
    bench = subprocess.Popen(
        [knobs.get("dir", ".") + "/fencepost", "bench", folder + "/w.json", "--heap", knobs.get("heap", "4g"), "--dir", folder, "--report", folder + "/r.json"]
        + ["--node-option=" + it.replace("@", folder) for it in options + ["-Dknobs=@/knobs"]] + knobs.get("bench", "").replace(",", " ").split(),
        stdout=open(folder + "/log", "w"), stderr=subprocess.STDOUT)
    while bench.poll() is None and "Measuring" not in open(folder + "/log").read():
        time.sleep(.05)
    zero = time.time()
    nodes = [int(pid) for it in glob.glob(f"/proc/{bench.pid}/task/*/children") for pid in open(it).read().split()
             if "node-" in open(f"/proc/{pid}/cmdline").read()]
    pairs = collections.defaultdict(list)
    for i, variant in enumerate(turns if nodes else []):
        time.sleep(max(0, zero + cold + i * secs - time.time()))
        if variant:
            turn_to(variant)
        time.sleep(.3)
        before = sample(nodes)
        hook = "hook" in knobs and subprocess.Popen([knobs["hook"], str(secs - 3), name] + [str(it) for it in nodes])
        time.sleep(max(0, zero + cold + (i + 1) * secs - .2 - time.time()))
        pairs[variant].append((before, sample(nodes)))
        if hook:
            hook.wait()
    try:
        bench.wait(60)
    except subprocess.TimeoutExpired:
        bench.terminate()
        bench.wait()
    try:
        report = json.load(open(folder + "/r.json"))
    except OSError:
        print(name, "no report", open(folder + "/log").read()[-300:])
        return
    first = report["streams"]["cold"]
    queue = [w["at"] for it in report["streams"].values() for w in it["windows"] if w["p99_ms"] > 200]
    print(f"{name} rc{bench.returncode} cold max{first['max_ms']:.0f} F{first['failed']} queue till {max(queue, default=0):.0f}s")
    for variant in variants:
        own = [i for i, it in enumerate(turns) if it == variant]
        streams = [report["streams"][f"s{i}"] for i in own]
        lags = [w["lag_p99_ms"] or 0 for w in report["databases"]["records"]["windows"] if (w["at"] - cold) // secs in own]
        usual = statistics.median(w["p99_ms"] for it in streams for w in it["windows"] if w["completed"] + w["failed"])
        print(" ", variant, *(f"{it['p50_ms']:.1f}/{it['p99_ms']:.1f}" for it in streams), f"w{usual:.1f} lag{statistics.median(lags):.0f}/{max(lags):.0f}",
              describe(pairs[variant], rate, variant == variants[0]))
    pauses = sorted(float(ms) for log in glob.glob(folder + "/gc*") for at, ms in re.findall(r"\[([\d.]+)s\].*Pause.* ([\d.]+)ms", open(log).read()) if float(at) > 25)
    if pauses:
        print(f"  pauses n{len(pauses)} p50 {pauses[len(pauses) // 2]:.1f} max {pauses[-1]:.1f}")
    sys.stdout.flush()
    shutil.rmtree(folder, ignore_errors=True)


for each in sys.argv[1:]:
    run(each)
