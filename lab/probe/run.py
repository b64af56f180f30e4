#!/usr/bin/env python3
"""run.py SPEC...  Each call runs the next SPEC, and prints the next page of all results.

A SPEC is WORKLOAD,FROM:UNTIL:STEP,DETAIL[,key=value|--option...]; "-" only prints a page.
"""
import collections, glob, json, os, re, shutil, subprocess, sys, time, datetime
W = os.environ.get("PROBE_DIR", "/tmp/probe")
os.makedirs(W, exist_ok=True)

def table(d, t0, lo, hi, step, detail, rep):
    out = []
    win = collections.defaultdict(list)
    for name, s in rep.get("streams", {}).items():
        for w in s.get("windows") or []:
            win[int((w["at"] - lo) // step)].append(w)
    rows = {}
    for f in sorted(glob.glob(d + "/*.probe")):
        r = rows[f[-7]] = collections.defaultdict(lambda: collections.defaultdict(float))
        for line in open(f):
            t, *kv = line.split()
            b = r[int((int(t) - 0.5 - t0 - lo) // step)]
            for k, v in (x.rsplit("=", 1) for x in kv):
                b[k] = max(b[k], int(v)) if k[0] == "M" else b[k] + int(v) / step
    n = int((hi - lo) // step)
    def cell(i):
        ws = [w for w in win[i] if w["p99_ms"]]
        ps = sorted(w["p99_ms"] for w in ws) or [0]
        f = lambda x: "F" if x > 1e8 else "%d" % x
        return f"{f(ps[len(ps)//2])}/{f(ps[-1])}"
    out.append(f"p99 med/max from {lo} by {step}: " + " ".join(cell(i) for i in range(n)))
    if detail >= 1:
        out.append("ans k/s " + " ".join("%d" % round(sum(w.get("answered", 0) for w in win[i]) / step / 1000) for i in range(n)))
        out.append("stolen*10 " + " ".join("%d" % (10 * sum(w.get("stolen_cores") or 0 for w in win[i]) / max(1, len(win[i]))) for i in range(n)))
    for node, r in rows.items():
        def line(label, fn, least=1):
            v = [round(fn(r[i])) for i in range(n)]
            if max(v) >= least:
                s = " ".join(map(str, v))
                out.append(f"{node}{label} " + re.sub(r"(?<!\d)(0 ){3,}", lambda m: "0x%d " % (len(m[0]) // 2), s + " "))
        cpu = lambda b, pat: sum(v for k, v in b.items() if re.match("cpu\\.(" + pat + ")", k)) / 1e7
        if detail >= 1:
            line("loop%", lambda b: max([v for k, v in b.items() if k.startswith("cpu.loop-")] + [0]) / 1e7)
            line("ledMB", lambda b: b["ledB"] / 1e6)
            line("folMB", lambda b: b["folB"] / 1e6)
            line("syncMax", lambda b: b["Msync"] / 1e6)
            line("over/100", lambda b: b["over"] / 100, 2)
            line("gateLed", lambda b: b["gateLed"] / 1e6, 20)
            line("lentMB", lambda b: b["lent"] / 1e6)
            line("oldMB", lambda b: b["old"] / 1e6)
        if detail >= 2:
            line("sync.1ms", lambda b: b["syncNs"] / max(1, b["syncs"]) / 1e5)
            line("turnMax", lambda b: b["Mturn"] / 1e6)
            line("runq%", lambda b: b["wait.loop"] / 1e7, 15)
            line("gateFol", lambda b: b["gateFol"] / 1e6, 200)
            line("snaps", lambda b: b["snaps"] * step)
            line("kreq", lambda b: b["reqs"] / 1000)
            line("cpu.1", lambda b: cpu(b, "") / 10)
            names = {k for i in range(n) for k in r[i] if k.startswith("cpu.") and not k.startswith("cpu.loop-")}
            for k in sorted(names):
                line(k[4:14], lambda b: b[k] / 1e7, 45 if detail == 2 else 15)
            for k in sorted({k for i in range(n) for k in r[i] if k.startswith("f.")}):
                line(k, lambda b: b[k] / 100, 5)
        if detail >= 3:
            for k in "LEADERS TICKS PEERS CLIENTS FOLLOWERS_COMMITS FOLLOWERS".split():
                line(k[:3] + k[-2:], lambda b: b["st." + k] / 1e7, 20)
    if detail >= 1:
        for f in sorted(glob.glob(d + "/**/node-*.log", recursive=True)):
            ev = collections.defaultdict(list)
            for l in open(f, errors="replace"):
                m = re.match(r"(\d{4}-\d\d-\d\d[T ][\d:.]+)\S* (.*)", l)
                if m:
                    t = datetime.datetime.fromisoformat(m[1]).replace(tzinfo=datetime.timezone.utc).timestamp() - t0
                    if lo <= t <= hi:
                        ev[re.sub(r"\d+", "", m[2].split(" - ")[-1])[:26]].append(t)
            out.append(f[-5] + " " + "; ".join(f"{k} {len(v)}x{v[0]:.1f}-{v[-1]:.1f}" if len(v) > 1 else f"{k} {v[0]:.1f}" for k, v in ev.items())[:520])
        pauses = [m for f in glob.glob(d + "/gc*") for m in re.findall(r"Pause (\w+).* (\d{3,})\.\d+ms", open(f).read())]
        out.append(f"pauses {pauses[:8]}")
    return out

def run(n, spec):
    name, span, detail, *more = spec.split(",")
    d = f"{W}/r{n}"
    shutil.rmtree(d, ignore_errors=True)
    os.makedirs(d)
    w = json.load(open(name if "/" in name else f"workloads/{name}.json"))
    for k, v in (m.split("=", 1) for m in more if not m.startswith("-")):
        w[k] = json.loads(v)
    for s in w["traffic"]:
        if s.get("until", 0) > w["duration"]:
            s["until"] = w["duration"]
    w["traffic"] = [s for s in w["traffic"] if s.get("from", 0) < w["duration"]]
    json.dump(w, open(d + "/w.json", "w"))
    opts = [m if m.startswith("--") else "--node-option=" + m for m in more if m.startswith("-")]
    began = time.time()
    p = subprocess.Popen(["./fencepost", "bench", d + "/w.json", "--keep", "--dir", d, "--report", d + "/r.json", "--node-option=-Dprobe=" + d, f"--node-option=-Xlog:gc:file={d}/gc%p"] + opts, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    t0, text = began, []
    for l in p.stdout:
        text.append(f"{time.time() - began:.1f} {l}")
        if t0 == began and re.search("Warming up", l):
            t0 = int(time.time() + 0.2 + w["warmup"]) + 1
    p.wait()
    open(d + "/out", "w").writelines(text)
    try:
        rep = json.load(open(d + "/r.json"))
    except OSError:
        rep = {}
    out = [f"## {os.path.basename(os.getcwd())} {spec[:90]} rc={p.returncode} {time.time() - began:.0f}s"]
    if rep:
        out.append(" ".join(f"{k}:{s['p50_ms']:.1f}/{s['p99_ms']:.0f}" + (f"!{s['failures']}" if s["failed"] else "") + (f"r{s['reruns']}" if s["reruns"] > 2000 else "") for k, s in rep["streams"].items() if s["p50_ms"] is not None).replace("1000000000", "inf"))
        out.append(f"unavail {[f.get('unavailable_ms') for f in rep['faults']]} cpu {rep['nodes']['cpu_us_per_op']} stolen {rep['machine']['stolen_cores']} late {rep['generator']['late_p99_ms']} gen {rep['generator'].get('busiest_thread')} lag {rep['databases']['records']['lag_p99_ms']} {[v.get('rule') for v in rep['verdict'].get('violations', [])][:4]}")
    if p.returncode and (not rep or p.returncode != 1):
        out.append("".join(text[-4:])[-400:])
    out += table(d, t0, *map(int, span.split(":")), int(detail), rep)
    for data in glob.glob(d + "/*/data"):
        shutil.rmtree(data, ignore_errors=True)
    return "\n".join(out) + "\n"

state = json.load(open(W + "/state")) if os.path.exists(W + "/state") else {"n": 0, "text": ""}
n = state["n"]
if n < len(sys.argv) - 1 and sys.argv[n + 1] != "-":
    try:
        state["text"] += run(n, sys.argv[n + 1])
    except Exception:
        import traceback
        state["text"] += traceback.format_exc()[-500:]
page = int(os.environ.get("PAGE", 1980))
print(state["text"][:page], end="")
json.dump({"n": n + 1, "text": state["text"][page:]}, open(W + "/state", "w"))
