# limp.py OUT_DIR: the worst wait under each fault, and what the sessions did in the worst ones
import json,sys
ev=[json.loads(l) for l in open(sys.argv[1]+'/events.jsonl')]
ids={str(e['id']):e['session'] for e in ev if e['event']=='created'}
fs=[e for e in ev if e['event']=='fault']; rows=[]
for f,g in zip(fs,fs[1:]+[{'at_s':1e9}]):
    ss=[(e['latency_ms']['max'] or 0,e['at_s'],e['latency_ms']['p99'] or 0) for e in ev if e['event']=='second' and f['at_s']<e['at_s']<g['at_s']]
    if ss: rows.append((max(ss),f,g,sum(s[2]>100 for s in ss)))
w=lambda f:f['what'].replace('target=','').replace(' for=8s','').replace('chance=','').replace('from=everyone ','').replace('direction=','').replace('runs_ms=','').replace('period_ms=','').replace('sync_ms=','').replace('delay_s=','').replace('source','')
s='; '.join('%s %d@%d/%d'%(w(f),m[0],m[1]-f['at_s'],n) for m,f,g,n in rows)+'\n'
for m,f,g,n in sorted(rows,key=lambda r:-r[0][0])[:3]:
    s+='%s h%s: '%(w(f),f['hosts']); l=[]
    for e in ev:
        if not f['at_s']<e['at_s']<m[1]+1: continue
        t=e['at_s']-f['at_s']; n=e.get('notice')
        if e['event']=='handover' and e['handover']['pause_ms']>300: h=e['handover']; l.append('P%.1f s%d %d>%d %d'%(h['at_s']-f['at_s'],h['session'],h['from'],h['to'],h['pause_ms']))
        elif isinstance(n,dict):
            k,v=next(iter(n.items()))
            if k=='Fencing' and v['why']!='Planned': l.append('%.1f s%d %d>%d%s'%(t,ids[str(e['id'])],e['host'],v['to'],v['why'][:3]))
            if k in('Paused','PassedOver'): l.append('%.1f s%d h%d%s'%(t,ids[str(e['id'])],e['host'],k[:4]))
    s+=','.join(sorted(l,key=lambda x:x[0]!='P'))[:430]+'\n'
print(s[:1950])
