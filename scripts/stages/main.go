// Probe conducts the switches of a trial, and sums up what package probe has recorded.
package main

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	p "github.com/seamkv/seam/internal/base/probe"
)

var (
	dir       = os.Getenv("DIR")
	length    = flag.Float64("for", 10, "seconds of traffic")
	trials    = flag.Float64("trials", 1e6, "the second at which switches begin to turn")
	masks     = flag.String("masks", "0", "")
	nodes     = flag.Int("nodes", 3, "")
	trialsEnd = flag.Float64("until", 0, "")
	plan      = flag.String("plan", "", "SECOND:MASK ...")
	base      = flag.Int64("base", 0, "")
	forced    = flag.Bool("collect", true, "")
	phases    = flag.String("phases", "", "")
	seconds   = flag.Bool("seconds", false, "")
	start     int64
)

const ms, sec = 1e6, 1e9

type span struct {
	from, to int64
	a, b     int
	in, send int64
}
type spans []span

// overlap is for spans that are in order and apart.
func (s spans) overlap(from, to int64) (sum int64) {
	for _, x := range s.within(from, to) {
		sum += min(x.to, to) - max(x.from, from)
	}
	return sum
}
func (s spans) within(from, to int64) spans {
	i := sort.Search(len(s), func(i int) bool { return s[i].to > from })
	j := i
	for j < len(s) && s[j].from < to {
		j++
	}
	return s[i:j]
}
func (s spans) longest(from, to int64) (l span) {
	for _, x := range s.within(from, to) {
		if x.to-x.from > l.to-l.from {
			l = x
		}
	}
	return l
}
func (s spans) lengths(from, to int64) (l []float64) {
	for _, x := range s.within(from, to) {
		l = append(l, x.ms())
	}
	return l
}
func (s span) ms() float64 { return float64(s.to-s.from) / ms }

type process struct {
	marks, syncs, excl, collects spans
	rounds, wakes                [8]spans
	begun, ended                 [8][]int64
	tasks                        [16]spans
	usage                        []p.Event
}
type request struct {
	t                   [p.Fetched + 1]int64
	class, node, worker int
	stages              []float64
	total               float64
}

var procs [4]process
var all [3][]*request

func q(l []float64, f float64) float64 {
	if len(l) == 0 {
		return 0
	}
	slices.Sort(l)
	return l[min(int(f*float64(len(l))), len(l)-1)]
}

func between(class int, from, to int64) []*request {
	l := all[class]
	at := func(t int64) int { return sort.Search(len(l), func(i int) bool { return l[i].t[p.Due] >= t }) }
	return l[at(from):at(to)]
}
func totals(rs []*request) (l []float64) {
	for _, r := range rs {
		l = append(l, r.total)
	}
	return l
}

