package replica

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/kv/quorum"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A sole voter has no wide quorum, and nor has a range one of whose voters is gone.
// If a store then restarts unrecorded, the voters that are left may all be out of
// date: the range may have moved on to other stores, with the help of a disk that has
// since forgotten it. So every store that is not gone is asked, and none may know of
// a newer descriptor (R19).

const (
	surveyResend = 200 * time.Millisecond
	// maxSurveyShift bounds the doubling of surveyResend.
	maxSurveyShift = 3
	// aloneFor is how long a sole voter gives the stores that it has forgotten to find it.
	aloneFor = 3 * time.Second
)

// A survey holds for one generation, and for incarnations that had begun before it did.
type survey struct {
	nonce, generation uint64
	heard             []quorum.Word
	since, askAt      time.Duration
	asked             int
	clear             map[uint64]bool
	// missing is how many stores were yet to answer when they were last counted.
	missing int
	passed  bool
}

// surveyed reports whether a survey that began after these words were heard has
// passed. If none has, it keeps one going, and recount follows when it does.
func (r *Replica) surveyed(words []quorum.Word) bool {
	g, generation := r.raft, r.desc().Generation
	if g.survey == nil || g.survey.generation != generation {
		g.survey = &survey{generation: generation}
	}
	s := g.survey
	for _, w := range words {
		w.Index = 0
		if w.Incarnation != 0 && !slices.Contains(s.heard, w) {
			// Earlier incarnations stay: a replica's last word may be older than its store's heartbeat.
			*s = survey{nonce: r.host.Rand().Uint64(), generation: generation, heard: append(s.heard, w), since: r.host.Now(), clear: map[uint64]bool{}}
			r.wakeIn(0)
		}
	}
	return s.passed
}

// unsurveyed returns the stores that have yet to answer.
func (r *Replica) unsurveyed() []uint64 {
	return slices.DeleteFunc(r.env.Cluster().IDs(), func(store uint64) bool {
		return store == r.env.Store || r.raft.survey.clear[store] || r.gone(store)
	})
}

// tickSurvey asks again, for as long as the survey is of any use.
func (r *Replica) tickSurvey() {
	g := r.raft
	s := g.survey
	if s == nil || s.passed || !r.due(s.askAt) {
		return
	}
	if s.generation != r.desc().Generation || r.members().Count(r.reachable(), 0, r.goneMembers()) != quorum.IfSurveyed {
		g.survey = nil
		return
	}
	s.askAt, s.asked = r.host.Now()+surveyResend<<min(s.asked, maxSurveyShift), s.asked+1
	r.wakeAt(s.askAt)
	for _, store := range r.unsurveyed() {
		r.tell(store, r.rangeID, &wire.Control{SurveyQuestion: &wire.Survey{Nonce: s.nonce, Start: r.meta.Start}})
	}
	r.concludeSurvey()
}

// takeSurveyAnswer counts an answer only from a store that knows of the same stores.
// One that knows of more may be the only link to the range's later members.
func (r *Replica) takeSurveyAnswer(store uint64, answer *wire.Survey) {
	if answer.Range != nil {
		r.env.Directory.Learn(&seampb.Route{Range: answer.Range})
	}
	if r.raft == nil || r.raft.survey == nil {
		return
	}
	s := r.raft.survey
	if answer.Nonce != s.nonce || answer.Range.GetGeneration() > s.generation || answer.Roster != r.env.Cluster().Roster() || s.clear[store] {
		return
	}
	s.clear[store] = true
	if s.missing--; s.missing <= 0 { // counting anew for each answer would cost the square of the cluster
		r.concludeSurvey()
	}
}

func (r *Replica) concludeSurvey() {
	s := r.raft.survey
	if s.missing = len(r.unsurveyed()); s.missing > 0 || r.superseded(r.meta.Start, s.generation) != nil {
		return
	}
	// A sole voter may have brought in stores that nobody here has heard of.
	if r.env.Cluster().Len() <= 1 && r.env.Accompanied || r.members().Voters().Len() == 1 && !r.due(s.since+aloneFor) {
		return
	}
	s.passed = true
	if g := r.raft; g.leader != nil {
		r.countQuorum()
	} else {
		g.campaigns, g.campaignAt = 0, r.host.Now()+r.stagger()
		r.wakeAt(g.campaignAt)
	}
	r.recount()
}

// Applying reports whether the replica has yet to apply entries that it knows to be
// committed, and so may know of a newer descriptor than it shows. It may be called from anywhere.
func (r *Replica) Applying() bool { return r.gate.committed.Load() > r.View().Applied }

// AnswerSurvey returns a store's answer for a range. local holds the descriptors
// that its replicas and tombstones have, which the directory may have let go of.
func (e *Env) AnswerSurvey(rangeID uint64, q *wire.Survey, local ...*seampb.Descriptor) *wire.Message {
	answer := &wire.Survey{Nonce: q.Nonce, Roster: e.Cluster().Roster(), Range: e.Directory.Lookup(q.Start).GetRange()}
	for _, desc := range local {
		if desc.GetGeneration() > answer.Range.GetGeneration() && desc.Span().Contains(q.Start) {
			answer.Range = desc
		}
	}
	return e.Control(rangeID, &wire.Control{SurveyAnswer: answer})
}
