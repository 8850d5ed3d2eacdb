package systemapi

// These are the entries of an admin's actions that change no system record, and so cannot be written together with it.

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/system"
	"github.com/seamkv/seam/internal/kv/wire"
)

func actionRecord(trail Trail, e *seampb.AuditEntry, occasion uint64) *seampb.SystemRecord {
	key := string(trail)
	if trail == RangeOps || trail == Refusals { // these come in thousands, and must push out only their like
		key += fmt.Sprintf("%08x/", uint32(xxhash.Sum64(fmt.Appendln(nil, e.By, e.Action))))
	}
	key += fmt.Sprintf("%016x", xxhash.Sum64(fmt.Appendln(nil, e.Time/int64(time.Minute), e.By, e.Action, e.Detail, occasion)))
	return &seampb.SystemRecord{Key: key, Value: wire.Encode(e)}
}

// Audit has an attempt at an action written soon, and never waits. Secure must come before the attempt.
// Entries of one minute and one occasion that agree in all but the port are attempts at one action, on whichever nodes they are made.
func (s *Service) Audit(trail Trail, by *seampb.Actor, action, detail string, occasion uint64) {
	s.unwritten.add(trail, actionRecord(trail, s.entry(by, action, detail), occasion))
}

// Witness is Audit for an action of which a command tells many nodes beforehand. It waits a moment for this one's disk, and for no other.
func (s *Service) Witness(ctx context.Context, by *seampb.Actor, action, detail string, occasion uint64) {
	s.Audit(Admin, by, action, detail, occasion)
	s.log("admin action", s.entry(by, action, detail))
	s.unwritten.mu.Lock()
	own := s.unwritten.saveSoon()
	s.unwritten.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, spoolWithin)
	defer cancel()
	_ = own.wait(ctx) // full disks must not stop a removal, and the node holds the entry
}

// add never drops the new entry. It makes room as the trail would.
func (u *unwritten) add(trail Trail, r *seampb.SystemRecord) {
	u.mu.Lock()
	defer u.mu.Unlock()
	before := u.byTrail[trail]
	held, added := before.Apply(&seampb.SystemUpdate{Puts: []*seampb.SystemUpdate_Put{{Key: r.Key, Value: r.Value, IfAbsent: true}}, Trims: trims})
	if added {
		u.byTrail[trail] = held
		u.dropped.Add(uint64(len(before) + 1 - len(held)))
		u.version.Add(1)
		u.saveSoon()
		signal(u.added)
	}
}

// An Action is under way. If the node is lost before End, the trail has it with an unknown outcome.
type Action struct {
	u      *unwritten
	entry  *seampb.AuditEntry
	unsure *seampb.SystemRecord
}

// Begin is Audit for an action that leaves no entry if it is refused.
func (s *Service) Begin(by *seampb.Actor, action, detail string) *Action {
	u, e := &s.unwritten, s.entry(by, action, detail)
	unsure := e.CloneVT()
	unsure.Detail = withUnsureNote(e.Detail)
	a := &Action{u, e, actionRecord(Admin, unsure, 0)}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.actions[a] = true
	u.version.Add(1)
	return a
}

func withUnsureNote(detail string) string { return strings.TrimPrefix(detail+unsureNote, ", ") }

// Done says that the action has taken effect.
func (a *Action) Done(occasion uint64) { a.u.add(Admin, actionRecord(Admin, a.entry, occasion)) }

// Doubt says that the action has failed, but may yet take effect.
func (a *Action) Doubt() { a.u.add(Admin, a.unsure) }

// End comes last, whatever the outcome.
func (a *Action) End() {
	a.u.mu.Lock()
	defer a.u.mu.Unlock()
	delete(a.u.actions, a)
	a.u.version.Add(1)
	a.u.settled = true
	signal(a.u.added)
}

// Secure returns once the node's entries can outlast a crash, or its disk. If it fails, a request that has yet to begin must be refused.
// A first range that serves can stand in for the files. So full disks stop no delete, and a cluster can be rid of nodes that were lost before they voted.
func (s *Service) Secure() error {
	err := s.Share()
	if err != nil && s.writeAtOnce() == nil {
		return nil
	}
	return err
}

// writeAtOnce puts the entries in the trail, with those of all that is under way.
func (s *Service) writeAtOnce() error {
	ctx, cancel := context.WithTimeout(context.Background(), callWithin)
	defer cancel()
	briefly, cancel := context.WithTimeout(ctx, shareWithin)
	defer cancel()
	if _, err := s.ask(briefly, nil, system.UsedKey); err != nil { // a leader with no majority would log the write, to commit it after the refusal
		return err
	}
	u := &s.unwritten
	u.mu.Lock()
	unanswered := u.unanswered(nil)
	u.mu.Unlock()
	if err := s.writeEntries(ctx, unanswered); err != nil {
		return err
	}
	return s.Flush(ctx)
}

// withoutSettled leaves out the doubt about an action whose outcome is among the entries.
func withoutSettled(entries []*seampb.AuditEntry) []*seampb.AuditEntry {
	id := func(e *seampb.AuditEntry, detail string) string {
		return fmt.Sprintln(e.Time, e.Node, e.Action, detail)
	}
	settled := map[string]bool{}
	for _, e := range entries {
		settled[id(e, withUnsureNote(e.Detail))] = true
	}
	return slices.DeleteFunc(entries, func(e *seampb.AuditEntry) bool { return settled[id(e, e.Detail)] })
}
