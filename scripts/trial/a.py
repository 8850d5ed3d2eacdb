from lab import *
N = {0: 'procs', 1: 'spin', 3: 'direct', 4: 'nolend', 5: 'yield', 6: 'linkgap', 7: 'fetch', 8: 'sendgap'}
S = .3 if SMALL else 1
try:
    up(True); drive(140 * S + 20)
    at(10); t = bg(restart, 0); at(12.5); prof(1, 'away', 'profile?seconds=3')
    while not any(m[1] == 'start' for m in marks): time.sleep(.1)
    time.sleep(3); prof(1, 'heap0', 'allocs'); a = bg(prof, 0, 'back', 'profile?seconds=3'); prof(1, 'catch', 'profile?seconds=3'); t.join(); at(44 * S + 1)
    timeline(); x = len(rows) / 4
    turn(N, 36 * S); summary('three', x); drain(2); stop(2); time.sleep(2); x = len(rows) / 4
    turn(N, 40 * S); summary('two', x); prof(1, 'tr', 'trace?seconds=1'); print([(g[0] // 4,) + g[1:] for g in gcs])
    down(); shutil.rmtree(D + '/n0'); shutil.rmtree(D + '/n1'); shutil.rmtree(D + '/n2')
    import lab; lab.ACC //= 2
    cfg['env'] = {'WORKERS': '4'}; up(True); drive(42 * S + 10); at(10); restart(0); at(38 * S); timeline()
    down()
    top('away', 90, '-cum'); top('catch', 110, '-cum'); top('back', 60, '-cum'); traced('tr', 'sched', 30); traced('tr', 'sync', 40)
finally: down()