func load() {
	files, _ := filepath.Glob(dir + "/*.events")
	reqs := map[uint64]*request{}
	for _, f := range files {
		n := int(filepath.Base(f)[0] - '0')
		pr := &procs[n]
		var part [8]p.Event
		var begun, ended [8][]int64
		for _, e := range unsafe.Slice((*p.Event)(p.Map(f, p.Most*24)), p.Most) {
			if e.Kind == 0 {
				if e.T == 0 {
					if part[7].B++; part[7].B > 1000 {
						break
					}
				}
				continue
			}
			if e.GC && e.Kind != p.Acked && e.Kind != p.Due && e.Kind != p.Began && e.Kind != p.Sent {
				if m := len(pr.marks) - 1; m >= 0 && e.T < pr.marks[m].to+200*ms {
					pr.marks[m].to = max(pr.marks[m].to, e.T)
				} else {
					pr.marks = append(pr.marks, span{from: e.T, to: e.T + 1})
				}
			}
			s := span{from: int64(e.ID), to: e.T, a: int(e.A), b: int(e.B)}
			switch e.Kind {
			case p.Round:
				s.in, s.send = int64(part[e.A].ID), int64(part[e.A].B)*1000
				pr.rounds[e.A] = append(pr.rounds[e.A], s)
			case p.RoundPart:
				part[e.A] = e
			case p.RoundWake:
				pr.wakes[e.A] = append(pr.wakes[e.A], s)
			case p.WriteBegun:
				begun[e.A] = append(begun[e.A], e.T)
			case p.WriteEnded:
				if len(ended[e.A]) < len(begun[e.A]) {
					ended[e.A] = append(ended[e.A], e.T)
				}
			case p.Sync:
				pr.syncs = append(pr.syncs, s)
			case p.Exclusive:
				pr.excl = append(pr.excl, s)
			case p.Collect:
				pr.collects = append(pr.collects, s)
			case p.Task:
				pr.tasks[e.A] = append(pr.tasks[e.A], s)
			case p.Usage:
				pr.usage = append(pr.usage, e)
			default:
				r := reqs[e.ID]
				if r == nil {
					r = new(request)
					reqs[e.ID] = r
				}
				if r.t[e.Kind] == 0 {
					r.t[e.Kind] = e.T
				}
				switch e.Kind {
				case p.Due:
					r.class = int(e.A)
				case p.Submitted:
					r.node = n
				case p.Handled:
					r.worker = int(e.A)
				}
			}
		}
		for w := range begun {
			pr.begun[w], pr.ended[w] = append(pr.begun[w], begun[w][:len(ended[w])]...), append(pr.ended[w], ended[w]...)
		}
	}
	for _, r := range reqs {
		t, pr := r.t, &procs[r.node]
		if t[p.Due] == 0 || r.class > 2 {
			continue
		}
		marks := []int64{t[p.Due], t[p.Began], t[p.Sent], t[p.Submitted]}
		if r.class == 0 {
			var begun, durable, round int64
			if i, _ := slices.BinarySearch(pr.begun[r.worker], t[p.Handled]); i < len(pr.begun[r.worker]) {
				begun, durable = pr.begun[r.worker][i], pr.ended[r.worker][i]
			}
			if in := pr.rounds[r.worker].within(t[p.Answered], t[p.Answered]+1); len(in) > 0 {
				round = in[0].from
			}
			marks = append(marks, t[p.Enqueued], t[p.Handled], begun, durable, t[p.Acked], round)
		}
		marks = append(marks, t[p.Answered], t[p.Received], t[p.Done])
		at := marks[0]
		for _, m := range marks[1:] {
			m = min(max(m, at), t[p.Done])
			r.stages, at = append(r.stages, float64(m-at)/ms), m
		}
		r.total = float64(t[p.Done]-t[p.Due]) / ms
		all[r.class] = append(all[r.class], r)
	}
	for c := range all {
		slices.SortFunc(all[c], func(a, b *request) int { return cmp.Compare(a.t[p.Due], b.t[p.Due]) })
	}
}

func means(rs []*request) (s string) {
	if len(rs) == 0 {
		return
	}
	for i := range rs[0].stages {
		sum := 0.
		for _, r := range rs {
			sum += r.stages[i]
		}
		s += fmt.Sprintf(" %.2f", sum/float64(len(rs)))
	}
	return s
}

// cause is the first that overlaps a third of the request's time.
func cause(r *request) string {
	from, to := r.t[p.Due], r.t[p.Done]
	third := (to - from) / 3
	long := func(s spans, least int64) (sum int64) {
		for _, x := range s.within(from, to) {
			if x.to-x.from > least {
				sum += min(x.to, to) - max(x.from, from)
			}
		}
		return sum
	}
	some := func(f func(*process) int64) bool { return max(f(&procs[1]), f(&procs[2]), f(&procs[3])) > third }
	own := &procs[r.node]
	switch {
	case r.stages[1] > r.total/3:
		return "retry"
	case own.marks.overlap(from-20*ms, to) > third:
		return "ownGC"
	case procs[0].marks.overlap(from-20*ms, to) > third:
		return "driverGC"
	case r.class < 2 && some(func(x *process) int64 { return x.marks.overlap(from-20*ms, to) }):
		return "peerGC"
	case r.stages[0] > r.total/3:
		return "driverLag"
	case r.class == 0 && long(own.syncs, 3*ms) > third:
		return "ownSync"
	case r.class == 0 && r.stages[7] > r.total/3 && some(func(x *process) int64 { return long(x.syncs, 3*ms) }):
		return "peerSync"
	case own.excl.overlap(from, to) > third:
		return "exclusive"
	case r.t[p.Fetched] != 0:
		return "fetch"
	case own.collects.overlap(from, to) > third:
		return "sweep"
	case r.class == 0 && long(own.rounds[r.worker], 2.5*ms) > third:
		return "longRound"
	case r.class == 0 && long(own.wakes[r.worker], 1*ms) > third:
		return "runnable"
	}
	return fmt.Sprint("stage", slices.Index(r.stages, slices.Max(r.stages)))
}

