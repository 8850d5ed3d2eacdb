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
	parts := len(r.Write.Load.GetVersions()) + len(r.Write.Load.GetRecords())
	for m := r.Write.Mutation; m != nil; m = m.Otherwise {
		if parts += len(m.Conditions); m.Otherwise != nil {
			parts++
		}
	}
	return size + parts*PartBytes
}

// ShareShift is where, in a tag, the client inside a node says for which of its callers a request is.
const ShareShift = 48
