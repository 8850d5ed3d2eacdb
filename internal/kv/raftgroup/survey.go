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
// passed. If none has, it keeps one going, and recount follows when it does.
func (g *Group) surveyed(words []quorum.Word) bool {
	generation := g.config.desc().Generation
	if g.survey == nil || g.survey.generation != generation {
		g.survey = &survey{generation: generation}
	}
	s := g.survey
	for _, w := range words {
		w.Index = 0
		if w.Incarnation != 0 && !slices.Contains(s.heard, w) {
			// Earlier incarnations stay: a replica's last word may be older than its store's heartbeat.
			*s = survey{
				nonce: g.clock.Rand().Uint64(), generation: generation, heard: append(s.heard, w),
				clear: map[uint64]bool{},
			}
			g.clock.WakeIn(0)
		}
	}
	return s.passed
}

// unsurveyed returns the stores that have yet to answer. The voters are among them even before gossip
// has named them, so a store that knows too few others finds that out from their rosters.
func (g *Group) unsurveyed() []uint64 {
	stores := append(g.env.Cluster().IDs(), g.config.members.Stores(g.config.members.Voters())...)
	slices.Sort(stores)
	return slices.DeleteFunc(slices.Compact(stores), func(store uint64) bool {
		return store == g.env.Store || g.survey.clear[store] || g.env.Gone(store)
	})
}

// tickSurvey asks again, for as long as the survey is of any use.
func (g *Group) tickSurvey() {
	s := g.survey
	if s == nil || s.passed || !g.clock.Due(s.askAt) {
		return
	}
	needed := g.wonHollow() || g.config.members.Count(g.credible(g.reachable()), 0, g.goneMembers()) == quorum.IfSurveyed
	if s.generation != g.config.desc().Generation || !needed {
		g.survey = nil
		return
	}
	s.asked++
	wait := surveyResend << min(s.asked-1, maxSurveyShift)
	if g.waitsAlone() {
		wait = surveyResend
	}
	s.askAt = g.clock.Now() + wait
	g.clock.WakeAt(s.askAt)
	for _, store := range g.unsurveyed() {
		g.tell(store, &wire.Control{SurveyQuestion: &wire.Survey{Nonce: s.nonce, Start: g.log.meta.Start}})
	}
	g.concludeSurvey()
}

// TakeSurveyAnswer counts an answer only from a store that knows of the same stores.
// One that knows of more may be the only link to the range's later members.
func (g *Group) TakeSurveyAnswer(store uint64, answer *wire.Survey) {
	if answer.Range != nil {
		g.env.Directory.Learn(&seampb.Route{Range: answer.Range})
	}
	if g.run == nil || g.survey == nil {
		return
	}
	s := g.survey
	if answer.Nonce != s.nonce || answer.Range.GetGeneration() > s.generation ||
		answer.Roster != g.env.Cluster().Roster() || s.clear[store] {
		return
	}
	s.clear[store] = true
	if s.missing--; s.missing <= 0 { // counting anew for each answer would cost the square of the cluster
		g.concludeSurvey()
	}
}

func (g *Group) waitsAlone() bool {
	return g.config.members.Voters().Len() == 1 && g.survey.asked <= aloneRounds
}

// doubtful reports whether the range has one voter, or its first two, which may have brought in stores which nobody here has heard of.
func (g *Group) doubtful() bool {
	sole := g.config.members.Voters().Len() == 1
	return (sole || g.config.members.Young()) && g.env.Doubtful != nil && g.env.Doubtful(sole)
}

func (g *Group) concludeSurvey() {
	s := g.survey
	doubtful := g.doubtful() // first, so that any store which ends the doubt is counted below
	if s.missing = len(g.unsurveyed()); s.missing > 0 || g.env.Superseded(g.log.meta.Start, s.generation) != nil {
		return
	}
	if doubtful || g.waitsAlone() {
		return
	}
	s.passed = true
	if g.leader != nil {
		g.countQuorum()
	} else {
		g.campaigns, g.campaignAt = 0, g.clock.Now()+g.stagger()
		g.clock.WakeAt(g.campaignAt)
	}
	g.recount()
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
