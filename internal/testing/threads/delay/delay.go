// Package delay is the hook that package threads puts before statements. No source file of
// the product imports it.
//
// Sites are drawn evenly from those that have run, and stay armed until they next do. So
// a statement that runs once a minute is held about as surely as one in the hottest loop.
package delay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"time"
)

// Variable is the environment variable that holds a process's Plan, as JSON. Without it, nothing is delayed.
//
// It is unset by default, as delays slow a node. Only the storms that delay threads set it. They caught five of
// seven planted races at least once, and a plain storm none (journal/decisions/delayed-threads.md).
const Variable = "SEAM_DELAYS"

// A Plan says which sites a process arms, and how.
type Plan struct {
	// Sites is a regular expression for their names, which are like "replica/admission/read.go:Read:52".
	Sites string
	// PerSecond is how many it arms, on average.
	PerSecond float64
	// Longest bounds a delay. The shortest is a fiftieth of it.
	Longest time.Duration
	// MemTableBytes, unless 0, is the size of a small engine's memtables.
	MemTableBytes int64
	// Log is a file that gets a line for each delay. Once the file Stop exists, no more sites are armed.
	Log, Stop string
}

// A Site is the place before one statement.
type Site struct {
	Name string
	// state is unseen, idle, or the nanoseconds for which the next thread to pass must sleep.
	state atomic.Int64
}

const unseen, idle = 0, -1

// SmallEngine gives half of the processes a tiny cache and tiny memtables.
var SmallEngine = rand.IntN(2) == 0

// MemTableBytes is their size.
var MemTableBytes int64 = 1 << 20

var (
	aimed   *regexp.Regexp
	logFile *os.File

	mu   sync.Mutex
	seen []*Site
)

// Pass sleeps if the site is armed. Other threads go by meanwhile.
func (s *Site) Pass() {
	if s.state.Load() != idle {
		s.stop()
	}
}

func (s *Site) stop() {
	switch state := s.state.Swap(idle); {
	case state > 0:
		fmt.Fprintln(logFile, time.Now().Format("15:04:05.000"), os.Getpid(), s.Name, time.Duration(state))
		time.Sleep(time.Duration(state))
	case state == unseen && aimed != nil && aimed.MatchString(s.Name):
		mu.Lock()
		defer mu.Unlock()
		seen = append(seen, s)
	}
}

func init() {
	text := os.Getenv(Variable)
	if text == "" {
		return
	}
	var plan Plan
	err := json.Unmarshal([]byte(text), &plan)
	if err == nil {
		logFile, err = os.OpenFile(plan.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	}
	if err != nil {
		log.Fatalf("%s: %v", Variable, err)
	}
	aimed, MemTableBytes = regexp.MustCompile(plan.Sites), cmp.Or(plan.MemTableBytes, MemTableBytes)
	go plan.arm()
}

func (p Plan) arm() {
	for next := time.Now(); ; {
		next = next.Add(time.Duration(rand.ExpFloat64() / p.PerSecond * float64(time.Second)))
		time.Sleep(time.Until(next))
		if _, err := os.Stat(p.Stop); err == nil {
			return
		}
		mu.Lock()
		if len(seen) > 0 {
			seen[rand.IntN(len(seen))].state.Store(1 + int64(float64(p.Longest)/math.Pow(50, rand.Float64())))
		}
		mu.Unlock()
	}
}
