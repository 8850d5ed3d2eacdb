package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

const keyLife, mostRounds = 10 * time.Second, 12

// expiryScript restarts every node more often than keys expire. It judges by the true time: a key
// may be missing from a scan only if its last put was sent at least keyLife before that scan ended.
func expiryScript(full bool) Script {
	script := Script{nodes: 3, settings: StormSettings, play: func(r *run) error {
		c, err := r.dialInternal()
		if err != nil {
			return err
		}
		defer c.Close()
		e := &expiring{r: r, c: c, prefix: "expiring/" + r.prefix, sent: map[string]time.Time{}}
		if err := r.insistOn("policy", "set", "--prefix", e.prefix, "--expire-after", keyLife.String()); err != nil {
			return err
		}
		writing, stopWriting := context.WithCancel(r.ctx)
		var workers errgroup.Group
		workers.Go(func() error { return e.write(writing) })
		workers.Go(func() error { return e.watch(writing) })
		r.startWorkload()
		r.startReshaping()
		err = errors.Join(e.restartAll(sized(full, mostRounds, 3), full), r.heal())
		stopWriting()
		if err := errors.Join(err, workers.Wait()); err != nil {
			return err
		}
		r.measure("%d keys expired while no node had been up for %v, the youngest after %v", e.gone, keyLife, rounded(e.youngest))
		if e.gone == 0 {
			return errors.New("no key expired between the restarts")
		}
		return e.awaitEmpty()
	}}
	if full {
		script.build = buildWithSkew
	}
	return script
}

type expiring struct {
	r      *run
	c      *client.Client
	prefix string

	mu sync.Mutex
	// sent has the time of each key's last acknowledged put, until it is seen to be gone.
	sent map[string]time.Time
	// allDown is when no node last ran. gone counts the keys that were missed less than keyLife later.
	allDown  time.Time
	gone     int
	youngest time.Duration
}

func (e *expiring) someGone() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.gone > 0
}

// restartAll goes on for longer if no key has expired yet, since slow nodes serve for less of each round.
func (e *expiring) restartAll(rounds int, wrongClock bool) error {
	r, random := e.r, e.r.random(60)
	nodes := r.cluster.Nodes()
	for round := 0; round < rounds || round < mostRounds && !e.someGone(); round++ {
		r.kill(nodes...)
		first, late := nodes, nodes[:0]
		if wrongClock && round%3 == 1 { // beside one other node, a clock that is behind gives new keys timestamps that are already due
			skew := []time.Duration{-8760 * time.Hour, 8760 * time.Hour}[round/3%2]
			r.note("set the clock of %v off by %v", nodes[2], skew)
			if err := errors.Join(setSkew(nodes[2], skew), sleep(r.ctx, keyLife)); err != nil {
				return err
			}
			first, late = nodes[1:], nodes[:1]
		}
		e.mu.Lock()
		e.allDown = time.Now()
		e.mu.Unlock()
		s := strike{r, random, nodes[random.IntN(3):], time.Second}
		if err := errors.Join(r.start(first...), sleep(r.ctx, 4*time.Second), r.start(late...), s.pause(1), sleep(r.ctx, 4*time.Second)); err != nil {
			return err
		}
	}
	return nil
}

// write puts new keys, and others again at about the time when they are due.
func (e *expiring) write(ctx context.Context) error {
	random := e.r.random(61)
	for i := 0; sleep(ctx, 10*time.Millisecond) == nil; i++ {
		n := i
		if i%2 == 0 {
			n = random.IntN(i + 1)
		}
		key, sent := fmt.Sprintf("%s%02d/%d", e.prefix, n%100, n), time.Now()
		if _, err := e.c.Put(ctx, []byte(key), make([]byte, 50)); err == nil {
			e.mu.Lock()
			e.sent[key] = sent
			e.mu.Unlock()
		}
	}
	return nil
}

func (e *expiring) watch(ctx context.Context) error {
	for sleep(ctx, 100*time.Millisecond) == nil {
		if _, err := e.look(ctx); err != nil {
			return err
		}
	}
	return nil
}

// look judges one scan, and reports whether it found no key.
func (e *expiring) look(ctx context.Context) (empty bool, _ error) {
	e.mu.Lock()
	missing := maps.Clone(e.sent)
	e.mu.Unlock()
	span := keys.Prefix([]byte(e.prefix))
	page, err := e.c.Scan(ctx, span.Start, span.End, client.Snapshot(), client.KeysOnly(), client.Limit(1<<20))
	if err != nil || page.More {
		return false, nil
	}
	for _, item := range page.Items {
		delete(missing, string(item.Key))
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for key, sent := range missing {
		age := time.Since(sent)
		if age < keyLife {
			return false, fmt.Errorf("%s expired within %v of its put", key, age)
		} else if time.Since(e.allDown) < keyLife {
			e.gone, e.youngest = e.gone+1, min(cmp.Or(e.youngest, age), age)
		}
		if e.sent[key] == sent {
			delete(e.sent, key)
		}
	}
	return len(page.Items) == 0, nil
}

func (e *expiring) awaitEmpty() error {
	ctx, cancel := context.WithTimeout(e.r.ctx, keyLife+settleLimit)
	defer cancel()
	for sleep(ctx, 100*time.Millisecond) == nil {
		if empty, err := e.look(ctx); empty || err != nil {
			return err
		}
	}
	return errors.New("some keys never expired")
}
