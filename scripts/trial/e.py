from lab import *
import lab; lab.RANGES = 3000; lab.RATE = 50000; lab.ACC = 200000
try:
    up(True); drive(80); at(6)
    get(1, '/debug/pprof/heap?gc=1'); prof(1, 'h0', 'heap?gc=1'); get(0, '/debug/pprof/heap?gc=1'); prof(0, 'g0', 'heap?gc=1')
    ts = [bg(prof, n, 'drain%d' % n, 'profile?seconds=4') for n in (0, 1)]; drain(0); [t.join() for t in ts]
    get(1, '/debug/pprof/heap?gc=1'); prof(1, 'h1', 'heap?gc=1'); get(0, '/debug/pprof/heap?gc=1'); prof(0, 'g1', 'heap?gc=1'); undrain(0); at(22); timeline()
    for n in [0, 1, 2, 0, 1, 2]:
        first = len(rows); t = int(time.time() * 1000) % 1000000; lead = [re.search(rb'\nseam_leaders (\d+)', get(i, '/metrics'))[1] for i in range(3)]
        procs[n].send_signal(signal.SIGSTOP); at(now() + 3); procs[n].send_signal(signal.SIGCONT); at(now() + 5)
        print('freeze', n, t, lead, max(r['v'][8] for r in rows[first:]) // 1000, [r['v'][2] // 1000 for r in rows[first:first + 20]], flush=True)
finally: down()
top('drain0', 50, '-cum'); top('drain1', 50, '-cum'); top('h1', 30, '-cum', '-sample_index=alloc_space', '-base', D + '/h0'); top('g1', 30, '-cum', '-sample_index=alloc_space', '-base', D + '/g0')
