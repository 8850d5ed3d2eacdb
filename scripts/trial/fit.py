#!/usr/bin/env python3
"""Fits each switch's effect to the ratios of neighboring periods: fit.py DIR..."""
import collections, glob, math, statistics, sys

rows = []
for folder in sys.argv[1:]:
    periods = collections.defaultdict(lambda: [0] * 7)
    for name in glob.glob(folder + "/*"):
        lines = [list(map(int, l.split())) for l in open(name)]
        for a, b in zip(lines, lines[1:]):
            if b[0] == a[0] + 1:
                p = periods[a[0]]
                p[:] = [a[1]] + [x + y - z for x, y, z in zip(p[1:6], b[2:], a[2:])] + [p[6] + 1]
    mixed = {n: p for n, p in periods.items() if p[6] == 3 and p[2] > 2000 and 0.2 < p[3] / p[2] < 0.36}
    print("periods %d, us/op %.2f, ops/period %d, write ms %.2f, sleeps/op %.3f" % (len(mixed), *(statistics.median(f(p) for p in mixed.values()) for f in
          (lambda p: p[1] / p[2] / 1e3, lambda p: p[2], lambda p: p[4] / p[3] / 1e6, lambda p: p[5] / p[2]))))
    value = lambda p: [math.log(x) for x in (p[1] / p[2], p[2], p[4] / p[3], (p[5] + 1) / p[2])]
    rows += [(p[0], mixed[n + 1][0], [b - a for a, b in zip(value(p), value(mixed[n + 1]))]) for n, p in mixed.items() if n + 1 in mixed]
bits = [i for i in range(32) if any((a ^ b) >> i & 1 for a, b, _ in rows)]
X = [[(b >> i & 1) - (a >> i & 1) for i in bits] for a, b, _ in rows]
fits = []
for k in range(4):
    beta, res = [0.0] * len(bits), [r[2][k] for r in rows]
    for _ in range(60):
        clip = 2 * statistics.median(map(abs, res))
        for j in range(len(bits)):
            step = sum(x[j] * max(-clip, min(clip, r)) for x, r in zip(X, res)) / sum(x[j] ** 2 for x in X)
            beta[j] += step
            res = [r - x[j] * step for x, r in zip(X, res)]
    fits.append((beta, clip / math.sqrt(len(rows) / 2)))
print("switch: cpu/op ops write-time sleeps (%); error", *("%.1f" % (100 * e) for _, e in fits))
for j, i in enumerate(bits):
    print(i, *("%+.1f" % (100 * b[j]) for b, _ in fits))
