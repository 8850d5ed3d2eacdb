package salvage

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/kv/eval"
	"github.com/seamkv/seam/internal/kv/holds"
	"github.com/seamkv/seam/internal/kv/wire"
	"github.com/seamkv/seam/internal/storage/backup"
	"github.com/seamkv/seam/internal/storage/mvcc"
)

// Visitor is shown a replica's applied data, with no writes, and then its data after each entry of writes.
type Visitor = func(index uint64, entry *wire.Writes, data *eval.State)

// Disk is an ended store. Tails and decisions are applied in batches that are never committed, so it stays as it is.
type Disk struct {
	Engine *mvcc.Engine
	// Replay applies a source's tail to a copy of its replica, and returns the copy's data.
	Replay func(*mvcc.Batch, *Source, Visitor) (*eval.State, error)
	// IsDamage reports whether an error is the fault of what the store holds.
	IsDamage func(error) bool
}

// Examine answers with what each part shows of the attempts that were under way.
func (d Disk) Examine(ctx context.Context, req *Request) (*Response, error) {
	response := &Response{}
	for _, p := range req.Parts {
		found, err := d.examine(p.Source, req.Sought)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return d.failed(p.Source, err)
		}
		response.Attempts = append(response.Attempts, found)
	}
	return response, nil
}

// failed answers with the source if it is damaged, so that another can be tried.
func (d Disk) failed(s *Source, err error) (*Response, error) {
	if !d.IsDamage(err) {
		return nil, err
	}
	s = proto.CloneOf(s)
	s.Reason = err.Error()
	return &Response{Unreadable: s}, nil
}

func (d Disk) examine(s *Source, sought []*seampb.Attempt) (*Attempts, error) {
	found, seen := &Attempts{RequestIds: map[uint64][]byte{}}, map[holds.ID]bool{}
	// A decision is noted when it is made, since the tail may close it too.
	note := func(table *holds.Table, id holds.ID, index uint64, commit *seampb.TxnCommand) {
		decision := table.Decision(id)
		if decision == nil || seen[id] || !s.Span().Contains(decision.Home) {
			return
		}
		if seen[id] = true; index <= s.Committed {
			found.Committed = append(found.Committed, decision.CloneVT())
			return
		}
		logged := &Logged{Decision: decision.CloneVT(), Legs: commit.GetLegs(), Index: index}
		if i := int(commit.GetHeldId()); 0 < i && i <= len(commit.Held) {
			logged.RequestId = commit.Held[i-1].Key
		}
		found.Logged = append(found.Logged, logged)
	}
	var unread error
	prepared := preparedKeys{}
	b := d.Engine.NewBatch()
	data, err := d.Replay(b, s, func(index uint64, entry *wire.Writes, data *eval.State) {
		if entry == nil && len(sought) > 0 {
			unread = found.findRecords(b, s.Span(), sought)
		}
		if len(entry.GetWrites()) == 0 && data.Holds != nil { // which goes for an entry of an older format too
			for _, id := range data.Holds.DecidedBy(math.MaxInt64) {
				note(data.Holds, id, index, nil)
			}
			for h := range data.Holds.Holds().All() {
				found.noteID(h.Nonce, h.Leg)
				prepared.add(h.ID(), h.Leg)
			}
		}
		for _, w := range entry.GetWrites() {
			found.noteID(w.Nonce, w.Txn.GetLegs()...)
			switch step := w.Txn; {
			case step.GetKind() == seampb.TxnCommand_PREPARE:
				prepared.add(holds.IDOf(w), step.GetLegs()...)
			case step.GetKind() == seampb.TxnCommand_COMMIT:
				note(data.Holds, holds.IDOf(w), index, step)
			case step.GetKind() == seampb.TxnCommand_RESOLVE && step.Outcome != nil: // its sender had the home's answer
				proof := &seampb.Decision{Nonce: w.Nonce, Born: w.Born, Outcome: step.Outcome}
				if index > s.Committed {
					proof.Held = prepared[holds.IDOf(w)]
				}
				found.Committed = append(found.Committed, proof)
			}
		}
	})
	if err = errors.Join(err, unread); err != nil {
		return nil, err
	}
	for h := range data.Holds.Clip(s.Span()).Holds().All() {
		if h.Undecided() {
			found.Holds = append(found.Holds, h.Hold)
		}
	}
	found.RequestThreshold = data.RequestThreshold
	return found, nil
}

// preparedKeys are those that each attempt has held in one replica.
type preparedKeys map[holds.ID][]*seampb.Leg

func (p preparedKeys) add(id holds.ID, legs ...*seampb.Leg) {
	for _, l := range legs {
		p[id] = append(p[id], &seampb.Leg{Key: l.Key, End: l.End})
	}
}

func (found *Attempts) noteID(nonce uint64, legs ...*seampb.Leg) {
	for _, l := range legs {
		if isID(l) && !l.Name.Generated {
			found.RequestIds[nonce] = l.Key
		}
	}
}

// findRecords adds the decisions of some attempts, as the applied records of request IDs show them.
func (found *Attempts) findRecords(b *mvcc.Batch, span keys.Span, sought []*seampb.Attempt) error {
	births := map[uint64]int64{}
	for _, a := range sought {
		births[a.Nonce] = a.Born
	}
	view, err := b.Pin(span, mvcc.Tombstones{})
	if err != nil {
		return err
	}
	defer view.Close()
	return view.Records(func(r mvcc.Record) error {
		outcome := eval.OutcomeIn(r)
		if born, ok := births[outcome.GetNonce()]; ok && outcome != nil {
			found.Committed = append(found.Committed, &seampb.Decision{Nonce: outcome.Nonce, Born: born, Outcome: outcome})
			if r.ID.Kind == mvcc.NamedRecord {
				found.RequestIds[outcome.Nonce] = slices.Clone(r.Key)
			}
		}
		return nil
	})
}

