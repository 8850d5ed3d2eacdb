package membership

import (
	"io"
	"net"
	"testing"
)

// The ranges can do without a store that is well, too. So their word is not enough if the folder may be a copy.
func TestNodeDisownsOnlyWhatItRanItself(t *testing.T) {
	t.Parallel()
	const successor = 1 << 40
	m := form(newHosts(t, 1))[0]
	ran := &Tenure{Epoch: 2, Boot: 2, Incarnation: 2}
	store := uint64(100)
	for name, c := range map[string]struct {
		addr                 string
		known                *Tenure
		unconfirmed, answers bool
		gone                 bool
	}{
		"it was the last to run the store": {addr: m.addr, known: ran, gone: true},
		"the ranges still name it":         {addr: m.addr, known: ran, unconfirmed: true},
		"it ran at another address":        {addr: "elsewhere", known: ran},
		"the store has started since":      {addr: m.addr, known: &Tenure{Epoch: 3, Boot: 3, Incarnation: 2}},
		"no peer ever admitted it":         {addr: m.addr, known: &Tenure{Epoch: 1, Boot: 1, Incarnation: 1}},
		"another process answers for it":   {addr: m.addr, known: ran, answers: true},
	} {
		store++
		successors, self := []uint64{successor}, m.Membership
		if c.unconfirmed {
			successors = nil
		}
		if c.answers { // at the address that this node was told to advertise
			original := newHosts(t, 1)[0]
			original.store = store
			original.start()
			copied := newHosts(t, 1)[0]
			copied.addr = original.addr
			copied.start()
			self, c.addr = copied.Membership, original.addr
		}
		self.hear([]*Record{{Store: store, Tenure: c.known}})
		old := &Saved{records: &Records{Store: store, Records: []*Record{{Store: store, Tenure: ran, Facts: &Facts{Addr: c.addr}}}}}
		gone := false
		if own := old.RanAt(self.self.addr); own != nil {
			eventually(t, name, func() (settled bool) { // as a node does, it asks again if the store's address was slow
				settled, gone = self.Disown(own, func(uint64) []uint64 { return successors })
				return settled || !c.gone && !c.answers
			})
		}
		if gone != c.gone {
			t.Errorf("%s: gone is %v", name, gone)
		}
	}
	m.Refresh()
	if _, known := m.View().Member(successor); !known {
		t.Error("a survey would not ask the store's successor")
	}
}

func TestNodeDoesNotDisownAStoreThatMayOnlyBeSlow(t *testing.T) {
	t.Parallel()
	m := form(newHosts(t, 1))[0]
	paused := notANode(t, func(c net.Conn) { io.Copy(io.Discard, c); c.Close() })
	old := &Record{Store: 100, Tenure: &Tenure{Epoch: 2, Boot: 2, Incarnation: 2}, Facts: &Facts{Addr: paused.addr}}
	m.hear([]*Record{{Store: old.Store, Tenure: old.Tenure}})
	if settled, gone := m.Disown(old, func(uint64) []uint64 { return []uint64{1} }); settled || gone {
		t.Errorf("settled is %v, and gone is %v", settled, gone)
	}
}

// A running node ends a call unanswered if it is crowded or its store is reopening, and so may anything on the way to it.
func TestOnlyAClosedPortOrAnotherStoreShowsThatAStoreIsAbsent(t *testing.T) {
	t.Parallel()
	hosts := newHosts(t, 3)
	m, successor, reopening := form(hosts[:1])[0], hosts[1], hosts[2]
	successor.start()
	says := func(words string) string {
		return notANode(t, func(c net.Conn) { c.Write([]byte(words)); io.Copy(io.Discard, c); c.Close() }).addr
	}
	store := uint64(100)
	for name, c := range map[string]struct {
		addr   string
		absent bool
	}{
		"a closed port":             {notANode(t, nil).addr, true},
		"another store":             {successor.addr, true},
		"a node between two stores": {reopening.addr, false},
		"a reset":                   {notANode(t, func(c net.Conn) { c.(*net.TCPConn).SetLinger(0); c.Close() }).addr, false},
		"an alert of TLS":           {says("\x15\x03\x03\x00\x02\x02\x2a"), false},
		"another version":           {says("SEAM\xff"), false},
		"no way to dial it":         {"127.0.0.1:65536", false},
	} {
		store++
		old := &Record{Store: store, Tenure: &Tenure{Epoch: 2, Boot: 2, Incarnation: 2}, Facts: &Facts{Addr: c.addr}}
		m.hear([]*Record{{Store: store, Tenure: old.Tenure}})
		var settled, gone bool
		eventually(t, name, func() bool {
			settled, gone = m.Disown(old, func(uint64) []uint64 { return []uint64{1} })
			return settled || !c.absent
		})
		if settled != c.absent || gone != c.absent {
			t.Errorf("%s: settled is %v, and gone is %v", name, settled, gone)
		}
	}
}

// The process crashed between noting the damage and moving the store, and the next one has not met the damage.
func TestNodeDoesNotDisownTheStoreThatItRuns(t *testing.T) {
	t.Parallel()
	m := form(newHosts(t, 1))[0]
	m.mu.Lock()
	own := m.protocol.record(m.store)
	m.mu.Unlock()
	moved := own.CloneVT()
	moved.Facts.Addr = "127.0.0.1:1" // which is closed
	for _, old := range []*Record{own, moved} {
		if settled, gone := m.Disown(old, func(uint64) []uint64 { return []uint64{1} }); !settled || gone {
			t.Errorf("at %s, settled is %v, and gone is %v", old.Facts.Addr, settled, gone)
		}
	}
}

func TestNodeDisownsAnUnusedStoreOnlyIfItWasLetInHereAndHoldsNothing(t *testing.T) {
	t.Parallel()
	const holder = 1 << 40
	hosts := form(newHosts(t, 2))
	m := hosts[1]
	eventually(t, "the news", m.Informed)
	ran := &Tenure{Epoch: 1, Boot: 1, Incarnation: 1}
	store := uint64(100)
	for name, c := range map[string]struct {
		addr             string
		known, meanwhile *Tenure
		holders          []uint64
		gone             bool
	}{
		"it was only let in":               {addr: m.addr, holders: []uint64{holder}, gone: true},
		"the ranges have not spared it":    {addr: m.addr},
		"it was let in at another address": {addr: "elsewhere", holders: []uint64{holder}},
		"it has run in the cluster":        {addr: m.addr, known: ran, holders: []uint64{holder}},
		"it is heard of as they are asked": {addr: m.addr, meanwhile: ran, holders: []uint64{holder}},
	} {
		store++
		m.hear([]*Record{{Store: store, Tenure: c.known, Facts: &Facts{Version: 1, Addr: c.addr}}})
		m.DisownUnused(store, func(uint64) []uint64 {
			m.hear([]*Record{{Store: store, Tenure: c.meanwhile}})
			return c.holders
		})
		m.Refresh()
		if member, _ := m.View().Member(store); member.Excluded != c.gone {
			t.Errorf("%s: gone is %v", name, member.Excluded)
		}
	}
	if _, known := m.View().Member(holder); !known {
		t.Error("a survey would not ask the store that holds the ranges")
	}
}
