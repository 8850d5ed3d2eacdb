"""Keeps a cluster running, turns switches, and reports compactly. A plan imports this."""
import math, mmap, os, random, re, shutil, signal, statistics as st, subprocess as sp, threading, time, urllib.request as u
SMALL = os.environ.get('SMALL')
D = os.environ.get('LAB', '/tmp/lab'); shutil.rmtree(D, ignore_errors=True); os.makedirs(D)
SHM = '/dev/shm/cpu-lab'; shutil.rmtree(SHM, ignore_errors=True); os.makedirs(SHM)
CPUS = ['4', '5', '6', '7'] if SMALL else ['0-7', '8-15', '16-23', '24-31']
ACC, RANGES, RATE, MEM = (300000, 2000, 50000, '1GiB') if SMALL else (6000000, 8000, 550000, '7GiB')
open(SHM + '/k', 'wb').write(bytes(4096)); K = mmap.mmap(os.open(SHM + '/k', os.O_RDWR), 4096)
ADDR = ['127.0.0.1:%d' % (20000 + 2 * i) for i in range(3)]; ALL = ','.join(ADDR)
cfg = dict(bin='bin/bench/seam', env={}, driver='bin/bench/seam')
procs = [None] * 4; rows = []; gcs = []; marks = []; hook = [None]
def cli(*a, at=ALL): return sp.run([cfg['bin'], *a, '--insecure', '--endpoints', at], capture_output=True, text=True)
def get(n, path, t=30): return u.urlopen('http://127.0.0.1:%d%s' % (20001 + 2 * n, path), timeout=t).read()
def wait(n, path='/readyz'):
    for _ in range(600):
        try: return get(n, path)
        except Exception: time.sleep(.1)
    print('never', n, path)
def env(): return dict(os.environ, KNOBS=SHM + '/k', GODEBUG='gctrace=1', **cfg['env'])
def bg(f, *a): t = threading.Thread(target=f, args=a, daemon=True); t.start(); return t
def follow(n, p):
    for l in p.stderr:
        m = re.match(r'gc \d+ .*?: [\d.]+\+([\d.]+)\+.* (\d+)->\d+->(\d+) MB', l)
        if m: gcs.append((len(rows), n, float(m[1]), int(m[2]), int(m[3]), re.search(r'clock, (\S+) ms', l)[1]))
        elif l.startswith('T running'):
            rows.append(dict(v=[int(x) for x in l.split()[2:]], cpu=[cpu(i) for i in range(4)], t=time.time(), steal=int(open('/proc/stat').readline().split()[8]), k=bytes(K[:16])))
            if hook[0]: hook[0]()
        elif not l.startswith('T '): open('%s/%d.log' % (D, n), 'a').write(l)
def cpu(n):
    try: f = open('/proc/%d/stat' % procs[n].pid).read().split(); return (int(f[13]) + int(f[14])) / 100
    except Exception: return 0
def spawn(n, args):
    procs[n] = sp.Popen(['taskset', '-c', CPUS[n], *args], env=dict(env(), NODE=str(n)), stdout=sp.DEVNULL, stderr=sp.PIPE, text=True); bg(follow, n, procs[n])
def start(n):
    spawn(n, [cfg['bin'], 'start', '--insecure', '--data', '%s/n%d' % (D, n), '--listen', ADDR[n], '--http', '127.0.0.1:%d' % (20001 + 2 * n), '--join', ALL, '--machine', 'n%d' % n,
        '--sync-counter-dir', SHM, '--set', 'range.merge-after=2s', '--set', 'range.min-bytes=16KiB', '--set', 'node.memory=' + MEM])
def stop(n, sig=signal.SIGTERM):
    if procs[n] and procs[n].poll() is None: procs[n].send_signal(sig); procs[n].send_signal(signal.SIGCONT); procs[n].wait()
def undrain(n):
    for _ in range(300):
        if cli('node', 'drain', '--cancel', at=ADDR[n]).returncode == 0: break
        time.sleep(.1)
    wait(n)
def up(first=False):
    for n in range(3): start(n)
    for n in range(3): wait(n, '/healthz')
    if first: cli('init', at=ADDR[0]); time.sleep(3)
    for n in range(3): undrain(n)
def down():
    for n in (3, 0, 1, 2): stop(n, signal.SIGKILL)
def drive(secs, rate=None, *more):
    stop(3, signal.SIGKILL); rows.clear(); gcs.clear(); marks.clear()
    spawn(3, [cfg['driver'], 'bench', 'ledger', '--insecure', '--endpoints', ALL, '--accounts', str(ACC), '--ranges', str(RANGES), '--rate', str(RATE if rate is None else rate), '--duration', '%ds' % secs,
        '--archive', '--ask-merge-after', '0', '--reuse', '--seed', '7', '--each-second', '--settle', '2s', *more])
    at(0.25)
def at(s):
    while len(rows) < 4 * s and procs[3].poll() is None: time.sleep(.02)
    if procs[3].poll() is not None: print('driver ended', open(D + '/3.log').read()[-300:])
def mark(m): marks.append((len(rows), m))
def drain(n):
    mark('DRAIN'); r = cli('node', 'drain', at=ADDR[n]); mark('drained' if r.returncode == 0 else 'REFUSED')
def restart(n, away=5):
    drain(n); stop(n); mark('down'); time.sleep(away); start(n); mark('start'); undrain(n); mark('READY')
