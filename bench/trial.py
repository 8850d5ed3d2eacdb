import glob,sys,math
names='reply link confirm nospin procs nolend gather sync'.split(); levels=[2,2,1,2,2,2,2,3]
def load(d):
    rd=lambda f:{int(l.split()[0]):list(map(float,l.split()[1:])) for l in open(f)}
    drv=rd(glob.glob(d+'/false*')[0]); ns=[rd(f) for f in glob.glob(d+'/true*')]
    rows=[]
    for p in sorted(drv):
        r=drv[p]
        if r[10]<300: continue
        gc=lambda n: p in n and p-1 in n and n[p][1]>n[p-1][1]
        rows.append(dict(lv=r[2:10],y=[sum(n[p][0] for n in ns if p in n)/2e8,r[0]/2e8,r[11],r[12],r[15],r[18],r[10]],gc='g'*any(map(gc,ns))+'d'*gc(drv)))
    return rows[:-1]
def fit(runs):
    cols=[(i,l) for i,n in enumerate(levels) for l in range(1,n)]
    x=lambda r:[r['lv'][i]==l for i,l in cols]
    X=[];Y=[]
    for rows in runs:
        for a,b in zip(rows[6:],rows[7:]):
            X.append([int(q)-int(p) for p,q in zip(x(a),x(b))]); Y.append([math.log(q/p) for p,q in zip(a['y'],b['y'])])
    out=[]
    for k in range(7):
        beta=[0]*len(cols); res=[y[k] for y in Y]
        for _ in range(25):
            c=2*sorted(map(abs,res))[len(res)//2]
            for j in range(len(cols)):
                d=sum(r[j]*max(-c,min(c,e)) for r,e in zip(X,res))/sum(r[j]**2 for r in X)
                beta[j]+=d; res=[e-d*r[j] for r,e in zip(X,res)]
        out.append(beta+[c/math.sqrt(len(X)/3)])
    print('% nodes driver wmean w99 r99 lag rate')
    for j,n in enumerate([names[i]+str(l) for i,l in cols]+['err']): print(n,*['%.1f'%(100*o[j]) for o in out])
rows=load(sys.argv[1])
if 'main' in sys.argv[1]: print(*['%d%s%s'%(r['y'][3],r['gc'],'L'*(r['y'][5]>4)) for r in rows])
print('median',*['%.2f'%sorted(r['y'][k] for r in rows)[len(rows)//2] for k in range(7)])
fit([load(d) for d in sys.argv[2:]])
