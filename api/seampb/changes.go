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
