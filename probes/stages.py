#!/usr/bin/env python3
"""Usage: stages.py STATITE VARIANTS SCENARIO [OPTIONS]. Runs it with probes, and prints each stage's mean in µs by variant."""
import bisect, collections, glob, json, os, shutil, statistics as st, struct, subprocess, sys, tempfile, time
exe, variants, *rest = sys.argv[1:]
V = variants.split(',')
d = tempfile.mkdtemp(dir='/dev/shm'); out = tempfile.mkdtemp(dir=os.environ.get('OUT', '.'))
cmd = [exe, 'run', *rest, '--out', out + '/o']
run = subprocess.Popen(cmd, env=dict(os.environ, PROBE_DIR=d, VARIANTS=variants), stdout=open(out + '/log', 'w'), stderr=subprocess.STDOUT)
def counters():
    c = collections.Counter()
    for pid in os.listdir(d):
        for t in glob.glob(f'/proc/{pid}/task/*'):
            try:
                n = open(t + '/comm').read().strip(); ran, _, slices = map(int, open(t + '/schedstat').read().split())
            except (OSError, ValueError): continue
            c[(int(pid) == run.pid, n, t)] = ran
    return c, list(map(int, open('/sys/block/vda/stat').read().split())), int(open('/proc/stat').readline().split()[8])
cpu = {}; last = None
while run.poll() is None:
    time.sleep(1 - time.time() % 1); sec = int(time.time()) - 1; now = counters()
    if last:
        k = collections.Counter()
        for (lab, n, t), ran in now[0].items():
            if (lab, n, t) in last[0]:
                kind = ('stations' if n.startswith(('station', 'dish', 'link', 'sync')) else 'lab') if lab else 'hosts'
                for x in [kind] + ['live'] * (n == 'live' and not lab): k[x] += (ran - last[0][(lab, n, t)]) / 1e6
        k['writes'], k['flushes'], k['steal'] = now[1][4] - last[1][4], now[1][15] - last[1][15], now[2] - last[2]
        cpu[sec] = k
    last = now
E = collections.defaultdict(lambda: ([], [], []))
hosts = collections.defaultdict(set)
for f in os.listdir(d):
    pid = int(f)
    with open(f'{d}/{f}', 'rb') as h:
        while (b := h.read(24 << 16)) and any(b[:8]):
            for t, w, key in struct.iter_unpack('QQQ', b):
                if not t: continue
                kind, extra, s = w & 255, w >> 8 & 0xffffff, w >> 32
                who = (pid, extra) if kind in (13, 14, 15) else 0 if kind in (1, 17) else pid
                if kind in (2, 7, 13): hosts[kind, s].add(who)
                e = E[kind, s, who]; e[0].append(t // 1000); e[1].append(key); e[2].append(extra)
shutil.rmtree(d)
class Miss(Exception): pass
misses = collections.Counter()
def nxt(kind, s, who, t, key=0, must=True):
    ts, ks, _ = E[kind, s, who]; i = bisect.bisect_left(ts, t)
    while i < len(ts) and ts[i] < t + 40000:
        if ks[i] >= key: return ts[i], ks[i]
        i += 1
    if must: misses[kind] += 1; raise Miss
rows = collections.defaultdict(list)
load = collections.Counter()
for (kind, s, who), (ts, ks, xs) in list(E.items()):
    if kind != 1: continue
    for t1, seq, waited in list(zip(ts, ks, xs))[::3]:
        if t1 // 1000 % 1000 >= 710: continue
        try:
            t2, src = min(((r[0], p) for p in hosts[2, s] if (r := nxt(2, s, p, t1, seq, False))), default=(0, 0))
            t3 = nxt(3, s, src, t2, seq)[0]; t4 = nxt(4, s, src, t3)[0]; t4b = nxt(22, 0, src, t4)[0]; t5 = nxt(5, s, src, t4b)[0]
            t6, I = nxt(6, s, src, t5); t6b = nxt(21, 0, src, t6)[0]
            t10, f = min(((r[0], p) for p in hosts[7, s] if p != src and (r := nxt(10, s, p, t6, I, False))), default=(0, 0))
            t7 = nxt(7, s, f, t6, I)[0]; t8 = nxt(8, 0, f, t7)[0]; t9 = nxt(9, 0, f, t8)[0]; t10b = nxt(21, 0, f, t10)[0]
            t11 = nxt(11, s, src, t10, I)[0]; t12 = nxt(12, s, src, t11, seq)[0]; J = nxt(18, s, src, t12)[1]; t12b = nxt(21, 0, src, t12)[0]
            sts = []
            for w in hosts[13, s]:
                a = nxt(13, s, w, t6, J)[0]; b = nxt(14, 0, w, a)[0]; sts.append((nxt(15, 0, w, b)[0], b, a))
            t15, t14, t13 = max(sts); t16 = max(t15, t12b + 2800); t17 = nxt(17, s, 0, t1, seq)[0]
        except (Miss, ValueError): continue
        rows[V[t1 // 1000000 % len(V)]].append((t1 // 1000000, dict(tick=waited, up=t2 - t1 - 2800, hold=t3 - t2, poll=t4 - t3, strag=t4b - t4, turns=t5 - t4b, send=t6b - t5, hop=t7 - t6b - 3600,
            fwait=t8 - t7, fsync=t9 - t8, ack=t10b - t9, back=t11 - t10b - 3600, emit=t12b - t11, mark=t13 - t12b - 2800, swait=t14 - t13, ssync=t15 - t14, held=t16 - t12b - 2800, vouch=t17 - t16, all=t17 - t1 + waited - 12800)))
order = [v for v in dict.fromkeys(V) if rows[v]]
def line(name, f): print(f'{name:8}' + ''.join(f'{round(f(v)):>7}' for v in order))
print(*rest); line('variant', int)
secs = {v: sorted({s for s, _ in rows[v]})[1:-1] for v in order}
tot = {v: sorted(r['all'] for _, r in rows[v]) for v in order}
mid = {v: [r for _, r in rows[v] if r['all'] <= tot[v][len(tot[v]) * 9 // 10] and r['all'] >= tot[v][len(tot[v]) // 10]] for v in order}
for k in rows[order[0]][0][1] if order else []: line(k, lambda v: st.mean(r[k] for r in mid[v]))
for p in (50, 90, 99): line(f'p{p}', lambda v: tot[v][len(tot[v]) * p // 100])
for k in 'hosts live stations writes flushes steal'.split(): line(k, lambda v: st.median([cpu[s][k] for s in secs[v] if s in cpu] or [0]))
for name, kind in (('rounds', 20), ('logsync', 8), ('stsync', 14)):
    n = collections.Counter(t // 1000000 for (k, _, _), e in E.items() if k == kind for t in e[0])
    line(name, lambda v: st.median([n[s] / .15 for s in secs[v]] or [0]))
if not order: print(sorted(collections.Counter(k for (k, _, _), e in E.items() for t in e[0]).items()), misses)
if not order or os.environ.get('TAIL'): print(open(out + '/log').read()[-int(os.environ.get('TAIL', 1500)):])
shutil.rmtree(out)