func causes(rs []*request, least int) (s string) {
	count := map[string]int{}
	for _, r := range rs {
		count[cause(r)]++
	}
	var names []string
	for name := range count {
		names = append(names, name)
	}
	slices.SortFunc(names, func(a, b string) int { return count[b] - count[a] })
	for _, name := range names {
		if share := 100 * count[name] / len(rs); share >= least {
			s += fmt.Sprintf(" %s %d", name, share)
		}
	}
	return s
}

func (pr *process) used(from, to int64) (user, sys, faults float64) {
	var last p.Event
	for _, e := range pr.usage {
		if last.T >= from && e.T <= to && e.ID > last.ID {
			user, sys, faults = user+float64(e.ID>>32-last.ID>>32), sys+float64(uint32(e.ID)-uint32(last.ID)), faults+float64(e.B-last.B)
		}
		last = e
	}
	d := float64(to-from) / 1000
	return user / d, sys / d, faults / d * 1e6
}

func table(name string, from, to int64) {
	fmt.Printf("== %s\n", name)
	for c, title := range []string{"W", "R", "F"} {
		rs := slices.Clone(between(c, from, to))
		if len(rs) < 200 {
			continue
		}
		slices.SortFunc(rs, func(a, b *request) int { return cmp.Compare(a.total, b.total) })
		l, n := totals(rs), len(rs)
		fmt.Printf("%s %.1f/%.1f/%.1f/%.1f typ%s\n slow%s |%s\n", title, q(l, .5), q(l, .9), q(l, .99), q(l, .999), means(rs[n*45/100:n*55/100]), means(rs[n*99/100:]), causes(rs[n*99/100:], 3))
	}
	if rs := between(0, from, to); len(slowOf(rs, 10)) > 0 {
		slow := slowOf(rs, 10)
		fmt.Printf("over 10 ms: %.2f%%%s |%s\n", 100*float64(len(slow))/float64(len(rs)), means(slow), causes(slow, 2))
	}
	for n := range procs {
		pr := &procs[n]
		user, sys, faults := pr.used(from, to)
		fmt.Printf("n%d u%.1f s%.1f flt%.0f gc%.1f%%", n, user, sys, faults, 100*float64(pr.marks.overlap(from, to))/float64(to-from))
		if d := float64(to - from); n > 0 {
			var rounds, wakes []float64
			var busy, waking, in, send, cpu, wall, moved, most, bytes, twice float64
			for w := range 6 {
				rounds, wakes = append(rounds, pr.rounds[w].lengths(from, to)...), append(wakes, pr.wakes[w].lengths(from, to)...)
				own := float64(pr.rounds[w].overlap(from, to))
				busy, most, waking = busy+own, max(most, own), waking+float64(pr.wakes[w].overlap(from, to))
				for _, r := range pr.rounds[w].within(from, to) {
					if in, send = in+float64(r.in), send+float64(r.send); r.b >= 0 {
						cpu, wall = cpu+float64(r.b)*1000, wall+float64(r.to-r.from)
					} else {
						moved += float64(r.to - r.from)
					}
				}
			}
			for _, s := range pr.syncs.within(from, to) {
				bytes, twice = bytes+float64(s.b), twice+float64(s.a)
			}
			syncs, excl := pr.syncs.lengths(from, to), pr.excl.lengths(from, to)
			fmt.Printf(" rnd %.0f/s %.2f/%.1f/%.1f busy%.0f(max%.0f in%.0f send%.0f cpu%.0f moved%.0f) wake%.0f%% %.2f/%.1f sync %.0f/s %.0f%% %.2f/%.1f/%.1f %.0fMB/s 2x%.0f%% ex %.0f/s %.1f/%.1f",
				float64(len(rounds))/6/d*sec, q(rounds, .5), q(rounds, .99), q(rounds, .999), busy/6/d*100, most/d*100, in/busy*100, send/busy*100, cpu/wall*100, moved/busy*100,
				waking/6/d*100, q(wakes, .5), q(wakes, .99), float64(len(syncs))/d*sec, float64(pr.syncs.overlap(from, to))/d*100, q(syncs, .5), q(syncs, .99), q(syncs, .999), bytes/d*1000, twice/float64(len(syncs))*100,
				float64(len(excl))/d*sec, q(excl, .5), q(excl, 1))
		}
		fmt.Println()
	}
}

