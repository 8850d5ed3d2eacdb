package seampb

import "time"

// Scripts keep numbers in doubles, which are 256 ns apart at today's timestamps. So Seam gives out only round
// timestamps. One that a caller sends is never rounded, and those of earlier versions are as they were.
const (
	// A double holds a multiple of exactStep exactly, and prints a multiple of printedStep as it read it.
	exactStep   = int64(32 * time.Microsecond)
	printedStep = int64(time.Microsecond)
	// burstStep is the shortest that a double both holds and prints, until 2043.
	burstStep = exactStep / 5
	// A range that is written faster than a step allows gets ahead of the clock. Past these leads it takes shorter steps.
	exactLead   = 16 * exactStep
	printedLead = int64(500 * time.Millisecond)

	// MostCommitsPerSecond is a rate at which a range that takes burstSteps stays with the clock.
	MostCommitsPerSecond = 150_000
)

func roundUp(timestamp, step int64) int64 { return (timestamp + step - 1) / step * step }

// Round returns the first timestamp, from another on, that a double holds exactly. It is not provisional.
func Round(timestamp int64) int64 { return roundUp(timestamp, exactStep) }

// Printable returns the last timestamp, up to another, that a double prints as it read it.
func Printable(timestamp int64) int64 { return timestamp - max(timestamp, 0)%printedStep }

// CommitAt returns the timestamp of a write that may commit from earliest on, when the clock shows now.
// It never falls as earliest rises.
func CommitAt(earliest, now int64) int64 {
	if at := commitOn(exactStep, earliest); at-now <= exactLead {
		return at
	}
	return CommitSoonest(earliest)
}

// CommitSoonest is CommitAt where timestamps are scarce.
func CommitSoonest(earliest int64) int64 { return commitOn(burstStep, earliest) }

// CommitAtVersion2 is CommitAt for the entries of cluster version 2, whose timestamps a double may not hold.
func CommitAtVersion2(earliest, now int64) int64 {
	if at := commitOn(exactStep, earliest); at-now <= exactLead {
		return at
	} else if at = commitOn(printedStep, earliest); at-now <= printedLead {
		return at
	}
	return CommitFrom(earliest)
}

func commitOn(step, earliest int64) int64 {
	return roundUp(CommitFrom(roundUp(CommitFrom(earliest), step)), step)
}

// ClockMargin is how far ahead of the cluster's clock a range's time may be raised.
const ClockMargin = int64(500 * time.Millisecond)
