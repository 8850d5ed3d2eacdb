package raftgroup

import (
	"slices"
	"time"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/cluster/quorum"
	"github.com/seamkv/seam/internal/kv/storeenv"
	"github.com/seamkv/seam/internal/kv/wire"
)

// A sole voter has no wide quorum, and that of five voters may do without one which is gone.
// If a store then restarts unrecorded, the voters that are left may all be out of
// date: the range may have moved on to other stores, with the help of a disk that has
// since forgotten it. So every store that is not gone is asked, and none may know of
// a newer descriptor (R19). The same goes for a wide quorum that is hollow.

const (
	surveyResend = 200 * time.Millisecond
	// maxSurveyShift bounds the doubling of surveyResend.
	maxSurveyShift = 3
	// aloneRounds of surveyResend is how long a sole voter gives the stores that it has forgotten
	// to find it. Rounds are counted, so that neither a pause nor a leap of the clock uses them up.
	aloneRounds = 15
)

// A survey holds for one generation, and for incarnations that had begun before it did.
type survey struct {
	nonce, generation uint64
	heard             []quorum.Word
	askAt             time.Duration
	asked             int
	clear             map[uint64]bool
	// missing is how many stores were yet to answer when they were last counted.
	missing int
	passed  bool
}

// surveyed reports whether a survey that began after these words were heard has
// passed. If none has, it keeps one going, and the group counts again when it does.
func (t *Tally) surveyed(words []quorum.Word) bool {
	generation := t.config.desc().Generation
	if t.survey == nil || t.survey.generation != generation {
		t.survey = &survey{generation: generation}
	}
	s := t.survey
	for _, w := range words {
		w.Index = 0
		if w.Incarnation != 0 && !slices.Contains(s.heard, w) {
			// Earlier incarnations stay: a replica's last word may be older than its store's heartbeat.
			*s = survey{
				nonce: t.clock.Rand().Uint64(), generation: generation, heard: append(s.heard, w),
				clear: map[uint64]bool{},
			}
			t.clock.WakeIn(0)
		}
	}
	return s.passed
}

// unsurveyed returns the stores that have yet to answer. The voters are among them even before gossip
// has named them, so a store that knows too few others finds that out from their rosters.
func (t *Tally) unsurveyed() []uint64 {
	stores := append(t.env.Cluster().IDs(), t.config.members.Stores(t.config.members.Voters())...)
	slices.Sort(stores)
	return slices.DeleteFunc(slices.Compact(stores), func(store uint64) bool {
		return store == t.env.Store || t.survey.clear[store] || t.env.Gone(store)
	})
}

// tickSurvey asks again, for as long as the survey is of any use. It reports whether the survey has just passed.
func (t *Tally) tickSurvey(campaign *ballots) (passed bool) {
	s := t.survey
	if s == nil || s.passed || !t.clock.Due(s.askAt) {
		return false
	}
	needed := t.wonHollow(campaign) || t.config.members.Count(t.credible(t.reachable()), 0, t.goneMembers()) == quorum.IfSurveyed
	if s.generation != t.config.desc().Generation || !needed {
		t.survey = nil
		return false
	}
	s.asked++
	wait := surveyResend << min(s.asked-1, maxSurveyShift)
	if t.waitsAlone() {
		wait = surveyResend
	}
	s.askAt = t.clock.Now() + wait
	t.clock.WakeAt(s.askAt)
	for _, store := range t.unsurveyed() {
		t.tell(store, &wire.Control{SurveyQuestion: &wire.Survey{Nonce: s.nonce, Start: t.config.log.meta.Start}})
	}
	return t.concludeSurvey()
}

// takeSurveyAnswer counts an answer only from a store that knows of the same stores.
// One that knows of more may be the only link to the range's later members.
func (t *Tally) takeSurveyAnswer(store uint64, answer *wire.Survey) (passed bool) {
	if answer.Range != nil {
		t.env.Directory.Learn(&seampb.Route{Range: answer.Range})
	}
	if t.survey == nil {
		return false
	}
	s := t.survey
	if answer.Nonce != s.nonce || answer.Range.GetGeneration() > s.generation ||
		answer.Roster != t.env.Cluster().Roster() || s.clear[store] {
		return false
	}
	s.clear[store] = true
	s.missing--
	return s.missing <= 0 && t.concludeSurvey() // counting anew for each answer would cost the square of the cluster
}

func (t *Tally) waitsAlone() bool {
	return t.config.members.Voters().Len() == 1 && t.survey.asked <= aloneRounds
}

// doubtful reports whether the range has one voter, or its first two, which may have brought in stores which nobody here has heard of.
func (t *Tally) doubtful() bool {
	sole := t.config.members.Voters().Len() == 1
	return (sole || t.config.members.Young()) && t.env.Doubtful != nil && t.env.Doubtful(sole)
}

func (t *Tally) concludeSurvey() (passed bool) {
	s := t.survey
	doubtful := t.doubtful() // first, so that any store which ends the doubt is counted below
	if s.missing = len(t.unsurveyed()); s.missing > 0 || t.env.Superseded(t.config.log.meta.Start, s.generation) != nil {
		return false
	}
	if doubtful || t.waitsAlone() {
		return false
	}
	s.passed = true
	return true
}

// AnswerSurvey returns a store's answer for a range. local holds the descriptors
// that its replicas and tombstones have, which the directory may have let go of.
func AnswerSurvey(e *storeenv.Env, rangeID uint64, q *wire.Survey, local ...*seampb.Descriptor) *wire.Message {
	answer := &wire.Survey{Nonce: q.Nonce, Roster: e.Cluster().Roster(), Range: e.Directory.Lookup(q.Start).GetRange()}
	for _, desc := range local {
		if desc.GetGeneration() > answer.Range.GetGeneration() && desc.Span().Contains(q.Start) {
			answer.Range = desc
		}
	}
	return e.Control(rangeID, &wire.Control{SurveyAnswer: answer})
}
