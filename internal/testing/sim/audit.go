package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/rangestate"
	"github.com/seamkv/seam/internal/kv/wire"
)

const (
	audited = "things said that were audited"
	// An image is costly, so of the common messages and answers only one in so many is audited.
	auditOneIn = 128
)

// An audit compares what a store says, as it says it, with what a power cut would leave of its disk (R34).
// So it needs no luck with the kills: a message that is early is caught though nothing comes of it.
// It draws no random numbers, and does not change the run.
type audit struct {
	c      *Cluster
	images map[*Node]*image
	// terms has the term of each entry that a leader has sent, by range, leader's term and index.
	terms map[[3]uint64]uint64
	// led has the stores that a leader has written to, by range, term and store.
	led map[[3]uint64]bool
	// leaders has the highest commit index that a leader has sent, and that leader's term, by range.
	leaders map[uint64]leaderWord
	common  int
}

type leaderWord struct{ term, commit uint64 }

func newAudit(c *Cluster) *audit {
	return &audit{c: c, images: map[*Node]*image{}, terms: map[[3]uint64]uint64{}, led: map[[3]uint64]bool{}, leaders: map[uint64]leaderWord{}}
}

// replaced reports whether an entry can never apply, since one of a later term has been committed in its place.
func (a *audit) replaced(rangeID, index, term uint64) bool {
	leader := a.leaders[rangeID]
	return index <= leader.commit && a.terms[[3]uint64{rangeID, leader.term, index}] > term
}

func (a *audit) image(n *Node) (im *image, err error) {
	im, err = takeImage(n, a.images[n], a.replaced)
	a.images[n] = im
	return im, err
}

// picks reports whether to audit something common. It takes all from a store whose log is being held.
func (a *audit) picks(n *Node) bool {
	a.common++
	return a.common%auditOneIn == 0 || n.holding(logWork) != nil
}

// sent audits every vote and every report of a freeze, and some of Raft's other messages.
func (a *audit) sent(p Packet) {
	for _, m := range p.Batch.Messages {
		for i := range m.Entries {
			a.terms[[3]uint64{m.Range, m.Term, m.Index + 1 + uint64(i)}] = m.EntriesTerm
		}
		if m.Kind == wire.Message_APPEND {
			a.led[[3]uint64{m.Range, m.Term, p.Batch.To}] = true
			if m.Commit > a.leaders[m.Range].commit {
				a.leaders[m.Range] = leaderWord{m.Term, m.Commit}
			}
		}
		always := m.Kind == wire.Message_VOTE || m.Kind == wire.Message_VOTE_RESPONSE || m.Control.GetFrozen() != nil
		if !always && (m.Control != nil || !a.picks(p.From)) {
			continue
		}
		a.c.counts.note(audited)
		im, err := a.image(p.From)
		if err == nil {
			err = a.checkMessage(im, p.Batch.From, m)
		}
		if err != nil {
			a.c.Failf("%s sends %s, but on its disk %w", p.From.Name, a.c.Named(describeMessage(m)), err)
			return
		}
	}
}

