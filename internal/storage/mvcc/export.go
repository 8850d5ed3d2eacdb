package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/bits"
	"sync"
)

// A chunk of an export is its format, whether it is the last, its number, some
// stored keys and values, and a checksum of all that. So a receiver notices a
// chunk that is damaged, repeated or missing, even at the end.
const (
	chunkFormat   = 1
	checksumSize  = 4
	chunkLastFlag = 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// entrySize is what a stored key and its value take in a chunk.
func entrySize(key, value int) int64 {
	length := func(n int) int { return (bits.Len(uint(n)|1) + 6) / 7 }
	return int64(length(key) + key + length(value) + value)
}

// ChunkPayload is how much of a chunk is entries, which is what sizes count.
func ChunkPayload(chunk []byte) int64 {
	_, number := binary.Uvarint(chunk[min(2, len(chunk)):])
	return int64(max(len(chunk)-2-max(number, 0)-checksumSize, 0))
}

// chunkDrafts spares each chunk from growing, which would leave four times its size in garbage.
var chunkDrafts = sync.Pool{New: func() any { return new([]byte) }}

// export is the progress of a view's export.
type export struct {
	next   []byte // the stored key to go on from
	chunks int64
	done   bool
}

// Export returns the next chunk of everything stored under the view's span. A
// chunk ends with the entry that takes it to maxBytes. Every chunk must reach
// Import.Add, in order, and that includes the one of an empty span.
func (v *View) Export(maxBytes int) (chunk []byte, done bool, err error) {
	v.using.Lock()
	defer v.using.Unlock()
	x := &v.export
	if x.done {
		return nil, true, errors.New("mvcc: the export is over")
	}
	draft := chunkDrafts.Get().(*[]byte)
	defer chunkDrafts.Put(draft)
	chunk = binary.AppendUvarint(append((*draft)[:0], chunkFormat, 0), uint64(x.chunks))
	ok := v.resume(x.next)
	for full := false; ok && !full; ok = v.it.Next() {
		chunk = appendBytes(appendBytes(chunk, v.it.Key()), v.it.Value())
		full = len(chunk) >= maxBytes
	}
	if err := v.it.Error(); err != nil {
		return nil, false, err
	}
	if ok {
		x.next = append(x.next[:0], v.it.Key()...)
	} else {
		chunk[1], x.done = chunkLastFlag, true
	}
	x.chunks++
	*draft = binary.LittleEndian.AppendUint32(chunk, crc32.Checksum(chunk, castagnoli))
	return bytes.Clone(*draft), x.done, nil
}

// openChunk checks a chunk's frame, and returns the entries inside it.
func openChunk(chunk []byte, number int64) (entries []byte, last bool, err error) {
	end := len(chunk) - checksumSize
	if end < 2 || crc32.Checksum(chunk[:end], castagnoli) != binary.LittleEndian.Uint32(chunk[end:]) {
		return nil, false, fmt.Errorf("%w: checksum of chunk %d", ErrCorrupt, number)
	}
	if chunk[0] != chunkFormat {
		return nil, false, fmt.Errorf("%w: chunk in format %d", ErrCorrupt, chunk[0])
	}
	d := decoder{rest: chunk[2:end]}
	if got := d.number(); d.failed || got != number {
		return nil, false, fmt.Errorf("%w: chunk %d in place of %d", ErrCorrupt, got, number)
	}
	return d.rest, chunk[1] == chunkLastFlag, nil
}
