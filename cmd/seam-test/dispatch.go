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

// dispatch starts each job, in order, as soon as there is room for it, and yields the outcomes as they come.
// A machine that is too small for a job gives it all the cores.
func dispatch(jobs []*job, cores []int, run func(j *job, cores []int) outcome) iter.Seq[outcome] {
	return func(yield func(outcome) bool) {
		slots := max(1, len(cores)/coresOfASlot)
		halves := make([]*job, 2*slots)
		waiting, done := slices.Clone(jobs), make(chan outcome, len(jobs))
		start := func(j *job) bool {
			n := min(int(j.rule.size), len(halves))
			for first := 0; first+n <= len(halves); first += n {
				if place := halves[first : first+n]; !slices.ContainsFunc(place, func(j *job) bool { return j != nil }) {
					copy(place, slices.Repeat([]*job{j}, n))
					from, to := first/2, (first+n+1)/2
					go func() { done <- run(j, cores[from*len(cores)/slots:to*len(cores)/slots]) }()
					return true
				}
			}
			return false
		}
		for range jobs {
			var left []*job
			for _, j := range waiting {
				if !start(j) {
					left = append(left, j)
				}
			}
			waiting = left
			o := <-done
			for i := range halves {
				if halves[i] == o.job {
					halves[i] = nil
				}
			}
			if !yield(o) {
				return
			}
		}
	}
}