func (a *audit) checkMessage(im *image, store uint64, m *wire.Message) error {
	if attempt := m.Control.GetFrozen(); attempt != nil {
		// A report may have waited for a round, in which the range moved on.
		if !im.frozen(attempt) && im.tombstones[attempt.Right] == nil && im.states[attempt.Right].GetRange().GetGeneration() <= attempt.Generation {
			return fmt.Errorf("range %d is not frozen", attempt.Right)
		}
		return nil
	}
	log := im.logs[m.Range]
	switch {
	case m.From <= im.tombstones[m.Range].GetReplica():
		return nil
	case log == nil || log.Meta().Replica != m.From:
		return errors.New("there is no such replica")
	}
	meta, vote, upTo := log.Meta(), uint64(0), uint64(0)
	switch {
	case m.Kind == wire.Message_VOTE:
		if vote = m.From; !a.led[[3]uint64{m.Range, m.Term, store}] { // or the term's leader may have replaced the entries since
			upTo = m.Index
		}
	case m.Kind == wire.Message_VOTE_RESPONSE && !m.Reject:
		vote = m.To
	case fromLeader(m):
		vote, upTo = m.From, m.Commit
	case m.Kind == wire.Message_APPEND_RESPONSE && !m.Reject && m.Index > 0:
		upTo = m.Index
	default:
		return nil // it promises nothing
	}
	held, sent := im.term(m.Range, upTo), a.terms[[3]uint64{m.Range, m.Term, upTo}]
	switch {
	case meta.Term > m.Term:
	case meta.Term < m.Term, vote != 0 && meta.Vote != vote:
		return fmt.Errorf("the term is %d, and the vote is for replica %d", meta.Term, meta.Vote)
	case log.LastIndex() < upTo:
		return fmt.Errorf("the log ends at %d", log.LastIndex())
	case m.Kind == wire.Message_APPEND_RESPONSE && im.states[m.Range] == nil:
		return errors.New("the range has no state")
	case held != 0 && sent != 0 && held != sent && m.Kind != wire.Message_VOTE:
		return fmt.Errorf("entry %d is of term %d, and the leader's is of term %d", upTo, held, sent)
	}
	return nil
}

func fromLeader(m *wire.Message) bool {
	return m.Kind == wire.Message_APPEND || m.Kind == wire.Message_HEARTBEAT || m.Kind == wire.Message_NOTICE
}

// answered audits some of the answers to callers. Any of them relies on all that the replica has applied,
// and so on its closed timestamp. A grant or a Commit also relies on the step's own entry.
func (a *audit) answered(n *Node, request *seampb.Request, response *seampb.Response) error {
	if response.Error != nil || !a.picks(n) {
		return nil
	}
	replicas := n.Store().Replicas()
	i := slices.IndexFunc(replicas, func(r *seampb.ReplicaInfo) bool { return holdsData(r) && r.Route.Range.Span().Contains(request.Key()) })
	if i < 0 {
		return nil // it has been given up since a read passed its gate
	}
	a.c.counts.note(audited)
	rangeID, w := replicas[i].Route.Range.Id, request.Write
	if err := a.checkCommitted(n, rangeID, replicas[i].Applied); err != nil {
		return fmt.Errorf("its closed timestamp is that of %w", err)
	}
	if response.Step == nil || response.Step.Status != seampb.StepReply_DONE {
		return nil
	}
	log := a.images[n].logs[rangeID]
	entries, err := entriesFrom(log, log.FirstIndex())
	nonce := binary.LittleEndian.AppendUint64(nil, w.Step.Session.Nonce)
	at := slices.IndexFunc(entries, func(e []byte) bool {
		e = expanded(e)
		return bytes.Contains(e, nonce) && bytes.Contains(e, w.Step.Parts) && bytes.Contains(e, w.Step.Locks)
	})
	if at < 0 {
		return errors.Join(err, errors.New("the step is not in the log on its disk"))
	}
	return a.checkCommitted(n, rangeID, log.FirstIndex()+uint64(at))
}

// checkCommitted requires that an entry is durable on a node, and on another unless some disk has forgotten things.
func (a *audit) checkCommitted(n *Node, rangeID, index uint64) error {
	own, err := a.image(n)
	switch {
	case err != nil:
		return err
	case !own.has(rangeID, index, 0):
		return fmt.Errorf("entry %d of range %d, which is not on its disk", index, rangeID)
	case index == rangestate.Origin.Index || a.c.forgot || a.c.config.Nodes == 1:
		return nil // a range's first entry is a split, in the log of another
	}
	for _, other := range a.c.Nodes {
		if other == n || other.identity == nil {
			continue
		}
		if im, err := a.image(other); err != nil || im.has(rangeID, index, own.term(rangeID, index)) || im.tombstones[rangeID] != nil {
			return err
		}
	}
	return fmt.Errorf("entry %d of range %d, which is on no other disk", index, rangeID)
}
