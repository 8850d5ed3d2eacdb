package replay

import (
	"regexp"
	"slices"
	"strconv"

	"github.com/seamkv/seam/api/seampb"
)

// A write whose fate was never learnt fails the run by itself.
// But if it happened, the model lacks it, and right answers look wrong.
// So this one case takes a search, which only proposes: what it finds is judged as any record is.
// If it misses the explanation, too much is reported, and never too little.

// maxGuesses bounds how far back from a wrong answer the search goes, in timestamps of each sort.
const maxGuesses = 8

// explain returns the record with those undecided writes in it that put off its first wrong answer, each at most once.
func explain(ops, undecided []*op) []*op {
	for len(undecided) > 0 {
		m := replay(ops)
		best, chosen, found := m, 0, (*op)(nil)
		for i, o := range undecided {
			for _, guess := range m.guesses(o, ops) {
				if best.firstWrong == nil {
					break
				}
				if with := replay(append(slices.Clone(ops), guess)); with.holdsLonger(best) {
					best, chosen, found = with, i, guess
				}
			}
		}
		if found == nil {
			break
		}
		ops, undecided = append(slices.Clone(ops), found), slices.Delete(slices.Clone(undecided), chosen, chosen+1)
	}
	return ops
}

func (m *model) holdsLonger(other *model) bool {
	return m.firstWrong == nil || m.firstWrong.sees() > other.firstWrong.sees()
}

// guesses returns ways in which a write may have happened before the first wrong answer. If it is the
// rest of a span delete, its piece ended with some range, and so after any key.
func (m *model) guesses(o *op, ops []*op) (guesses []*op) {
	if m.firstWrong == nil {
		return nil
	}
	for _, ts := range m.momentsFor(o, ops) {
		ways := []*op{new(*o)}
		if o.kind == piece {
			rest := o.txn.Then[0]
			ways = nil
			for _, r := range m.rows(spanOf(rest.Key, rest.End), ts-1) {
				ways = append(ways, o.deleting(rest.Key, []byte(r.key+"\x00")))
			}
		}
		for _, way := range ways {
			way.ts, way.how = ts, o.how+", never answered"
		}
		guesses = append(guesses, ways...)
	}
	return guesses
}

// stamps matches the timestamps in the text of a row.
var stamps = regexp.MustCompile(`@(\d+),(\d+),`)

// momentsFor returns the timestamps that answers show and no known write has. A delete shows none,
// so it adds the last moments before the wrong answer, and before the latest versions of the write's keys.
func (m *model) momentsFor(o *op, ops []*op) []int64 {
	last, known := m.firstWrong.sees(), map[int64]bool{}
	for _, other := range ops {
		known[other.ts] = known[other.ts] || other.kind != read
	}
	var shown, between []int64
	for _, other := range ops {
		for _, match := range stamps.FindAllStringSubmatch(other.got, -1) {
			for _, digits := range match[1:] {
				if ts, _ := strconv.ParseInt(digits, 10, 64); !known[ts] {
					shown = append(shown, ts)
				}
			}
		}
	}
	for _, s := range slices.Concat(o.txn.Then, o.txn.Otherwise) {
		for _, key := range m.within(spanOf(s.Key, s.End)) {
			if n := m.upTo(key, last); n > 0 && s.Kind != seampb.Step_READ {
				between = append(between, m.versions[key][n-1].modified-1)
			}
		}
	}
	latest := func(all []int64) []int64 {
		all = slices.DeleteFunc(all, func(ts int64) bool { return ts > last })
		slices.Sort(all)
		all = slices.Compact(all)
		slices.Reverse(all)
		return all[:min(len(all), maxGuesses)]
	}
	return slices.Concat(latest(shown), []int64{last}, latest(between))
}