// Export writes the parts to a file. The request fixes its name and all that it holds, so one that is there already is kept.
func (d Disk) Export(ctx context.Context, req *Request, to backup.Bucket) (*Response, error) {
	asked, err := proto.Marshal(&Request{Store: req.Store, Incarnation: req.Incarnation, Parts: req.Parts})
	if err != nil {
		return nil, err
	}
	hash := sha256.Sum256(asked)
	name := fmt.Sprintf("salvage-%d-%x.data", req.Store, hash[:12])
	_, err = backup.ReadIndex(ctx, to, name)
	if !errors.Is(err, fs.ErrNotExist) {
		return &Response{File: name}, err
	}
	var reading *Part
	_, err = backup.WriteFile(ctx, to, name, func(w *backup.Writer) error {
		for _, reading = range req.Parts {
			if err := d.export(reading, w); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, fs.ErrExist) { // an interrupted run has just finished it
		_, err = backup.ReadIndex(ctx, to, name)
	} else if err != nil && reading != nil {
		return d.failed(reading.Source, err)
	}
	return &Response{File: name}, err
}

func (d Disk) export(p *Part, w *backup.Writer) error {
	b, span := d.Engine.NewBatch(), p.Source.Span()
	pieces := unprovenPieces{source: p.Source, after: map[string]int64{}}
	data, err := d.Replay(b, p.Source, pieces.visit)
	if err == nil {
		err = p.endHolds(b, data)
	}
	if err != nil {
		return err
	}
	view, err := b.Pin(span, data.Tombstones)
	if err != nil {
		return err
	}
	defer view.Close()
	w.Begin(&backup.Span{
		Start: span.Start, End: span.End, Timestamp: data.Closed, Doubtful: p.Source.Doubtful(),
		RequestThreshold: data.RequestThreshold, CallThreshold: data.CallThreshold, DatedThreshold: data.DatedThreshold, Doubt: data.Doubt,
	})
	var unwritten error
	err = view.Scan(data.Closed, func(item *seampb.Item) bool {
		unwritten = w.Put(item)
		return unwritten == nil
	})
	if err = errors.Join(err, unwritten); err != nil {
		return err
	}
	return eval.RequestRecords(view, data.RequestThreshold, func(r mvcc.Record) error { return w.PutRecord(pieces.mask(r)) })
}

// unprovenPieces finds the pieces of span deletes in a doubtful tail. The next piece's request ID is derived from a
// piece's timestamp, which a deposed leader's log has wrong. A repeat that went by it would delete the rest again.
type unprovenPieces struct {
	source *Source
	closed int64
	// after has the time after which each of their first keys may have such a record.
	after map[string]int64
}

func (u *unprovenPieces) visit(index uint64, entry *wire.Writes, data *eval.State) {
	for _, w := range entry.GetWrites() {
		if _, seen := u.after[string(w.Key)]; !seen && eval.NamesPiece(w) && u.source.Doubtful() && index > u.source.Committed {
			u.after[string(w.Key)] = u.closed
		}
	}
	u.closed = data.Closed
}

// mask returns a record whose outcome is unknown, in place of any that may be such a piece's.
func (u *unprovenPieces) mask(r mvcc.Record) mvcc.Record {
	if after, ok := u.after[string(r.Key)]; ok && r.Timestamp > after {
		r.Data = eval.UnknownRecord(r.Key, r.Timestamp).Data
	}
	return r
}

// endHolds resolves every attempt that holds any of the part's keys, as its leader would.
func (p *Part) endHolds(b *mvcc.Batch, data *eval.State) error {
	outcomes := map[holds.ID]*seampb.Outcome{}
	for _, d := range p.Apply {
		outcomes[holds.ID{Nonce: d.Nonce, Born: d.Born}] = d.Outcome
	}
	data.Holds = data.Holds.Clip(p.Source.Span())
	for _, h := range slices.Collect(data.Holds.Holds().All()) {
		resolve := &seampb.Write{Key: h.Leg.Key, Nonce: h.Nonce, Born: h.Born, Txn: &seampb.TxnCommand{Kind: seampb.TxnCommand_RESOLVE, Outcome: outcomes[h.ID()]}}
		if _, err := eval.Write(b, data, p.Source.Span(), eval.Proposal{}, resolve, nil); err != nil {
			return err
		}
	}
	for _, u := range p.Unknown {
		if err := u.record(b, data); err != nil {
			return err
		}
	}
	return nil
}

// record puts its record above any that the attempt's own Commit has left.
func (u *Unknown) record(b *mvcc.Batch, data *eval.State) error {
	view, err := b.Pin(keys.Only(u.RequestId), mvcc.Tombstones{})
	if err != nil {
		return err
	}
	latest, decided := data.Closed, false
	err = eval.RequestRecords(view, data.RequestThreshold, func(r mvcc.Record) error {
		outcome := eval.OutcomeIn(r)
		latest, decided = max(latest, r.Timestamp), decided || outcome != nil && outcome.Nonce != u.Nonce
		return nil
	})
	if view.Close(); !decided {
		data.PutRequestRecord(b, eval.UnknownRecord(u.RequestId, latest+1))
	}
	return err
}
