package main

import (
	"iter"
	"slices"
)

// The cores are cut into slots, and a job is confined to those that it is given.
const coresOfASlot = 4

// A size is a job's part of the machine, in halves of a slot. A job that has half may use all of the slot's cores.
type size int

const (
	halfSlot size = 1
	slot     size = 2
	twoSlots size = 4
)

// Jobs that have deadlines leave more than half of their cores' time unused. So for every coresOfAFiller, one
// patient job runs beside them with no slot. It gets a core only while nothing else wants that.
const coresOfAFiller = 10

// A berth is where a job runs.
type berth struct {
	cores []int
	// size is 0 for a filler, which may use any core.
	size size
}

func (b berth) fills() bool { return b.size == 0 }

// dispatch starts each job, in order, as soon as there is room for it, and yields the outcomes as they come.
// A machine that is too small for a job gives it all the cores.
func dispatch(jobs []*job, cores []int, run func(*job, berth) outcome) iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
		slots := max(1, len(cores)/coresOfASlot)
		halves := make([]*job, 2*slots)
		var fillers []*job
		waiting, done := slices.Clone(jobs), make(chan outcome, len(jobs))
		place := func(j *job) (berth, bool) {
			if canFill && j.rule.patient && len(fillers) < len(cores)/coresOfAFiller {
				fillers = append(fillers, j)
				return berth{cores: cores}, true
			}
			n := min(int(j.rule.size), len(halves))
			for first := 0; first+n <= len(halves); first += n {
				if place := halves[first : first+n]; !slices.ContainsFunc(place, func(j *job) bool { return j != nil }) {
					copy(place, slices.Repeat([]*job{j}, n))
					from, to := first/2, (first+n+1)/2
					return berth{cores[from*len(cores)/slots : to*len(cores)/slots], size(n)}, true
				}
			}
			return berth{}, false
		}
		for range jobs {
			waiting = slices.DeleteFunc(waiting, func(j *job) bool {
				b, ok := place(j)
				if ok {
					go func() { done <- run(j, b) }()
				}
				return ok
			})
			o := <-done
			for i := range halves {
				if halves[i] == o.job {
					halves[i] = nil
				}
			}
			fillers = slices.DeleteFunc(fillers, func(j *job) bool { return j == o.job })
			if !yield(o) {
				return
			}
		}
	}
}
