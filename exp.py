#!/usr/bin/env python3
"""Times and profiles each phase of a job. A setting is `local`, `-`, or `NAME=value,...` for the environment."""
import threading, argparse, collections, json, os, re, signal, subprocess, sys, time, random
from pathlib import Path
sys.path.insert(0, "bench")
from harness.cluster import Playground, status
from harness.commands import pinned, use_built_tools
from harness.jobs import FAR_TOOLS, make, tune
p = argparse.ArgumentParser(); add = p.add_argument
add("job"); add("settings", nargs="*"); add("--mb", type=int, default=16384); add("--threads", type=int, default=16)
add("--lenders", type=int, default=16); add("--perf", default=""); add("--top", type=int, default=6); add("--until"); add("--pg", default="")
add("--local", type=float, default=.08); add("--waits", action="store_true"); add("--tools", default="target/release"); add("--build", default="target/exp"); add("--width", type=int, default=22)
o = p.parse_args()
use_built_tools(Path(o.tools))
cores = sorted(os.sched_getaffinity(0)); jc, lc = cores[:o.threads], cores[o.threads:][:o.lenders]
B = Path(o.build).resolve(); stock, far = B / "stock" / o.job, B / "far" / o.job; tuned = far.with_suffix(".tuned")
if not o.settings:
    make(Path("bench/jobs"), stock); make(Path("bench/jobs"), far, FAR_TOOLS); tune(far, tuned, o.mb, o.threads); sys.exit()
args = ["--mb", o.mb, "--threads", o.threads, "--seed", random.randrange(1, 1 << 30)]
USER = [("sum", "crc|hecksum"), ("codec", "packing|bitpack|Packer"), ("slab", "lender::(access|bulk|layout|memory)"), ("sort", "Records|BySlab"),
        ("ahead", "gather::|runahead|look_ahead|Frame|frame::"), ("memcpy", "memmove|memcpy|memset"), ("fing", "xxhash"),
        ("poll", "clock_gettime|sched_yield|Worker::run|Spinner|Timespec|epoll"), ("req", "farside_store|farside_cache|farside_lender|hashbrown"), ("sect", "farside_sections")]
def part(comm, frames):
    names, (leaf, dso) = " ".join(n for n, _ in frames), frames[0]
    if comm.startswith("swapper"): return "idle"
    if "kernel" in dso:
        copy = re.search("copy_(to|from)_iter|rep_movs|copy_user", leaf)
        if re.search("sys_sendmsg|sys_sendto|ksys_write|do_writev|splice", names): return "txcp" if copy else "txclr" if re.search("clear_p|init_pages", leaf) else "tx"
        if re.search("sys_recvmsg|sys_recvfrom|ksys_read|do_readv", names): return "rxcp" if copy else "rx"
        if re.search("poll|sched_yield", names): return "poll"
        if "clear_p" in leaf or "clear_huge" in names: return "clear"
        if re.search("madvise|mremap|munmap|userfault|page_fault|mmap|mprotect", names): return "map"
        return "kern"
    if "/exp/" in dso: return "slices" if ".runahead" in leaf else "prog"
    if "vdso" in dso: return "poll"
    return next((n for n, pat in USER if re.search(pat, leaf)), "omp" if "omp" in dso else "libc" if "libc" in dso else "other")
def profile(marks):
    text = subprocess.run("perf script -i /tmp/writes.data -F comm,cpu,time,ip,sym,dso --no-inline".split(), capture_output=True, text=True).stdout
    parts, leaves = collections.defaultdict(collections.Counter), collections.defaultdict(collections.Counter)
    for sample in text.split("\n\n"):
        head, *lines = sample.strip().splitlines() or [""]
        m = re.match(r"(.*?)\s+\[(\d+)\]\s+([\d.]+):", head)
        phase = m and next((n for n, a, b in marks if a <= float(m[3]) < b), None)
        if phase not in o.perf.split(","): continue
        frames = [f.groups() for l in lines if (f := re.match(r"\s*\S+ (.*) \((.*)\)$", l))]
        if not frames: continue
        key, name = (phase, "J" if int(m[2]) in jc else "L"), part(m[1], frames)
        parts[key][name] += 1 / HZ
        if name not in ("idle", "poll", "txcp", "rxcp", "txclr"): leaves[key][re.sub(r"::h[0-9a-f]{16}.*|\(.llvm.*", "", frames[0][0])[-o.width:]] += 1 / HZ
    for key, c in sorted(parts.items()):
        if c["idle"] > .97 * c.total(): continue
        print(*key, " ".join(f"{n} {s:.{D}f}" for n, s in c.most_common() if s >= c.total() / 120), "|", " ".join(f"{n} {s:.{D}f}" for n, s in leaves[key].most_common(o.top)))