func slowOf(rs []*request, limit float64) (slow []*request) {
	for _, r := range rs {
		if r.total > limit {
			slow = append(slow, r)
		}
	}
	return slow
}

func main() {
	flag.Parse()
	sw := (*[8]atomic.Int64)(p.Map(dir+"/switches", 4096))
	for sw[0].Store(*base); start == 0; start = cmp.Or(sw[2].Load(), sw[3].Load()) {
		time.Sleep(10 * time.Millisecond)
	}
	sw[3].Store(start)
	at := func(s float64) int64 { return start + int64(s*sec) }
	until := func(s float64) { time.Sleep(time.Duration(at(s) - p.Now())) }
	stat := func() string {
		b, _ := os.ReadFile("/proc/stat")
		v, _ := os.ReadFile("/proc/vmstat")
		_, out, _ := strings.Cut(string(v), "pgpgout")
		return strings.SplitN(string(b), "\n", 2)[0] + " out" + strings.SplitN(out, "\n", 2)[0]
	}
	before := stat()
	_ = os.WriteFile("/tmp/stages.began"+os.Getenv("SUFFIX"), nil, 0o644)
	list := strings.Split(*masks, ",")
	order := slices.Clone(list)
	turns := map[string]spans{}
	for i, s := 0, *trials; s+.5 <= cmp.Or(*trialsEnd, *length); i, s = i+1, s+.5 {
		if i%len(list) == 0 {
			rand.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
		}
		mask := order[i%len(list)]
		n, _ := strconv.ParseInt(mask, 10, 64)
		until(s)
		sw[0].Store(n)
		if *forced {
			sw[1].Store(int64(4*i + 1 + i/len(list)%*nodes))
		}
		turns[mask] = append(turns[mask], span{from: at(s + .03), to: at(s + .49)})
	}
	var episodes spans
	for _, step := range strings.Fields(*plan) {
		var s, mask int
		fmt.Sscanf(step, "%d:%d", &s, &mask)
		until(float64(s))
		sw[0].Store(int64(mask))
		if n := len(episodes); n > 0 {
			episodes[n-1].to = at(float64(s))
		}
		episodes = append(episodes, span{from: at(float64(s)), to: at(*length), a: mask})
	}
	until(*length)
	fmt.Printf("%s\n%s\n", before, stat())
	until(*length + 1)
	sw[2].Store(0)
	load()
	end := *length
	for _, e := range episodes {
		rs := between(0, e.from, e.to)
		fmt.Printf("from %d mask %d p50/99/99.9 %.1f/%.0f/%.0f R %.0f F %.0f seconds' worth over 10, 20, 50, 100:", (e.from-start)/sec, e.a, q(totals(rs), .5), q(totals(rs), .99), q(totals(rs), .999), q(totals(between(1, e.from, e.to)), .99), q(totals(between(2, e.from, e.to)), .99))
		for _, limit := range []float64{10, 20, 50, 100} {
			fmt.Printf(" %.2f", float64(len(slowOf(rs, limit)))/float64(len(rs))*e.ms()/1000)
		}
		fmt.Print("\n writes' share in each second of the node that was away:")
		away := episodes.index(e)%3 + 1
		for t := e.from; t < e.to; t += sec {
			n, rs := 0, between(0, t, t+sec)
			for _, r := range rs {
				if r.node == away {
					n++
				}
			}
			fmt.Printf(" %d", 100*n/max(len(rs), 1))
		}
		fmt.Println()
	}
	fmt.Println("W: lag retry toNode route inbox propose ownSync follower wake apply reply judge; R: lag retry toNode node reply judge")
	table("all", start, at(end))
	for _, ph := range strings.Fields(*phases) {
		var a, b float64
		fmt.Sscanf(ph, "%g-%g", &a, &b)
		table(ph, at(a), at(b))
	}
	var phase [20]int
	var lagged []string
	last := int64(0)
	for _, r := range between(2, at(1), at(end)) {
		if r.stages[0] > 3 {
			phase[(r.t[p.Due]-start)/(50*ms)%20]++
			if r.t[p.Due] > last+30*ms && len(lagged) < 40 {
				lagged = append(lagged, fmt.Sprintf("%.3f:%.0f", float64(r.t[p.Due]-start)/sec, r.stages[0]))
			}
			last = r.t[p.Due]
		}
	}
	fmt.Println("lagged", phase, lagged)
	background(start, at(end))
	for s := 0.; s < *length && *seconds; s++ {
		if rs := between(0, at(s), at(s+1)); q(totals(rs), .99) > 10 {
			slow := slowOf(rs, 10)
			fmt.Printf("second %.0f p50 %.1f p99 %.0f slow %d%%:%s\n", s, q(totals(rs), .5), q(totals(rs), .99), 100*len(slow)/len(rs), causes(slow, 10))
		}
	}
	fmt.Print("p99s")
	for s := 0.; s < *length; s++ {
		if int(s)%10 == 0 {
			fmt.Printf(" [%.0f]", s)
		}
		fmt.Printf(" %.0f", q(totals(between(0, at(s), at(s+1))), .99))
	}
	fmt.Print("\nGCs node@s mark/p99 while sweeping liveMB worst:")
	for n := range procs {
		for _, m := range procs[n].marks.within(at(*trialsEnd), at(end)) {
			c := procs[n].collects.longest(m.from, m.to)
			fmt.Printf(" %d@%.1f %.0f/%.0f %d %.0f;", n, float64(m.from-start)/sec, m.ms(), q(totals(between(0, m.to+50*ms, m.to+400*ms)), .99), c.b, q(totals(between(0, m.from, m.to)), .99))
		}
	}
	fmt.Println("\nworst quarter seconds: slow writes, p99, stages; each node's cores, longest round(in,send,cpu), sync, exclusive")
	var quarters spans
	for t := start; t < at(end); t += 250 * ms {
		quarters = append(quarters, span{from: t, to: t + 250*ms, a: len(slowOf(between(0, t, t+250*ms), 10))})
	}
	slices.SortFunc(quarters, func(a, b span) int { return b.a - a.a })
	var shown spans
	for _, x := range quarters {
		if x.a > 0 && len(shown) < 14 && !slices.ContainsFunc(shown, func(y span) bool { return max(x.from-y.from, y.from-x.from) < sec }) {
			shown = append(shown, x)
		}
	}
	slices.SortFunc(shown, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, x := range shown {
		rs := between(0, x.from, x.to)
		fmt.Printf("%.2f %d%% %.0f%s |%s |", float64(x.from-start)/sec, 100*x.a/len(rs), q(totals(rs), .99), strings.NewReplacer(".00", "", " 0.", " .").Replace(means(slowOf(rs, 10))), causes(slowOf(rs, 10), 15))
		for n := 1; n < 4; n++ {
			var l span
			for _, rounds := range procs[n].rounds {
				if r := rounds.longest(x.from, x.to); r.ms() > l.ms() {
					l = r
				}
			}
			user, sys, _ := procs[n].used(x.from-125*ms, x.to+125*ms)
			fmt.Printf(" %.1f+%.1f r%.0f(%d,%d,%d) s%.0f x%.0f;", user*1.1, sys*1.1, l.ms(), l.in/ms, l.send/ms, l.b/1000, procs[n].syncs.longest(x.from, x.to).ms(), procs[n].excl.longest(x.from, x.to).ms())
		}
		fmt.Println()
	}
	for n := 1; n < 2; n++ {
		fmt.Printf("n%d tasks kind:count,ms/s,longest", n)
		for k, tasks := range procs[n].tasks {
			sum, most := 0., 0.
			for _, t := range tasks {
				sum, most = sum+t.ms(), max(most, t.ms())
			}
			if len(tasks) > 0 {
				fmt.Printf(" %d:%d,%.0f,%.0f", k, len(tasks), sum / *length, most)
			}
		}
		fmt.Println()
	}
	for _, mask := range list {
		var calm, reads, marks, p99s []float64
		var slow []*request
		var worst []float64
		var cpu float64
		for _, t := range turns[mask] {
			mid := t.to
			if *forced {
				mid = t.from + 800*ms
			}
			l := totals(between(0, t.from, mid))
			calm, p99s, reads = append(calm, l...), append(p99s, q(l, .99)), append(reads, q(totals(between(1, t.from, mid)), .99))
			worst = append(worst, float64(int(q(totals(between(0, mid, t.to)), .99))))
			slow = append(slow, slowOf(between(0, mid, t.to), 10)...)
			for n := 1; n < 4; n++ {
				user, sys, _ := procs[n].used(t.from, mid)
				cpu += user + sys
				marks = append(marks, procs[n].marks.lengths(mid, t.to)...)
			}
		}
		if n := len(turns[mask]); n > 0 {
			_, _ = worst, slow
			over := func(l float64) (n float64) {
				for _, x := range calm {
					if x > l {
						n++
					}
				}
				return 100 * n / float64(len(calm))
			}
			fmt.Printf("mask %s x%d W %.2f/%.2f/%.1f usual p99 %.1f over7 %.2f over10 %.2f R %.1f cores %.2f\n", mask, n, q(calm, .5), q(calm, .9), q(calm, .99), q(p99s, .5), over(7), over(10), q(reads, .5), cpu/float64(n))
		}
	}
}

func (s spans) index(e span) int { return slices.Index(s, e) }

// background compares the milliseconds in which so many tasks of each kind ran, on all nodes.
func background(from, to int64) {
	for _, kind := range []int{3, 4, 8, 9, 10, 11} {
		running := make([]int, (to-from)/ms+1)
		for n := 1; n < 4; n++ {
			for _, t := range procs[n].tasks[kind] {
				for m := max(t.from-from, 0) / ms; m <= (min(t.to, to)-from)/ms; m++ {
					running[m]++
				}
			}
		}
		var count, slow, syncs, squares [4]float64
		for _, r := range between(0, from, to) {
			k := min(running[(r.t[p.Due]-from)/ms], 3)
			if count[k]++; r.total > 10 {
				slow[k]++
			}
		}
		for _, s := range procs[1].syncs.within(from, to) {
			k := min(running[max(s.from-from, 0)/ms], 3)
			syncs[k], squares[k] = syncs[k]+s.ms(), squares[k]+s.ms()*s.ms()
		}
		fmt.Printf("task %d share/slow/sync:", kind)
		for k := range count {
			if count[k] > 0 {
				fmt.Printf(" %d: %.0f%%/%.1f%%/%.1f", k, 100*count[k]/float64(len(between(0, from, to))), 100*slow[k]/count[k], squares[k]/syncs[k])
			}
		}
		fmt.Println()
	}
}
