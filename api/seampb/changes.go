package seampb

// Deleted reports whether one of the Changes took its key's value away.
func (i *Item) Deleted() bool { return i.Version == 0 }

// NextPage returns the read that follows one of CHANGES, or nil if that had the last page.
func (r *Read) NextPage(page *Changes) *Read {
	if !page.More {
		return nil
	}
	next := r.CloneVT()
	next.Key, next.Changes.Progress = page.Next, page.Progress
	return next
}

// Oldest returns the earliest time whose state a read at a timestamp needs.
func (r *Read) Oldest() int64 {
	if since := r.Changes.GetSince(); since != 0 {
		return since
	}
	return r.Timestamp
}

// Slower returns the feed that is further behind. Either may be nil.
func (f *Feed) Slower(other *Feed) *Feed {
	if f == nil || other.GetLag() > f.Lag {
		return other
	}
	return f
}

// JoinPlaces returns the place of a put whose key an earlier step of its ordered Txn has deleted.
// It is stored, so it must never change.
func JoinPlaces(own, wipe uint32) uint32 { return wipe<<16 | own }

// SplitPlace reverses JoinPlaces. For any other place, wipe is 0.
func SplitPlace(place uint32) (own, wipe uint32) { return place & 0xffff, place >> 16 }

// ArchivalPlace is that of all the changes of an archival Txn. No Txn has so many steps. It is stored, so it must never change.
const ArchivalPlace = 0xffff
