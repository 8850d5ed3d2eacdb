package seampb

// PartBytes is about what a decoded message takes beside its strings. It may be encoded in two bytes.
const PartBytes = 128

// Footprint is about the memory that a decoded request takes, beyond what every request does.
func (r *Request) Footprint() int {
	size := r.SizeVT()
	if r.Txn != nil {
		return size + r.Txn.Txn.messages()*PartBytes
	} else if r.Write == nil {
		return size
	}
	parts := r.Write.Txn.parts()
	parts += len(r.Write.Load.GetVersions()) + len(r.Write.Load.GetRecords())
	for m := r.Write.Mutation; m != nil; m = m.Otherwise {
		if parts += len(m.Conditions); m.Otherwise != nil {
			parts++
		}
	}
	return size + parts*PartBytes
}

func (c *TxnCommand) parts() int {
	if c == nil {
		return 0
	}
	parts := len(c.Closed)
	for _, legs := range [...][]*Leg{c.Legs, c.Held} {
		for _, l := range legs {
			parts += 1 + 3*len(l.Checks) + len(l.Writes)
		}
	}
	if o := c.Outcome; o != nil {
		parts += len(o.Failed) + len(o.Obstacles) + 2*len(o.Sightings)
	}
	return parts
}

// ShareShift is where, in a tag, the client inside a node says for which of its callers a request is.
const ShareShift = 48
