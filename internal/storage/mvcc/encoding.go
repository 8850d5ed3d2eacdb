package mvcc

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seamkv/seam/internal/base/keys"
)

// Stored keys sort as plain bytes:
//
//	'd' key 0x00 kindVersion ^timestamp        a version
//	'd' key 0x00 kindAttempt id ^timestamp     a record that expires with history
//	'd' key 0x00 kindRequest id ^timestamp     a record named by the caller
//	'd' key 0x00 kindDated id ^timestamp       one that was dated too, in store format 13
//	'e' number                                 a value file that is in use
//	'f' count                                  the receipt of an ingest
//	'm' key                                    the caller's own metadata
//	'n' buffer count                           a pack of changes that are not yet in tables
//	'r' kind step                              a receipt, by which a hole shows
//
// A zero byte in a user's key is followed by escaped. So everything that belongs
// to one key is contiguous, newest first, and a span of keys is a span of Pebble.
const (
	dataPrefix    = 'd'
	valuesPrefix  = 'e'
	ingestPrefix  = 'f'
	metaPrefix    = 'm'
	packPrefix    = 'n'
	receiptPrefix = 'r'

	kindFirst   = 0x00 // sorts before all of a key's entries; never stored
	kindVersion = 0x01
	kindAttempt = 0x02
	kindRequest = 0x03
	kindDated   = 0x04
	kindLast    = 0x05 // sorts after them; never stored
	escaped     = 0xff

	timestampSize = 8
	recordIDSize  = 16
)

// comparer orders plain bytes, and keeps timestamps out of the filters.
// Pebble refuses a folder written under another name, which versions the layout.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "seam.mvcc.v1"
	c.Split = prefixLen
	c.ImmediateSuccessor = nextPrefix
	return &c
}()

// prefixLen returns the length of a stored key without its timestamp. It takes
// any bytes, because Pebble shortens keys for its indexes.
func prefixLen(stored []byte) int {
	at := kindOffset(stored)
	if at < 0 {
		return len(stored)
	}
	switch stored[at] {
	case kindVersion:
		return at + 1
	case kindAttempt, kindRequest, kindDated:
		return min(at+1+recordIDSize, len(stored))
	}
	return len(stored)
}

// nextPrefix appends the first prefix after one.
func nextPrefix(dst, prefix []byte) []byte {
	longer := append(append(dst, prefix...), 0)
	if prefixLen(longer[len(dst):]) > len(prefix) {
		return longer
	}
	return append(dst, prefixEnd(prefix)...) // a longer key would be a timestamp of it
}

// kindOffset returns where a stored key's kind is, or -1 if it has none.
func kindOffset(stored []byte) int {
	if len(stored) == 0 || stored[0] != dataPrefix {
		return -1
	}
	for at := 0; ; {
		zero := bytes.IndexByte(stored[at:], 0)
		at += zero + 1
		if zero < 0 || at == len(stored) {
			return -1
		}
		if stored[at] != escaped {
			return at
		}
	}
}

func appendKey(dst, key []byte, kind byte) []byte {
	dst = append(dst, dataPrefix)
	for {
		zero := bytes.IndexByte(key, 0)
		if zero < 0 {
			return append(append(dst, key...), 0, kind)
		}
		dst = append(append(dst, key[:zero+1]...), escaped)
		key = key[zero+1:]
	}
}

func appendTimestamp(dst []byte, ts int64) []byte {
	return binary.BigEndian.AppendUint64(dst, ^uint64(max(ts, 0)))
}

func appendVersionKey(dst, key []byte, ts int64) []byte {
	return appendTimestamp(appendKey(dst, key, kindVersion), ts)
}

func appendMetaKey(dst, key []byte) []byte { return append(append(dst, metaPrefix), key...) }

// storedSpan returns the bounds of everything stored under a span of keys.
func storedSpan(span keys.Span) (lower, upper []byte) {
	lower = appendKey(nil, span.Start, kindFirst)
	switch {
	case span.Empty():
		return lower, lower
	case len(span.End) == 0:
		return lower, []byte{dataPrefix + 1}
	}
	return lower, appendKey(nil, span.End, kindFirst)
}

// entry is a stored data key, taken apart.
type entry struct {
	owner     []byte // the stored key up to its kind: equal for all entries of one key
	kind      byte
	timestamp int64
}

func parseEntry(stored []byte) (entry, error) {
	if at := kindOffset(stored); at > 0 && len(stored) == prefixLen(stored)+timestampSize {
		if ts := timestampOf(stored); ts > 0 {
			return entry{owner: stored[:at], kind: stored[at], timestamp: ts}, nil
		}
	}
	return entry{}, fmt.Errorf("%w: stored key %q", ErrCorrupt, stored)
}

func timestampOf(stored []byte) int64 {
	return int64(^binary.BigEndian.Uint64(stored[len(stored)-timestampSize:]))
}

// timestampIfAny is timestampOf for any stored key, and returns 0 for one that has none.
func timestampIfAny(stored []byte) int64 {
	if stored[0] != dataPrefix {
		return 0
	}
	return timestampOf(stored)
}

// appendUserKey appends the user's key that an entry's owner stands for.
func appendUserKey(dst, owner []byte) []byte {
	rest := owner[1 : len(owner)-1]
	for {
		zero := bytes.IndexByte(rest, 0)
		if zero < 0 {
			return append(dst, rest...)
		}
		dst = append(dst, rest[:zero+1]...)
		rest = rest[zero+2:]
	}
}
