"""late.py PROBES OUT: what the slowest inputs met."""
import sys, json, bisect, re, collections as C, csv
r = json.load(open(sys.argv[2] + '/report.json'))
def q(s, *k): return '/'.join('-' if s[x] is None else f'{s[x]:.1f}' for x in k)
print('seed', r['seed'], 'pause', r['pause_ms']['count'], q(r['pause_ms'], 'p50', 'p95', 'max'), 'switch', q(r['switch_ms'], 'p50', 'p95'), 'control', q(r['control_ms'], 'p50', 'p95', 'p99'),
  'above', q(r['above_floor_ms'], 'p50', 'p99', 'p999'), 'us', round(r['cost_us_per_input']), 'lab', round(r['lab']['cores'], 1), 'refusals', r['refusals'], 'links late', q(r['lab']['emulator_lateness_ms'], 'p99', 'p999'))
late, stalls, notices = [], [], []
for l in open(sys.argv[1]):
    w = l.split(); t, d = float(w[0]), float(w[1])
    if w[2] == 'late': late.append((t - d, t, int(w[6]), float(w[7])))
    elif w[2] == 'notice': notices.append((t, w[6]))
    else: stalls.append((t, d, w[2] + (':' + re.sub(r'[-\d]+$', '', w[5]) if w[2] == 'rx' else ''), w[3], w[6:]))
if not late: sys.exit()
late.sort(); stalls.sort()
end = max(x[0] for x in late if x[3] < 100); begin = late[0][0] + 4000; end -= 1500
episodes, last = [], {}
for a, b, s, e in late:
    if not begin < a < end: continue
    it = last.get(s)
    if it and a < it[4] + 10:
        it[4] = a
        if e > it[3]: it[0], it[1], it[3] = a, b, e
    else: last[s] = it = [a, b, s, e, a]; episodes.append(it)
real = [s for s in stalls if not s[2].startswith('x-') and begin < s[0] < end]; ends = [s[0] for s in real]
takes = sorted(t for t, n in notices if n == 'TookOver')
rows, worst = C.defaultdict(lambda: [0, 0, 0]), []
for a, b, s, e, _ in episodes:
    near = real[bisect.bisect(ends, a):bisect.bisect(ends, b + .2)]
    kinds = C.defaultdict(float)
    for t, d, k, p, x in near: kinds[k] = max(kinds[k], min(d, t - a))
    top = sorted(kinds.items(), key=lambda it: -it[1])
    fence = bisect.bisect(takes, a) != bisect.bisect(takes, b)
    k = 'fence' if fence else top[0][0] if top and top[0][1] > e * .4 else 'several' if top else 'none'
    for i, lim in enumerate((3, 5, 7)): rows[k][i] += e > lim
    worst.append((e, a, k, top))
print('late by >3/5/7:', ', '.join(f"{k} {'/'.join(map(str, v))}" for k, v in sorted(rows.items(), key=lambda it: -it[1][1])[:9]))
by = C.defaultdict(list)
for t, d, k, p, x in real: by[k].append(d)
print('steps >1/3/5,max:', ', '.join(f"{k} {len(v)}/{sum(x > 3 for x in v)}/{sum(x > 5 for x in v)},{max(v):.0f}" for k, v in sorted(by.items(), key=lambda it: -sum(x > 3 for x in it[1]))[:11]))
turns = [(d, float(x[0]), int(x[1])) for t, d, k, p, x in real if k == 'turn' and d > 3]
if turns: print('turns>3: wall %.1f cpu %.1f events %.1f' % tuple(sum(c) / len(c) for c in zip(*turns)))
#print('>5 per 10 s:', [sum(1 for e, a, *_ in worst if e > 5 and i <= (a - begin) / 1e4 < i + 1) for i in range(int((end - begin) / 1e4) + 1)])
parts = [list(map(int, s[4])) for s in stalls if s[2] == 'x-parts' and begin < s[0] < end]
if parts: print(len(parts), 'rounds>2: recv handle mail poll act cpu events actions', *(sum(c) // len(c) for c in zip(*parts)))
print('pauses', *sorted(f"{float(x['pause_ms']):04.1f}/{float(x['switch_ms']):.1f}/{float(x['gap_ms']):.1f}" for x in csv.DictReader(open(sys.argv[2] + '/handovers.csv')) if x['pause_ms'] and x['switch_ms'])[::-2])
shown = []
for e, a, k, top in sorted(worst, reverse=True):
    if len(shown) >= int(sys.argv[3]): break
    if any(abs(a - x) < 40 for x in shown): continue
    shown.append(a)
    print(f'{(a - begin) / 1e3:.1f}s +{e:.0f} x{sum(abs(a - w[1]) < 20 for w in worst)}', 'F' * (k == 'fence'), *(f'{k}={d:.0f}' for k, d in top[:4]))
