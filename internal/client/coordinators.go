package client

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
)

// Any node can coordinate a transaction, but two that want the same keys take turns with them. So every client sends all its
// transactions to the first store that answers and is fit, until that asks it to spread them. No answer depends on that.

const (
	// A node that is unfit to coordinate is asked again after passOver.
	passOver = 250 * time.Millisecond
	// The list of nodes is fetched again if it is older than listLasts, while there are transactions.
	listLasts = time.Second
)

// candidates is the cluster's nodes, in the order of their stores' IDs. Bystanders come last, since they may be far from the leaders.
// One whose home would have five voters comes first, since a session whose home is lost keeps its keys locked.
type candidates struct {
	c        *Client
	list     atomic.Pointer[[]candidate]
	listed   atomic.Int64 // mono
	fetching atomic.Bool
	// fetches counts those that found no node to use. It belongs to whoever set fetching.
	fetches   int
	standIns  standIns
	spreading spreading
	// ticketed is the node that was last asked for a ticket.
	ticketed atomic.Pointer[node]

	mu sync.Mutex
	// waiting has the transactions that found no node to use. One timer runs while there are any.
	waiting []*call
}

type candidate struct {
	store               uint64
	node                *node
	bystander, safeHome bool
}

// learn takes the answer to a question about everyone.
func (cs *candidates) learn(b *addressBook, addresses []*seampb.Address) {
	var list []candidate
	for _, a := range addresses {
		if s, ok := b.stores()[a.Store]; ok {
			list = append(list, candidate{a.Store, s.node, a.Bystander, a.SafeHome})
		}
	}
	slices.SortFunc(list, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(protowire.EncodeBool(a.bystander), protowire.EncodeBool(b.bystander)),
			cmp.Compare(protowire.EncodeBool(b.safeHome), protowire.EncodeBool(a.safeHome)), cmp.Compare(a.store, b.store))
	})
	if len(list) > 0 {
		cs.list.Store(&list)
	}
}

// choose returns the first node that may coordinate, or the last of so many after it, or nil.
func (cs *candidates) choose(now time.Duration, skip int) (chosen *node) {
	if list := cs.list.Load(); list != nil {
		skip %= len(*list)
		for _, candidate := range *list {
			if n := candidate.node; n.mayCoordinate(now) {
				if chosen, skip = n, skip-1; skip < 0 {
					break
				}
			}
		}
	}
	cs.refresh(now, listLasts, chosen == nil)
	return chosen
}

// refresh has the list fetched if it is older than some age, or has no node to use.
func (cs *candidates) refresh(now, age time.Duration, needed bool) {
	if (needed || now > time.Duration(cs.listed.Load())+age) && cs.fetching.CompareAndSwap(false, true) {
		go cs.fetch(needed)
	}
}

// sequencer returns the node to ask for a ticket, or nil. It need not be fit to coordinate.
// It is the last that leads, since every change holds up the adds to busy keys, and the first's load may cost it its leaders.
func (cs *candidates) sequencer(now time.Duration, moveOn bool) *node {
	if last := cs.ticketed.Load(); moveOn && last != nil && !last.local {
		last.noTicketsUntil.Store(int64(now + listLasts))
	}
	if list := cs.list.Load(); list != nil {
		last := leadingIn(*list) - 1
		for i := range *list {
			if n := (*list)[(last-i+len(*list))%len(*list)].node; now >= time.Duration(n.noTicketsUntil.Load()) && n.usable() {
				cs.ticketed.Store(n)
				return n
			}
		}
	}
	return nil
}

func (n *node) mayCoordinate(now time.Duration) bool {
	return now >= time.Duration(n.unfitUntil.Load()) && n.usable()
}

func (cs *candidates) fetch(needed bool) {
	news, err := cs.c.finder.ask(cs.c.lifetime, &seampb.RoutesRequest{Limit: 1, Everyone: true}, cs.fetches)
	if err != nil {
		cs.c.finder.search.failure.Store(&seampb.Error{Message: err.Error()})
	}
	if cs.listed.Store(int64(cs.c.clock.mono())); needed && !news { // the node that was asked may be cut off
		cs.fetches++
		time.Sleep(searchPause)
	}
	cs.fetching.Store(false)
}

// await runs under k.mu, and takes over the call. If each looked for itself, the backlog of an outage would fill the processors.
func (cs *candidates) await(k *call) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting = append(cs.waiting, k); len(cs.waiting) == 1 {
		time.AfterFunc(backoff(k.failures), cs.lookAgain)
	}
}

// lookAgain lets all who wait go if there is one or will be none, and otherwise those that have expired.
func (cs *candidates) lookAgain() {
	now := cs.c.clock.mono()
	found := cs.choose(now, 0) != nil || cs.c.finder.search.salvaged.Load()
	var out []*call
	cs.mu.Lock()
	cs.waiting = slices.DeleteFunc(cs.waiting, func(k *call) bool {
		if !found && k.expired(now) == nil {
			k.failures++
			return false
		}
		out = append(out, k)
		return true
	})
	if len(cs.waiting) > 0 {
		time.AfterFunc(backoff(cs.waiting[0].failures), cs.lookAgain)
	} else {
		cs.waiting = nil
	}
	cs.mu.Unlock()
	attemptAll(out)
}
