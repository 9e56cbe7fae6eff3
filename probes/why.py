"""why.py TRACE PROBES: where the time of slow steps went, by the scheduler's and the disk's events."""
import sys, re, subprocess, bisect, collections as C
out = subprocess.Popen(["perf", "script", "-G", "-i", sys.argv[1], "-F", "trace:cpu,time,event,trace"], stdout=subprocess.PIPE, text=True, errors="replace").stdout
HEAD = re.compile(r"\[(\d+)\]\s+([\d.]+):\s+(\S+): (.*)")
SWITCH = re.compile(r"prev_comm=(.*) prev_pid=(\d+) .*prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)")
WAKE = re.compile(r"comm=(.*) pid=(\d+) .*target_cpu=(\d+)")
name = lambda comm: re.sub(r"[/-]?\d.*", "", comm)
states, cores, flying, reqs, first, kw = C.defaultdict(list), C.defaultdict(list), {}, [], None, set()
for line in out:
    m = HEAD.search(line)
    if not m: continue
    cpu, t, event, rest = int(m[1]), float(m[2]) * 1e3, m[3], m[4]; first = first or t
    if "sched_switch" in event:
        old, a, state, new, b = SWITCH.search(rest).groups()
        states[a].append((t, 'ready' if state[0] == 'R' else state[0], cpu)); states[b].append((t, 'ran', cpu)); cores[cpu].append((t, name(new)))
        if new.startswith('kworker'): kw.add(b)
    elif "sched_wakeup" in event:
        comm, p, c = WAKE.search(rest).groups()
        if not states[p] or states[p][-1][1] != 'ran': states[p].append((t, 'woken', int(c)))
    elif "rq_issue" in event:
        w = rest.split(); flying['0' if w[1][0] == 'F' else w[4]] = (t, w[1] + "+" * (int(w[2]) > 200_000), int(w[2]))
    elif "rq_complete" in event:
        w = rest.split(); at = flying.pop("0" if w[1][0] == "F" else w[3], None)
        if at: reqs.append((at[0], t, at[1], at[2]))
last = t; reqs.sort()
def parts(v, a, b):
    i = max(0, bisect.bisect(v, (a,)) - 1)
    while i < len(v) and v[i][0] < b:
        yield max(a, v[i][0]), min(b, v[i + 1][0] if i + 1 < len(v) else b), v[i]; i += 1
def spent(tid, a, b, into):
    for x, y, (_, s, cpu) in parts(states[tid], a, b):
        if s in ('ready', 'woken'):
            for p, q, (_, who) in parts(cores[cpu], x, y): into[f'{s}<{who}'] += q - p
        else: into[s] += y - x
why, n, syncs = C.defaultdict(C.Counter), C.Counter(), []
for l in open(sys.argv[2]):
    w = l.split(); t, d = float(w[0]), float(w[1])
    if not first + 50 < t < last or d < 2.5 or w[2] in ('late', 'notice') or w[2][:2] == 'x-': continue
    k = w[2] + ':' + name(w[5])[:9]; n[k] += 1; spent(w[4], t - d, t, why[k])
    if 'sync' in w[2]: syncs.append((d, t))
for k, c in n.most_common(7): print(k, c, *(f'{s}={v / c:.1f}' for s, v in why[k].most_common(4) if v / c > .05))
def disk(spans):
    rows, total = C.defaultdict(list), 0
    for a, b in spans:
        total += b - a
        for x, y, k, size in reqs[bisect.bisect(reqs, (a,)):bisect.bisect(reqs, (b,))]: rows[k].append((y - x, size))
    return ' '.join(f'{k}:{len(v) / total:.1f}/{sum(x[0] for x in v) / len(v):.2f}/{sum(x[1] for x in v) / len(v) / 1024:.0f}k' for k, v in sorted(rows.items()) if len(v) / total > .02)
print('per ms/ms/size, all', disk([(first, last)])); print('slow', disk([(t - d, t) for d, t in syncs]) if syncs else '')
waits = C.Counter()
for p in kw:
    for d, t in syncs[:200]: spent(p, t - d, t, waits)
print('kworkers', *(f'{s}={v / min(200, len(syncs)):.2f}' for s, v in waits.most_common(8) if s not in 'IS'))
shown = []
for d, t in sorted(syncs, reverse=True):
    if len(shown) == 3 or any(abs(t - x) < 50 for x in shown): continue
    shown.append(t); a = t - d - 1
    near = reqs[bisect.bisect(reqs, (a,)):bisect.bisect(reqs, (t,))]
    done = sorted(near, key=lambda r: r[1])
    gaps = sorted(((y[1] - x[1], y) for x, y in zip(done, done[1:])), reverse=True)[:5]
    print(f'sync {d:.1f}, {len(near)} reqs; gaps', *(f'{g:.1f}>{r[2]}({r[1] - r[0]:.1f})' for g, r in gaps), '|', disk([(a, t)]))
    busy = C.Counter()
    for cpu in cores:
        for p, q, (_, who) in parts(cores[cpu], a, t): busy[who] += (q - p) / (t - a)
    print('  ', *(f'{k[:11]}={v:.1f}' for k, v in busy.most_common(11) if k not in ('relay-live', 'load')))
