from lab import *
import lab, gctrace
lab.RANGES = 8000; lab.RATE = 130000; lab.MEM = '7GiB'; lab.ALL = ADDR[0]; lab.CPUS[0] = '4-6'; cfg['env'] = {'GOMAXPROCS': '4'}
try:
    start(0); wait(0, '/healthz'); cli('init', at=ADDR[0]); cfg['env'] = {}; drive(40); at(4)
    for i in range(4):
        t = bg(prof, 0, 'tr%d' % i, 'trace?seconds=1'); time.sleep(.4); first = len(rows); K[20] = 1; t.join(); K[20] = 0; at(now() + 1); print([r['v'][2] for r in rows[first - 1:]], gcs[-1])
    prof(0, 'live', 'heap')
finally: down()
for i in range(4): gctrace.report(D + '/tr%d' % i)