HZ, D = (199, 1) if o.threads > 8 else (999, 2)
def busy():
    t = [0, 0]
    for l in open("/proc/stat"):
        if (m := re.match(r"cpu(\d+) ", l)) and int(m[1]) in cores: t[int(m[1]) in lc] += int(l.split()[4]) / 100
    return t
answers = set()
def run(setting, command, env):
    if o.perf:
        perf = subprocess.Popen(f"perf record -q -e cpu-clock -F {HZ} -g -k mono -C {','.join(map(str, cores))} -o /tmp/writes.data".split()); time.sleep(1)
    if setting != "local": subprocess.run([sys.executable, "-c", f"b'x' * ({round(o.mb * o.local)} << 20)"], env=os.environ | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"})
    steal = lambda: int(open("/proc/stat").readline().split()[8]); st = steal(); first = last = time.monotonic(); idle = busy(); marks = []; T = collections.defaultdict(lambda: [0, 0, 0])
    child = subprocess.Popen(pinned(jc, command + args), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env=os.environ | env)
    tl = []
    def watch():
        i = busy()
        while not over:
            time.sleep(.1); j = busy(); tl.append(["0123456789#"[max(0, min(10, round(10 - (b - a) * 100 / len(c))))] for a, b, c in zip(i, j, (jc, lc))]); i = j
    over = False
    if o.waits: threading.Thread(target=watch, daemon=True).start()
    for line in child.stderr:
        if not line.startswith("phase "): print(line.strip()[:200]); continue
        ph, now, i = line.split()[1], time.monotonic(), busy()
        marks.append((ph, last, now)); t = T[ph]; t[0] += now - last; t[1] += (now - last) * len(jc) - i[0] + idle[0]; t[2] += (now - last) * len(lc) - i[1] + idle[1]; last, idle = now, i
        if ph == o.until: child.terminate(); break
    out = child.stdout.read(); _, code, usage = os.wait4(child.pid, 0); end = time.monotonic()
    if not o.until: answers.add(out)
    print(o.job[0], setting, f"{end - first:.2f}s", " ".join(f"{n[:1]} {t[0]:.2f}" + ("" if setting == "local" else f"({t[1]:.0f}/{t[2]:.0f})") for n, t in T.items() if t[0] > .05), f"st{(steal() - st) / 100:.0f}", "WRONG" if len(answers) > 1 or (code and not o.until) else "", flush=True)
    over = True
    if o.waits and setting != "local":
        for row in zip(*tl): print("".join(row))
        s = json.load(open(B / "stats.json"))
        print(s["sends"], *(f"{x['kind'][:4]}{x['site'].split(':')[-1]}/{x['line_bytes'] >> 10}K {x['stall_seconds']:.1f}s {x['fetched_bytes'] / 1e9:.1f}/{x['written_bytes'] / 1e9:.1f};" for x in s["sections"] if x["stall_seconds"] > .3))
        print(*(x["site"].split(":")[-1] + ":" + "/".join(f"{v:.1f}" for v in x["overhead"].values()) for x in s["lines"][:6]))
    if o.perf: perf.send_signal(signal.SIGINT); perf.wait(); profile(marks)
pg = now_l = None
for s in o.settings:
    if s == "local":
        env = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
        subprocess.run([sys.executable, "-c", f"b'x' * ({o.mb} << 20)"], env=os.environ | env); run(s, [stock], env); continue
    env = {"X_" + k: v for k, v in (pair.split("=") for pair in s.split(",") if "=" in pair)}
    os.environ.update(env)
    exe = tuned
    if "X_PF" in env:
        exe = tuned.with_suffix(".pf"); exe.unlink(missing_ok=True); exe.write_bytes(re.sub(rb"\x0f\x18\x54(.)\x40", lambda m: bytes.fromhex(env["X_PF"]) + m[1] + b"\x40", tuned.read_bytes())); exe.chmod(0o755)
    if (l := {k: v for k, v in env.items() if k.startswith("X_L_")}) != now_l:
        if pg: pg.__exit__()
        now_l, pg = l, Playground(o.lenders, max(3 * o.mb // o.lenders, round(2.7 * o.mb / (o.lenders - 1))) + 256, *(o.pg.split() if "--latency" in o.pg else ["--latency", "20us", *o.pg.split()]), cores=lc).__enter__()
    else: time.sleep(1.5)
    run(s, ["farside", "run", "--local-memory", f"{round(o.mb * o.local)}MiB", "--stats", B / "stats.json", "--", exe], {})
    for k in env: del os.environ[k]
if pg: pg.__exit__()
