package mvcc

import "errors"

// longSearch is how many versions a search may read before its key is worth an index.
const longSearch = 64

// nonceIndex has the nonces of a key's versions later than after, each with its
// latest timestamp. It lasts for one batch. After an outage a hot key's writes are
// replayed by the thousand, and would each read thousands of versions.
type nonceIndex struct {
	after  int64
	latest map[uint64]int64
}

// FindNonce returns the timestamp of the version of key, later than after, that
// has a nonce, or 0.
func (b *Batch) FindNonce(key []byte, nonce uint64, after int64) (int64, error) {
	found, err := b.findNonce(key, nonce, after)
	if err != nil && b.goesRound(key, err) {
		return 0, nil
	}
	return found, err
}

func (b *Batch) findNonce(key []byte, nonce uint64, after int64) (found int64, err error) {
	newest, err := b.newest(key, never)
	if err != nil || newest.Timestamp <= after || b.inHole(key) {
		return 0, err
	}
	if x := b.nonces[string(key)]; x != nil {
		if err := b.extend(x, key, after); err != nil || x.latest[nonce] <= after {
			return 0, err
		}
		return x.latest[nonce], nil
	}
	read := 0
	err = b.eachVersion(key, after, never, func(v Version) bool {
		if read++; v.Nonce == nonce {
			found = v.Timestamp
		}
		return found == 0
	})
	if read > longSearch {
		if b.nonces == nil {
			b.nonces = map[string]*nonceIndex{}
		}
		b.nonces[string(key)] = &nonceIndex{newest.Timestamp, map[uint64]int64{}}
	}
	return found, err
}

// extend makes an index reach back to after.
func (b *Batch) extend(x *nonceIndex, key []byte, after int64) error {
	through := x.after
	x.after = min(x.after, after)
	return b.eachVersion(key, after, through, func(v Version) bool {
		x.latest[v.Nonce] = max(x.latest[v.Nonce], v.Timestamp)
		return true
	})
}

// eachVersion visits a key's versions in (after, through], newest first, until visit returns false.
func (b *Batch) eachVersion(key []byte, after, through int64, visit func(Version) bool) error {
	if through <= after {
		return nil
	}
	lower := appendVersionKey(nil, key, through)
	it, err := b.iterate(lower, appendVersionKey(nil, key, after))
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		if v, err := versionAt(it); err != nil || !visit(v) {
			return errors.Join(err, it.Close())
		}
	}
	return it.Close()
}
