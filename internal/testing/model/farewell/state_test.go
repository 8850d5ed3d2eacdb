package farewell

import "math/bits"

// Each of the stores A to E has a machine. F is the first range, in the scenarios of the design
// that keeps the token there. A further machine can start an image beside its original.
const (
	firstRange = 5
	maxStores  = 6
	spare      = maxStores
)

// set is a set of stores, or of machines.
type set uint8

func only(i uint8) set         { return 1 << i }
func (s set) has(i uint8) bool { return s&only(i) != 0 }
func (s set) size() int        { return bits.OnesCount8(uint8(s)) }

func (s set) all(yield func(uint8) bool) {
	for ; s != 0 && yield(uint8(bits.TrailingZeros8(uint8(s)))); s &= s - 1 {
	}
}

func stores(names string) (s set) {
	for _, c := range names {
		s |= only(uint8(c - 'A'))
	}
	return s
}

// tokens has the token that each keeper drew, or 0. A token is the number of the stop that asked for it.
type tokens [maxStores]uint8

// unknownToken was drawn for a request that came late, so no disk will hold it.
const unknownToken = 255

func (t tokens) keepers() (s set) {
	for k, token := range t {
		if token != 0 {
			s |= only(uint8(k))
		}
	}
	return s
}

// kept is a keeper's record for another store. taker names the start that took the token.
type kept struct{ token, taker uint8 }

type disk struct {
	incarnation uint8
	farewell    tokens
	kept        [maxStores]kept
	// missed is the machines that have synced, in this incarnation, something that this disk lacks.
	missed set
	// short says that the log ends before the sync that the farewell names.
	short bool
}

type phase uint8

const (
	absent phase = iota // dead, or never used
	running
	stopping
	// leaving has written its farewell, and has yet to exit.
	leaving
	down
	claiming
)

type machine struct {
	disk
	store uint8
	// counter is the incarnation that the sync counter vouches for, or 0. It outlasts the process.
	counter uint8
	// mark is the stop that has blanked the counter, or 0.
	mark uint8
	process
}

type process struct {
	phase phase
	// name tells this stop or start from all others.
	name    uint8
	drawn   tokens
	granted set
}

type messageKind uint8

const (
	drawRequest messageKind = iota + 1
	takeRequest
	grant
)

type message struct {
	kind                       messageKind
	store, keeper, token, name uint8
}

// budget counts the steps that a scenario bounds.
type budget struct{ stops, crashes, deaths, images, restores, holds uint8 }

type state struct {
	machine [maxStores + 1]machine
	image   [maxStores]disk
	// held is a message that the network may deliver at any later time, and any number of times.
	held message
	// incarnations and starts stand in for random numbers.
	incarnations [maxStores]uint8
	starts       uint8
	spent        budget
}

// synced notes that a machine has synced something and spoken of it, which all other copies of its disk lack.
func (s *state) synced(n uint8) {
	me := &s.machine[n]
	for k := range s.machine {
		if other := &s.machine[k]; other != me && other.store == me.store && other.incarnation == me.incarnation {
			other.missed |= only(n)
		}
	}
	if image := &s.image[me.store]; image.incarnation == me.incarnation {
		image.missed |= only(n)
	}
}
