import collections, re, subprocess as sp
def report(path):
    """Says where goroutines were while a collection marked: running/runnable(longest)/assisting(longest), in ms."""
    name, state, began, ended, assist, g = {}, {}, 0, 0, {}, None
    tot = collections.defaultdict(lambda: [0] * 6); stw = []; why = collections.Counter()
    for l in sp.Popen(['go', 'tool', 'trace', '-d=parsed', path], stdout=sp.PIPE, text=True).stdout:
        if l[0] == '\t':
            if g and l[1] != '\t' and not sect: name[g] = l.split()[0].split('/')[-1] if 'runLoop' not in name.get(g, '') and ('Go.func' not in l and 'gowrap' not in l) else name.get(g, '')
            continue
        if l[0] != 'M': sect = l.startswith('Stack') ; continue
        t, g = int(re.search(r'Time=(\d+)', l)[1]) / 1e6, None
        m = re.search(r'GoID=(\d+) (\w+)->(\w+) Reason="(.*?)"', l)
        if m:
            g = m[1]; was, since, reason = state.get(g, (0, t, ''))
            if began and (not ended or since < ended):
                d = min(t, ended or t) - max(since, began); x = tot[g]
                if was == 'Running': x[0] += d
                if was == 'Runnable': x[1] += d; x[2] = max(x[2], d)
                if was == 'Waiting' and reason not in ('select', 'network', 'chan receive', 'sleep', 'system goroutine wait', ''): why[reason] += d
            state[g] = (m[3], t, m[4])
        elif 'Range' in l:
            b = 'RangeBegin' in l
            if 'concurrent mark' in l:
                if b and not began: began = t
                elif began and not ended: ended = t
            elif 'stop-the-world' in l: stw.append(t if b else t - stw.pop())
            elif 'mark assist' in l:
                k = re.search(r'G=(\d+)', l)[1]
                if b: assist[k] = t
                elif k in assist: d = t - assist.pop(k); tot[k][3] += d; tot[k][4] = max(tot[k][4], d)
    kinds = collections.defaultdict(lambda: [0] * 5)
    for k, x in tot.items():
        y = kinds[name.get(k, '?')[-22:]]
        for i in range(5): y[i] = max(y[i], x[i]) if i in (2, 4) else y[i] + x[i]
    print('mark %.0f stw' % (ended - began), ['%.1f' % x for x in stw], {k: round(v) for k, v in why.items()},
        '; '.join('%s %.0f/%.0f(%.0f)/%.0f(%.0f)' % (k, *x) for k, x in sorted(kinds.items(), key=lambda p: -p[1][0] - p[1][1])[:8]), flush=True)
