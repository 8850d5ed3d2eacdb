package membership

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
)

// A store that its node has set aside as damaged counts as a wiped one: whoever needs its answer waits for it, or for an
// operator. Only once every range has confirmed that it does without the store does the node declare it gone.
//
// The folder may be a bad backup of a store that is well, even if it has run for a while. So the peers must also know
// the store in the folder's own incarnation and of no later start, and no other process may answer for it. Silence
// at its address shows nothing, and nor does a call that breaks off: the port must be closed, or another store must answer.
//
// A refill can outlast the process. So the folder keeps each such store's last record of itself in damagedFile, until the
// matter is settled. That is only the question: a restart, or a copy of the file, still needs all the proof.
const damagedFile = "DAMAGED"

// RanAt returns the last record that the folder's store made of itself, or nil if it ran at another address.
func (s *Saved) RanAt(addr string) *Record {
	own := s.record(s.Store())
	if own.GetFacts().GetAddr() != addr {
		return nil
	}
	return &Record{Store: own.Store, Tenure: own.Tenure, Facts: &Facts{Addr: addr}}
}

// Damaged returns what SaveDamaged was last given. If that is lost, those stores are left to an operator.
func (f Folder) Damaged() []*Record {
	damaged := new(Records)
	if readFile(f.FS, f.Dir, damagedFile, damaged) != nil {
		return nil
	}
	return damaged.Records
}

// SaveDamaged replaces the list of stores that the folder has set aside, and may yet declare gone.
func (f Folder) SaveDamaged(damaged []*Record) error {
	if len(damaged) > 0 {
		return writeFile(f.FS, f.Dir, damagedFile, &Records{Records: damaged})
	}
	return removeFile(f.FS, f.Dir, damagedFile)
}

// admittedIn reports whether the peers' record shows a store in the incarnation that r
// has. That of a copy which nobody let in is in no peer's record.
func (r *Record) admittedIn(now *Record) bool {
	return now.Tenure != nil && now.Tenure.Incarnation == r.Tenure.GetIncarnation()
}

// succeededIn reports whether the peers' record shows a store to have started since r, or an
// operator to have removed it. Either way its ranges may have gone on without some write of its.
func (r *Record) succeededIn(now *Record) bool {
	if now.gone() && !now.Mark.Disowned {
		return true
	}
	return r.Tenure != nil && now.Tenure != nil && now.Tenure.supersedes(r.Tenure)
}

// Disown declares gone a store that this node has set aside. old is what RanAt returned then. replacedBy returns
// the stores that hold the ranges, if those confirm that the old one is not among them, and otherwise nil.
// Disown reports whether the matter is settled, and whether the store is gone.
func (m *Membership) Disown(old *Record, replacedBy func(store uint64) []uint64) (settled, gone bool) {
	known := func() *Record {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.protocol.record(old.Store)
	}
	var successors []uint64
	if old.admittedIn(known()) {
		successors = replacedBy(old.Store)
	}
	switch {
	case old.succeededIn(known()) || old.Store == m.self.store: // a crash came before it was moved, and it has opened again
		return true, false
	case successors == nil:
		return false, false
	}
	switch stores, err := m.storesAt(m.ctx, old.Facts.GetAddr()); {
	case slices.Contains(stores, old.Store):
		return true, false
	case len(stores) == 0 && err != nil:
		return false, false
	}
	gone = m.disown(old.Store, successors)
	return gone, gone
}

// DisownUnused declares gone a store that this node discarded before it had joined anything, if a founder had let it in
// and would wait for it for ever. It reports whether the matter is settled.
//
// The folder may be an old copy or a machine image, whose original did join, and the peers may have forgotten that. So the roster
// only raises the question. sparedBy returns the stores that hold the ranges, if those show that they do without this one, and otherwise nil.
func (m *Membership) DisownUnused(store uint64, sparedBy func(store uint64) []uint64) (settled bool) {
	onlyLetIn := func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		known := m.protocol.record(store)
		return known.Tenure == nil && known.Facts.GetAddr() == m.self.addr
	}
	if !m.Informed() {
		return false
	} else if !onlyLetIn() {
		return true
	}
	holders := sparedBy(store)
	return holders != nil && onlyLetIn() && m.disown(store, holders)
}

// disown reports whether a store is durably gone. Whoever hears of that also hears of its successors.
func (m *Membership) disown(store uint64, successors []uint64) bool {
	news := []*Record{{Store: store, Mark: &Mark{Kind: Mark_GONE, Disowned: true}}}
	for _, successor := range successors {
		news = append(news, &Record{Store: successor})
	}
	m.hear(news)
	return m.save() == nil
}

// storesAt returns the stores that answer at an address, and an error unless every host of that name
// has answered or has refused the connection.
func (m *Membership) storesAt(ctx context.Context, addr string) (stores []uint64, doubt error) {
	name, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	hosts, doubt := net.DefaultResolver.LookupHost(ctx, name) // a dial by name would report only the first one's error
	for _, host := range hosts {
		if p, err := m.reach(ctx, 0, net.JoinHostPort(host, port)); err == nil {
			stores = append(stores, p.Store)
		} else if !errors.Is(err, syscall.ECONNREFUSED) {
			doubt = err
		}
	}
	return stores, doubt
}
