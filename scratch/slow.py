# slow.py OUT_DIR: the slowest resumptions of a run, with the timeouts that were asked for
import json,sys
ev=[json.loads(l) for l in open(sys.argv[1]+'/events.jsonl')]
ids={e['session']:e['id'] for e in ev if e['event']=='created'}
def txt(e):
    n=e.get('notice')
    if isinstance(n,dict):
        k,v=next(iter(n.items()))
        if k=='CopyFailed': return v[:85].replace(' ','',0).replace(', ',',').replace('Some','')
        if k=='TookOver': return 'Took%s'%('F' if v['fenced_from'] is not None else '')
        if k=='Fencing': return 'Fence>%s:%s'%(v['to'],v['why'])
        if k in('Hot','DeltaSyncing','Paused'): return k
out=[];rows=[]
for f in (e for e in ev if e['event']=='fault'):
    t=f['at_s']; hs=[e['handover'] for e in ev if e['event']=='handover' and t-.05<e['handover']['at_s']<t+2.5 and not e['handover']['planned']]
    if hs: p=sorted(h['pause_ms'] for h in hs); out.append('%d:%d/%d/%d'%(t,len(p),p[len(p)//2],p[-1])); rows.append((p[-1],t,f,max(hs,key=lambda h:h['pause_ms'])))
s=' '.join(out)+'\nLATE '+' '.join('%d:h%d:%s'%(e['at_s'],e['host'],txt(e).split()[1]) for e in ev if (txt(e) or '').startswith('LATE'))[:350]+'\n'
for p,t,f,h in sorted(rows,key=lambda r:-r[0])[:5]:
    es=[e for e in ev if e.get('id')==ids[h['session']] and txt(e) and t-.5<e['at_s']<h['at_s']+.02 and not txt(e).startswith('LATE')]
    asks=[e for e in es if txt(e).startswith('ASK')][-1:]; asks=[e for e in es if txt(e).startswith('ASK') and e['at_s']<t+.02][-1:]
    s+='@%d h%s %dms: '%(t,f['hosts'],p)+'; '.join('%d h%d %s'%((e['at_s']-t)*1e3,e['host'],txt(e)) for e in es if e in asks or not txt(e).startswith('ASK'))[:420]+'\n'
print(s[:1900])
