#!/usr/bin/env python3
"""prof.py DIR [tree DEPTH MIN | self | grep PATTERN]: shares of collapsed stacks, in percent"""
import sys,glob,re,collections as C
st=C.Counter()
for f in glob.glob(sys.argv[1]+'/*.txt'):
    for l in open(f):
        s,n=l.rsplit(' ',1); fr=s.split(';')
        fr[0]=re.sub(r'[-#_ ]*\d+','',fr[0].split(' tid')[0])
        if 'Compiler' in fr[0]: fr=fr[:1]
        fr=[fr[0]]+[re.sub(r'.*/','',x) for x in fr[1:] if 'Lambda$' not in x]
        st[tuple(fr)]+=int(n)
T=sum(st.values()); print('samples',T)
mode=sys.argv[2]
def tree(items,least,ind=0):
    g=C.defaultdict(list)
    for fr,n in items:
        if fr: g[fr[0]].append((fr[1:],n))
    for k,v in sorted(g.items(),key=lambda kv:-sum(n for _,n in kv[1])):
        t=sum(n for _,n in v)
        if 100*t/T<least: break
        while True:
            c=C.Counter()
            for fr,n in v:
                if fr: c[fr[0]]+=n
            if c and c.most_common(1)[0][1]>.93*t:
                k2=c.most_common(1)[0][0]; v=[(fr[1:],n) for fr,n in v if fr and fr[0]==k2]; k=k.split('>')[0]+'>'+k2
            else: break
        print(' '*ind+f'{100*t/T:.1f} {k}'); tree(v,least,ind+1)
if mode=='tree': tree(list(st.items()),float(sys.argv[3]))
elif mode=='under': tree([(fr[fr.index(sys.argv[3]):],n) for fr,n in st.items() if sys.argv[3] in fr],float(sys.argv[4]))
elif mode=='callers': tree([(fr[:fr.index(sys.argv[3])+1][::-1],n) for fr,n in st.items() if sys.argv[3] in fr],float(sys.argv[4]))
else:
    c=C.Counter()
    for fr,n in st.items(): c[fr[-1]]+=n
    for k,n in c.most_common(int(sys.argv[3])): print(f'{100*n/T:.1f} {k}')
