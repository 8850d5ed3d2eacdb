//go:build system

package main

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/ops/local"
)

var disasterPrefix = flag.String("disasters", "death and reboot", "play those whose names begin so; each takes about 12 s")

func killAtOnce(nodes ...*local.Node) {
	var wg sync.WaitGroup
	for _, n := range nodes {
		wg.Go(n.Kill)
	}
	wg.Wait()
}

func boot(t *testing.T, nodes ...*local.Node) {
	for _, n := range nodes {
		must(t, n.ForgetSyncCounter())
		must(t, n.Start(t.Context()))
	}
}

// lag leaves a node behind for longer than an election takes.
func lag(n *local.Node) {
	n.Kill()
	time.Sleep(3 * time.Second)
}

// Each disaster strikes under load, and the salvage follows it. n is in a random order.
var disasters = []struct {
	name     string
	from, to int
	harm     harm
	strike   func(s shell, n []*local.Node, dir string)
}{
	{"death and reboot", 3, 3, noLoss, func(s shell, n []*local.Node, _ string) {
		killAtOnce(n[0], n[1])
		boot(s.T, n[1])
	}},
	{"death and reboot beside a laggard", 3, 1, noLoss, func(s shell, n []*local.Node, _ string) {
		lag(n[2])
		killAtOnce(n[0], n[1])
		boot(s.T, n[1])
		must(s.T, n[2].Start(s.Context()))
	}},
	{"power cut kills one of five", 5, 3, noLoss, func(s shell, n []*local.Node, _ string) {
		killAtOnce(n...)
		boot(s.T, n[1:]...)
	}},
	{"lone node", 1, 5, noLoss, func(shell, []*local.Node, string) {}},
	{"interrupted commands", 3, 1, noLoss, func(s shell, n []*local.Node, dir string) {
		for i := range 8 {
			first, second := s.command("salvage", "--yes", "--to", dir), s.command("salvage", "--yes", "--to", dir)
			must(s.T, first.Start())
			must(s.T, second.Start())
			time.Sleep(rand.N(time.Duration(i+1) * 60 * time.Millisecond))
			first.Process.Kill()
			n[i%3].Kill()
			second.Process.Kill()
			first.Wait()
			second.Wait()
			must(s.T, n[i%3].Start(s.Context()))
		}
	}},
	{"pause", 3, 1, noLoss, func(s shell, n []*local.Node, dir string) {
		n[0].Pause()
		s.salvage(dir, "--yes")
		n[0].Resume()
		time.Sleep(2 * time.Second) // whatever it acknowledges now is not in the files
		n[0].Kill()
	}},
	{"death beside an old disk", 3, 1, oldDisk, func(s shell, n []*local.Node, _ string) {
		n[1].Kill()
		old, err := n[1].Copy()
		must(s.T, errors.Join(err, n[1].Start(s.Context())))
		lag(n[2])
		killAtOnce(n[0], n[1])
		must(s.T, n[1].Restore(old))
		boot(s.T, n[1], n[2])
	}},
	{"two of three", 3, 1, lostDisks, func(_ shell, n []*local.Node, _ string) { killAtOnce(n[0], n[1]) }},
	{"two of three beside a laggard", 3, 1, lostDisks, func(s shell, n []*local.Node, _ string) {
		lag(n[2])
		killAtOnce(n[0], n[1])
		must(s.T, n[2].Start(s.Context()))
	}},
	{"two of five beside a laggard", 5, 1, lostDisks, func(s shell, n []*local.Node, _ string) {
		lag(n[2])
		killAtOnce(n[0], n[1])
		must(s.T, n[2].Start(s.Context()))
	}},
	{"three of five", 5, 1, lostDisks, func(_ shell, n []*local.Node, _ string) { killAtOnce(n[:3]...) }},
}

func TestSalvageKeepsWhatCallersWereTold(t *testing.T) {
	for _, d := range disasters {
		t.Run(d.name, func(t *testing.T) {
			if !strings.HasPrefix(d.name, *disasterPrefix) {
				t.Skip("-disasters leaves it out")
			}
			old, s := startCluster(t, local.Config{Nodes: d.from})
			s.ok("range", "split", "c", "f", "i", "l", "o", "r", "u", "x")
			dir, nodes, stop := t.TempDir(), old.Nodes(), newPayer(old, s).pay()
			rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			time.Sleep(time.Duration(d.from) * 600 * time.Millisecond)
			d.strike(s, nodes, dir)
			report := decode[losses](s, "doubtful transactions", "salvage", "--to", dir, "--yes")
			sent := stop()
			killAtOnce(nodes...)

			r := newPayer(startCluster(t, local.Config{Nodes: d.to}))
			if r.restore(dir); d.harm == noLoss {
				r.ok("doubt", "clear", "", "")
			}
			r.ok("open")
			report.checkLegs(t, r.applied())
			report.judge(t, sent, r.applied(), d.harm)
			r.repeat(sent, func(p *payment) bool {
				return d.harm != noLoss || report.lists(p.id) && !report.spanMayLack(p.id, 0, oldDisk) // an undecided ID in a sound span
			})
			report.judge(t, sent, r.applied(), d.harm)
			r.check()
		})
	}
}

// repeat sends every request ID again. Each must be confirmed, and with its first answer, unless it may be unknown.
func (r *payer) repeat(sent []*payment, mayBeUnknown func(*payment) bool) {
	var g errgroup.Group
	g.SetLimit(32)
	for _, p := range sent {
		if p.id == "" {
			continue
		}
		g.Go(func() error {
			ctx, cancel := context.WithTimeout(r.Context(), waitTimeout)
			defer cancel()
			switch at, err := r.send(ctx, p); {
			case err != nil && (!mayBeUnknown(p) || !strings.Contains(err.Error(), "unknown")):
				r.Errorf("the repeat of %+v got %v", *p, err)
			case err == nil && p.at != 0 && at != p.at:
				r.Errorf("the repeat of %+v was applied at %d", *p, at)
			case err == nil:
				p.at = at
			}
			return nil
		})
	}
	g.Wait()
}
