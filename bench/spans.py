# Trial: the log's syncs between two Unix times, by what else any node was doing.
import collections, glob, sys
lo, hi = int(sys.argv[2]) * 1000, int(sys.argv[3]) * 1000
state, syncs, busy = bytearray(hi - lo), [], collections.defaultdict(list)
kinds = "FCDGP"
for name in glob.glob(sys.argv[1] + "/*.spans"):
    for line in open(name):
        if not line.endswith("\n"):
            continue
        kind, at, took = line.split()
        at, took = int(at) // 1000 - lo, int(took)
        if 0 <= at < hi - lo:
            if kind == "S":
                syncs.append((at, took))
            else:
                busy[kind].append(took)
                for t in range(at, min(at + took // 1000 + 1, hi - lo)):
                    state[t] |= 1 << kinds.index(kind)
by, time = collections.defaultdict(list), collections.Counter(state)
for at, took in syncs:
    by[state[at]].append(took)
print(" ".join(f"{k} n{len(v)} sum{sum(v)/1e6:.0f}s max{max(v)/1e6:.1f}" for k, v in busy.items()))
for s, n in time.most_common(12):
    v = sorted(by[s]) or [0]
    print("".join(k for i, k in enumerate(kinds) if s >> i & 1) or "-", f"{100*n/len(state):.0f}%", *(f"{v[int(len(v)*q)]/1000:.1f}" for q in (0.5, 0.9, 0.99, 0.999)))
for way in range(3):
    for label, wanted in ("all", 0), ("F", 1), ("C", 2):
        v = sorted(took for at, took in syncs if (at + lo) // 8000 % 3 == way and state[at] & wanted == wanted) or [0]
        print("way", way, label, len(v), *(f"{v[int(len(v)*q)]/1000:.1f}" for q in (0.5, 0.9, 0.99, 0.999)), f"over3ms {sum(t for t in v if t > 3000)/3e6:.1f}s")
