from lab import *
import lab
lab.RANGES = 8000; lab.RATE = 60000; lab.MEM = '7GiB'; lab.ALL = ADDR[0]; lab.CPUS[0] = '4-6'; cfg['env'] = {'GOMAXPROCS': '4'}
try:
    start(0); wait(0, '/healthz'); cli('init', at=ADDR[0]); cfg['env'] = {}; drive(40); at(3)
    for name in ('calm', 'gc'):
        p = sp.Popen(['perf', 'record', '-q', '-F', '4000', '-g', '-e', 'cpu-clock', '-p', str(procs[0].pid), '-o', D + '/' + name, 'sleep', '5'])
        while p.poll() is None:
            if name == 'gc': K[20] = 1
            time.sleep(.1); K[20] = 0; time.sleep(.15)
    print(gcs[-20:])
finally: down()
