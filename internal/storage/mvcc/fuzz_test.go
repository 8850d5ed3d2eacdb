package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func FuzzStoredKeysSortLikeKeys(f *testing.F) {
	for i := range awkwardKeys[1:] {
		f.Add([]byte(awkwardKeys[i]), []byte(awkwardKeys[i+1]), int64(i), byte(i))
	}
	f.Fuzz(func(t *testing.T, a, b []byte, ts int64, id byte) {
		ts = max(ts, 1)
		bound := appendKey(nil, b, kindFirst)
		for _, stored := range [][]byte{appendVersionKey(nil, a, ts), appendRecordKey(nil, a, RecordID{RecordKind(id % 3), [16]byte{id}}, ts)} {
			equal(t, bytes.Compare(stored, bound) < 0, bytes.Compare(a, b) < 0)
			e := must(parseEntry(stored))
			equal(t, string(appendUserKey(nil, e.owner)), string(a))
			equal(t, e.timestamp, ts)
		}
		// Pebble needs the order of keys to agree with the order of their prefixes.
		a, b = append([]byte{dataPrefix}, a...), append([]byte{dataPrefix}, b...)
		if order := bytes.Compare(a[:prefixLen(a)], b[:prefixLen(b)]); order != 0 {
			equal(t, bytes.Compare(a, b), order)
		}
	})
}

func FuzzDecodeTombstones(f *testing.F) {
	f.Add(Tombstones{}.Add(span("a", "c"), 5).Add(span("b", ""), 3).Add(span("", "b"), 9).Encode(), []byte("b"), int64(3))
	f.Fuzz(func(t *testing.T, data, key []byte, after int64) {
		tombstones, err := DecodeTombstones(data)
		if err != nil {
			equal(t, errors.Is(err, ErrCorrupt), true)
			return
		}
		want := int64(never)
		for _, ts := range tombstones.all() {
			if ts.span.Contains(key) && ts.timestamp > after {
				want = min(want, ts.timestamp)
			}
		}
		equal(t, must(DecodeTombstones(tombstones.Encode())).firstAfter(key, after), want)
	})
}

// Whatever an import accepts can be installed, read and swept.
func FuzzImport(f *testing.F) {
	chunk := exportAll(f, sender(f, 2), 1<<20)[0]
	f.Add(chunk[:len(chunk)-checksumSize])
	e := openEngine(f, vfs.NewMem())
	f.Fuzz(func(t *testing.T, body []byte) {
		i := e.NewImport(span("a", "z"), "staged")
		defer i.Discard()
		chunk := binary.LittleEndian.AppendUint32(bytes.Clone(body), crc32.Checksum(body, castagnoli))
		if err := errors.Join(i.Add(chunk), i.Finish()); err != nil {
			equal(t, errors.Is(err, ErrCorrupt), true)
			return
		}
		check(t, e.Install(i, span("a", "z"), nil))
		before := contents(t, e, everything)
		collect(t, e, everything, Tombstones{}, GCOptions{GCThreshold: 1 << 62})
		equal(t, contents(t, e, everything), before)
	})
}
