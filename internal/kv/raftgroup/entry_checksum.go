package raftgroup

import (
	"errors"

	"github.com/seamkv/seam/internal/kv/wire"
)

// An entry carries its proposer's checksum, and one that fails it is never sent, logged or applied (R22).
// A follower drops it as it arrives. A replica that finds one in its own log halts.

// ErrAltered is why it halts.
var ErrAltered = errors.New("it is not as it was proposed, so suspect this machine's memory")

// altered reports whether an entry has a checksum, and fails it.
func altered(entry []byte) bool {
	if len(entry) > 0 && entry[0] == checkedChangeTag {
		return !wire.Intact(entry[1:])
	}
	return wire.Altered(PlainWrites(entry))
}

// changeBody returns the encoded change in an entry that holds no writes.
func changeBody(entry []byte) ([]byte, error) {
	switch {
	case entry[0] == changeTag:
		return entry[1:], nil
	case entry[0] != checkedChangeTag:
		return nil, errUnknownFormat
	case altered(entry):
		return nil, ErrAltered
	}
	return entry[1 : len(entry)-wire.ChecksumSize], nil
}
