#!/usr/bin/env python3
"""waits.py record SECONDS FILE [CPUS] | waits.py report FILE : why threads on a client's path did not run."""
import collections, re, subprocess, sys
PATH = re.compile(r"live|run$|log-writer|station|headsets|statite-client|hub|terminal")
LIMIT = 1.5
if sys.argv[1] == "record":
    where = ["-C", sys.argv[4]] if len(sys.argv) > 4 else ["-a"]
    sys.exit(subprocess.call(["perf", "record", "-q", "-m", "64M", "-k", "CLOCK_MONOTONIC", "-o", sys.argv[3], *where, "-e", "sched:sched_switch", "-e", "sched:sched_wakeup",
        "-e", "block:block_rq_issue", "-e", "block:block_rq_complete",
        "-e", "sched:sched_switch/call-graph=fp/", "--filter", 'prev_state == 2 && (prev_comm == "live" || prev_comm == "run" || prev_comm ~ "station*")', "--kernel-callchains", "--", "sleep", sys.argv[2]]))
out = subprocess.Popen(["perf", "script", "-i", sys.argv[2], "-F", "trace:cpu,time,event,trace,ip,sym"], stdout=subprocess.PIPE, text=True, errors="replace").stdout
HEAD = re.compile(r"\[(\d+)\]\s+([\d.]+):\s+(\S+): (.*)")
SWITCH = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
WAKE = re.compile(r"comm=(.*) pid=(\d+)")
ready, slept, stacks, stack = {}, {}, {}, []
ran = collections.defaultdict(lambda: collections.deque(maxlen=64)); since = {}; current = {}
found = collections.defaultdict(list); cpu_ms = collections.Counter(); long_runs = collections.defaultdict(list)
flying, last_done, disk_ms, first, t = {}, 0, collections.defaultdict(list), None, 0
name = lambda comm: re.sub(r"[/-]?\d.*", "", comm)
for line in out:
    m = HEAD.search(line)
    if not m:
        if line.strip(): stack.append(line.split()[-1])
        continue
    cpu, t, event, rest = int(m[1]), float(m[2]) * 1e3, m[3], m[4]
    first = first or t
    if event.endswith("sched_switch"):
        old, old_id, state, new, new_id = SWITCH.search(rest).groups()
        if state[0] == "D": stack = stacks.setdefault(old_id, [])
        if current.get(cpu) == new_id: continue
        current[cpu] = new_id
        began = since.get(cpu, t); since[cpu] = t
        ran[cpu].append((began, t, old)); cpu_ms[name(old)] += t - began
        if t - began > LIMIT and old_id != "0": long_runs[name(old)].append(t - began)
        if state[0] == "R": ready[old_id] = t
        elif state[0] == "D": slept[old_id] = t
        slept.pop(new_id, None)
        at = ready.pop(new_id, None)
        if at and t - at > LIMIT and PATH.match(new):
            held = collections.Counter()
            for a, b, comm in ran[cpu]: held[name(comm)] += max(0, b - max(a, at))
            found[f"{name(new)} waited for a core behind {held.most_common(1)[0][0]}"].append(t - at)
    elif event.endswith("sched_wakeup"):
        comm, pid = WAKE.search(rest).groups()
        ready.setdefault(pid, t); at = slept.pop(pid, None); frames = stacks.pop(pid, [])
        if at and t - at > LIMIT and PATH.match(comm):
            frames = [it for it in frames if "sched" not in it][:5]
            found[f"{name(comm)} blocked {'<'.join(frames)}"].append(t - at)
    elif event.endswith("rq_issue"):
        w = rest.split(); kind = w[1] + ("/big" if int(w[2]) > 200_000 else "")
        flying[w[4]] = (t, kind)
    elif event.endswith("rq_complete"):
        w = rest.split(); at = flying.pop("0" if w[1][0] == "F" else w[3], None)
        if at:
            disk_ms[at[1]].append(t - at[0])
            last_done = max(last_done, at[0])
            if t - last_done > LIMIT: found[f"disk completed nothing, then {at[1]}"].append(t - last_done)
            last_done = t
seconds = (t - first) / 1e3
row = lambda v: f"n={len(v):<5} >4ms={sum(x > 4 for x in v):<4} max={max(v):5.1f}"
print(f"{seconds:.0f} s; cores:", ", ".join(f"{k} {v / 1e3 / seconds:.2f}" for k, v in cpu_ms.most_common(12)))
print("unbroken runs over 1.5 ms:", ", ".join(f"{k} {len(v)}/{max(v):.0f}" for k, v in sorted(long_runs.items(), key=lambda it: -len(it[1]))[:8]))
print("disk n/mean ms:", ", ".join(f"{k} {len(v)}/{sum(v) / len(v):.2f}" for k, v in sorted(disk_ms.items(), key=lambda it: -sum(it[1]))[:6]))
for key, v in sorted(found.items(), key=lambda it: -sum(it[1]))[:int(sys.argv[3]) if len(sys.argv) > 3 else 16]: print(row(v), key[:110])