def cores(a, b, n): return max(b['cpu'][n] - a['cpu'][n], 0) / (b['t'] - a['t'])
def timeline(step=4):
    out = []
    for i in range(step, len(rows), step):
        part = rows[i - step + 1:i + 1]; w = lambda j: max(r['v'][j] for r in part) / 1000
        out.append('%d:%.0f/%.0f/%.0f/%.0f %s' % (i // 4, w(1), w(2), w(3), w(4), ','.join('%.0f' % (10 * cores(rows[i - step], rows[i], n)) for n in range(4)))
            + ''.join(' G%d=%.0f' % g[1:3] for g in gcs if i - step < g[0] <= i) + ''.join(' ' + m[1] for m in marks if i - step < m[0] <= i))
    print('|'.join(out), 'err', rows[-1]['v'][5:7], 'heaps', [g[1:2] + g[3:5] for g in gcs[-4:]], flush=True)
def summary(name, lo, hi=None):
    part = rows[int(4 * lo):int(4 * hi) if hi else None]; q = lambda j, p: sorted(r['v'][j] for r in part)[int(p * (len(part) - 1))] / 1000
    ops = st.mean(r['v'][0] for r in part[1:]); us = lambda ns: sum(cores(a, b, n) for a, b in zip(part, part[1:]) for n in ns) / (len(part) - 1) / ops * 1e6
    print('%s ops=%d us=%.1f drv=%.1f p50=%.1f w99=%.1f/%.1f/%.0f r99=%.1f/%.1f err=%s slow=%.2f%% steal/s=%.0fms' % (name, ops, us(range(3)), us([3]), q(1, .5), q(2, .5), q(2, .9), q(2, 1), q(3, .5), q(3, .9), part[-1]['v'][5:7], 100 * sum(r['v'][7] for r in part) / (ops * 3 / 11 * len(part) / 4), 40 * (part[-1]['steal'] - part[0]['steal']) / len(part)), flush=True)
def slow(lo, hi=None): return sum(r['v'][7] for r in rows[lo:hi])
def now(): return len(rows) / 4
def turn(names, secs, every=1):
    """Draws every switch at random, and prints what each changes, in per cent: CPU, write p50, write p99, read p99."""
    first, before = len(rows), bytes(K[:16])
    def draw():
        if len(rows) % every == 0:
            for k in names: K[k] = random.getrandbits(1)
    hook[0] = draw; at(first / 4 + secs); hook[0] = None; K[:16] = before
    part = [(b['k'], [math.log(max(x, 1e-3)) for x in (sum(cores(a, b, n) for n in range(3)) / max(b['v'][0], 1) * 1e6, *b['v'][1:4])]) for a, b in zip(rows[first + 1:], rows[first + 2:])]
    ks, pairs = list(names), [(a, b) for a, b in zip(part, part[every:])]
    fit = {k: [0] * 4 for k in ks}
    for j in range(4):
        lim = 2.5 * st.median(abs(b[1][j] - a[1][j]) for a, b in pairs)
        for _ in range(12):
            for k in ks:
                e = [(b[0][k] - a[0][k]) * max(-lim, min(lim, b[1][j] - a[1][j] - sum(fit[o][j] * (b[0][o] - a[0][o]) for o in ks))) for a, b in pairs if a[0][k] != b[0][k]]
                fit[k][j] += st.mean(e) if e else 0
    print('; '.join('%s %s' % (names[k], ' '.join('%+.1f' % (100 * x) for x in fit[k])) for k in ks), flush=True)
def prof(n, name, path):
    try: open('%s/%s' % (D, name), 'wb').write(get(n, '/debug/pprof/' + path, 90))
    except Exception as e: print(name, e)
HIDE = r'Syscall|syscall\.|runLoop|Store..(Run|send|SubmitIn)$|worker..run$|[sS]ubmit(Audited|Proved|Group)?$|withStore|poll\.|rawConn|direct(Wr|Re)|runFlushes|Log..Flush|logWriter..flush|(instance|Network|Links)..Send|link..(run|use)|Links..(serve|accept)|session..write|serve(Client|Frames|Stream)|bufio|peekHeader|mcall|park_m|crc32..*[uU]pdate|func[0-9]|gowrap|range[0-9]|prefetch.(Each|Value|Slice)|flushThrough'
def top(name, count, *flags, col=4):
    out = sp.run(['go', 'tool', 'pprof', '-top', '-nodecount', str(count), '-hide', HIDE, *flags, D + '/' + name], capture_output=True, text=True).stdout.splitlines()
    cells = []
    for l in out:
        f = l.split(None, 5)
        if 'accounting' in l: cells.append(l.split(' of ')[-1])
        elif len(f) == 6 and f[1].endswith('%') and f[0] != 'flat' and not re.search(r'func\d|gowrap|range\d', f[5]):
            cells.append(f[col].rstrip('%')[:4] + ' ' + '.'.join(re.sub(r'\[.*\]|[(*)]| .*', '', f[5]).split('/')[-1].split('.')[-2:]))
    print(name, '|'.join(cells), flush=True)
def traced(name, kind, count):
    with open('%s/%s.%s' % (D, name, kind), 'wb') as f: sp.run(['go', 'tool', 'trace', '-pprof=' + kind, D + '/' + name], stdout=f, stderr=sp.DEVNULL)
    top(name + '.' + kind, count, '-cum', *(['-focus', 'Mutex'] if kind == 'sync' else []))
