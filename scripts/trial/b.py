from lab import *
N = {6: 'linkgap', 8: 'sendgap', 9: 'gather200', 10: 'ackswake', 11: 'acksuncorked', 13: 'timers8'}
R = 1 if SMALL else 8
try:
    up(True); drive(40 if SMALL else 230); at(2); get(1, '/debug/pprof/heap?gc=1'); prof(1, 'h0', 'heap?gc=1'); at(4); turn(N, 5 * R); summary('turns', 4)
    pairs = [(b['steal'] - a['steal'], b['v'][7], b['v'][4]) for a, b in zip(rows[16:], rows[17:])]
    print('steal:n/slow/lag', [(s, len(p), st.median(x[1] for x in p), st.median(x[2] for x in p)) for s in range(6) for p in [[x for x in pairs if min(x[0], 5) == s]] if p])
    got = {}
    for late in (1, 0) * (1 if SMALL else 3):
        K[2] = late; x = now(); at(x + 4); summary('late%d' % late, x + 1)
    get(1, '/debug/pprof/heap?gc=1'); prof(1, 'h1', 'heap?gc=1'); print('h1 at', now(), [(g[0] // 4,) + g[1:] for g in gcs if g[0] > 16])
    for i in range(2):
        t = bg(prof, i, 'tr%d' % i, 'trace?seconds=1'); time.sleep(.4); K[20 + i] = 1; t.join(); K[20 + i] = 0
    for i in range(R):
        kind, n = i % 2, i // 2 % 3
        K[0] = kind; at(now() + .5); first, g = len(rows), len(gcs); K[20 + n] = 1; at(now() + 1); K[20 + n] = 0
        got.setdefault(kind, []).append((slow(first), [(x[2], x[5]) for x in gcs[g:]]))
    K[0] = 0; prof(1, 'live', 'heap')
    for kind in got: print('GC', kind, [x[0] for x in got[kind]], [x[1] for x in got[kind]][:5])
    for i, pace in enumerate([4] if SMALL else [1, 4, 10, 1]):
        K[12] = pace; first = len(rows); marks.clear(); restart(i % 3, 4); at(first / 4 + 24)
        m = {x[1]: x[0] for x in marks}
        print('pace', pace, 'ready', (m['READY'] - m['start']) / 4, 'slow drain/away/back', slow(first, m['down']), slow(m['down'], m['start']), slow(m['start']),
            'p50', [max(r['v'][1] for r in rows[j:j + 4]) // 1000 for j in range(m['start'], len(rows) - 3, 4)], 'k', [slow(j, j + 4) // 1000 for j in range(m['start'], len(rows) - 3, 4)],
            'gc', [((g[0] - m['start']) // 4, g[1]) for g in gcs if g[0] > first], 'steal', rows[-1]['steal'] - rows[first]['steal'], flush=True)
    K[12] = 0; summary('all', 4)
    drive(25 if SMALL else 62, RATE * 6 // 10); at(3)
    for n in [0, 1] if SMALL else [0, 1, 2, 0, 1, 2]:
        first = len(rows); procs[n].send_signal(signal.SIGSTOP); at(now() + 3); procs[n].send_signal(signal.SIGCONT); at(now() + 5)
        print('freeze', n, max(r['v'][8] for r in rows[first:]) // 1000, [max(r['v'][2] for r in rows[j:j + 4]) // 1000 for j in range(first + 8, len(rows) - 3, 4)], flush=True)
    summary('freezes', 1)
    down(); import gctrace; gctrace.report(D + '/tr0'); gctrace.report(D + '/tr1'); top('h1', 60, '-sample_index=alloc_space', '-base', D + '/h0', col=1); top('live', 25, '-sample_index=inuse_space', col=0); top('live', 25, '-sample_index=inuse_objects', col=1)
finally: down()
