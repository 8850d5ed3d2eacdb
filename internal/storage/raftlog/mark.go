package raftlog

import (
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

// Damage to the last frames looks like a write that a power cut tore, and only a later write can tell
// them apart. Other logs cannot, since the same power cut may have damaged them too. So each sync is
// followed by a second one, to a file of its own, before any callback runs. That is the mark. It has
// the log's sequence, which shows a loss, and the parity of the last segment, which makes up for one page.
//
// The file has two marks, which are written in turn, so a write that fails spoils only one that
// nothing has relied on. Its pages are their two heads, and then their two parities. A head is:
//
//	 0  sequence
//	 8  its checksum       earlier releases write and read no more
//	12  segment number
//	20  bytes covered
//	28  checksum of its parity
//	32  checksum of the other parity, as that was then
//	36  head checksum
const (
	markPages = 2
	markBytes = 2 * markPages * pageBytes
)

// markedFiller ends each frame of a log that has marks, so that the loss of their file shows. Earlier releases pass over it.
var markedFiller = []byte{kindFiller, 'm'}

type mark struct {
	file vfs.File
	// sequence is the highest that was found or written, page is where, and sum is the checksum of that one's parity.
	sequence uint64
	page     int
	sum      uint32
	// found is set if either head was sound, and overtaken if the other mark was destroyed, and so may have been the next.
	found, overtaken bool
	tail             tail
	// head is room for the next, since there is one for every sync.
	head [pageBytes]byte
}

// tail is the XOR of the pages of a segment's first bytes.
type tail struct {
	segment uint64
	size    int
	parity  [pageBytes]byte
}

// add takes a segment's next bytes, or the first of another.
func (t *tail) add(segment uint64, b []byte) {
	if t.segment != segment {
		*t = tail{segment: segment}
	}
	for len(b) > 0 {
		column := t.parity[t.size%pageBytes:]
		n := subtle.XORBytes(column, column, b)
		t.size, b = t.size+n, b[n:]
	}
}

// reached is the least sequence at which a log that is whole may end. A power cut that tears a mark leaves its frame durable.
func (m *mark) reached() uint64 {
	if m.overtaken {
		return m.sequence + 1
	}
	return m.sequence
}

// readMark passes over a page that is damaged, since no entry is lost with it.
func (l *Log) readMark() error {
	if l.opts.MarkPath == "" {
		return nil
	}
	file, err := l.fs.Open(l.opts.MarkPath)
	if errors.Is(err, fs.ErrNotExist) {
		l.mark.decode(nil)
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	l.mark.decode(content)
	return errors.Join(err, file.Close())
}

func (m *mark) decode(content []byte) {
	le, content := binary.LittleEndian, append(content, make([]byte, markBytes)...)
	page := func(i int) []byte { return content[i*pageBytes:][:pageBytes] }
	sound := func(i, n int) bool { return le.Uint32(page(i)[n:]) == checksum(page(i)[:n]) }
	for i := range markPages {
		if sequence := le.Uint64(page(i)); sound(i, 8) && sequence > m.sequence {
			m.sequence, m.page = sequence, i
		}
	}
	m.found = sound(0, 8) || sound(1, 8)
	head, parity, other := page(m.page), page(markPages+m.page), 1-m.page
	if m.sum = checksum(parity); !sound(m.page, 36) {
		return
	}
	if m.sum == le.Uint32(head[28:]) {
		m.tail = tail{le.Uint64(head[12:]), int(le.Uint64(head[20:])), [pageBytes]byte(parity)}
	}
	m.overtaken = !sound(other, 8) && checksum(page(markPages+other)) != le.Uint32(head[32:])
}

// openMark gives the file all its room, so that a full disk refuses no mark, and makes what was read durable.
func (l *Log) openMark() (err error) {
	if l.opts.MarkPath == "" {
		return nil
	}
	file, err := l.fs.OpenReadWrite(l.opts.MarkPath, writeCategory)
	if err != nil {
		return err
	}
	l.mark.file = file
	info, err := file.Stat()
	if err != nil {
		return err
	}
	blank, kept := make([]byte, markBytes), int64(0)
	for page := range markPages { // sound heads, of sequence 0
		binary.LittleEndian.PutUint32(blank[page*pageBytes+8:], checksum(blank[:8]))
	}
	if l.mark.found {
		kept = info.Size()
	}
	if kept < markBytes {
		if _, err := file.WriteAt(blank[kept:], kept); err != nil {
			return err
		}
	}
	return errors.Join(file.SyncData(), diskfile.SyncDir(l.fs, l.fs.PathDir(l.opts.MarkPath)))
}

// Adopt marks the last frame that Open found, if a crash or an earlier release left it unmarked. Call it before
// anything relies on that frame, but only once the log is known to be the right one for the mark.
func (l *Log) Adopt() error {
	l.flushMu.Lock()
	defer l.flushMu.Unlock()
	var err error
	if l.mark.sequence+1 < l.Sequence() { // if a mark is destroyed, the other must be of the frame just before
		err = l.writeMark(l.Sequence() - 1)
	}
	if err == nil {
		err = l.writeMark(l.Sequence())
	}
	if err != nil {
		return fmt.Errorf("marking raft log: %w", err)
	}
	return nil
}

// writeMark durably records that the frame with a sequence, which ends the tail, is durable.
func (l *Log) writeMark(sequence uint64) error {
	m, le := &l.mark, binary.LittleEndian
	if m.file == nil || sequence == m.sequence {
		return nil
	}
	clear(m.head[:]) // WriteAt may change its argument
	head, sum := m.head[:], checksum(m.tail.parity[:])
	le.PutUint64(head, sequence)
	le.PutUint32(head[8:], checksum(head[:8]))
	le.PutUint64(head[12:], m.tail.segment)
	le.PutUint64(head[20:], uint64(m.tail.size))
	le.PutUint32(head[28:], sum)
	le.PutUint32(head[32:], m.sum)
	le.PutUint32(head[36:], checksum(head[:36]))
	m.sequence, m.page, m.sum = sequence, 1-m.page, sum
	if _, err := m.file.WriteAt(m.tail.parity[:], int64(markPages+m.page)*pageBytes); err != nil {
		return err
	}
	if _, err := m.file.WriteAt(head, int64(m.page)*pageBytes); err != nil {
		return err
	}
	return m.file.SyncData()
}

// fillPageLocked ends the queued frame at the end of a page, so that no later write, which may fail, touches
// a page that holds it. But a file that has had to grow is packed, as the disk may be short of room.
func (l *Log) fillPageLocked(s *segment) {
	end := s.offset(l.end.Load())
	if n := pageEnd(end) - end; n > 0 && !s.grown {
		filler := make([]byte, n)
		filler[0] = kindFiller
		l.enqueueLocked(filler)
	}
}
