package client

// The ring of a connection's calls grows from the one size to the other.
const leastRing, mostRing = 16, 4096

// pendingCalls has a connection's unanswered calls by their tags. Tags rise, and are answered nearly in order, so
// a ring finds most without waiting for memory. A call that is still there a lap later moves to a map.
type pendingCalls struct {
	ring   []pendingCall
	lapped map[uint64]*call
	count  int
}

type pendingCall struct {
	tag uint64
	k   *call // nil in a free place
}

func (p *pendingCalls) place(tag uint64) *pendingCall {
	return &p.ring[tag%(1<<shareShift)/kinds&uint64(len(p.ring)-1)]
}

func (p *pendingCalls) put(tag uint64, k *call) {
	if p.count++; len(p.ring) < min(4*p.count, mostRing) {
		old := p.ring
		p.ring = make([]pendingCall, max(2*len(old), leastRing))
		for _, c := range old {
			if c.k != nil {
				*p.place(c.tag) = c
			}
		}
	}
	place := p.place(tag)
	if place.k != nil {
		if p.lapped == nil {
			p.lapped = map[uint64]*call{}
		}
		p.lapped[place.tag] = place.k
	}
	*place = pendingCall{tag, k}
}

// get returns nil if no call has the tag, and so does take.
func (p *pendingCalls) get(tag uint64) *call {
	if p.count == 0 {
		return nil
	}
	if place := p.place(tag); place.tag == tag {
		return place.k
	}
	return p.lapped[tag]
}

func (p *pendingCalls) take(tag uint64) *call {
	k := p.get(tag)
	if k == nil {
		return nil
	}
	if p.count--; p.place(tag).tag == tag {
		p.place(tag).k = nil
	} else {
		delete(p.lapped, tag)
	}
	return k
}

// all yields every call, which may be taken meanwhile.
func (p *pendingCalls) all(yield func(tag uint64, k *call) bool) {
	for tag, k := range p.lapped {
		if !yield(tag, k) {
			return
		}
	}
	for _, c := range p.ring {
		if c.k != nil && !yield(c.tag, c.k) {
			return
		}
	}
}
