package raftlog

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Damage to the last frames looks like a write that a power cut tore, and only a later write can
// tell them apart. So a log that is alone, with no other to say what it had, follows each sync by
// a second one, of its sequence to a file of its own, before any callback runs. That is the mark.
//
// The file has two pages, which are written in turn, so a write that fails spoils only a mark
// that nothing has relied on. Each begins with a sequence and its checksum.
const (
	markPages = 2
	markBytes = 12
)

type mark struct {
	// file is opened for the first write.
	file vfs.File
	// sequence is the highest that was found or written, and page is where.
	sequence uint64
	page     int
}

// readMark passes over a page that is damaged, since no entry is lost with it.
func (l *Log) readMark() error {
	if l.opts.MarkPath == "" {
		return nil
	}
	file, err := l.fs.Open(l.opts.MarkPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	for page := 0; page < markPages && page*pageBytes+markBytes <= len(content); page++ {
		b := content[page*pageBytes:]
		if sequence := binary.LittleEndian.Uint64(b); binary.LittleEndian.Uint32(b[8:]) == checksum(b[:8]) && sequence > l.mark.sequence {
			l.mark.sequence, l.mark.page = sequence, page
		}
	}
	return errors.Join(err, file.Close())
}

// writeMark durably records that the frame with a sequence is durable.
func (l *Log) writeMark(sequence uint64) (err error) {
	m, opening := &l.mark, l.mark.file == nil
	if opening {
		if m.file, err = l.fs.OpenReadWrite(l.opts.MarkPath, writeCategory); err != nil {
			return err
		}
	}
	m.sequence, m.page = sequence, (m.page+1)%markPages
	b := binary.LittleEndian.AppendUint64(make([]byte, 0, pageBytes), sequence)
	b = binary.LittleEndian.AppendUint32(b, checksum(b))
	if _, err := m.file.WriteAt(b[:pageBytes], int64(m.page*pageBytes)); err != nil {
		return err
	}
	if err := m.file.SyncData(); err != nil || !opening {
		return err
	}
	return syncDir(l.fs, l.fs.PathDir(l.opts.MarkPath))
}

// fillPageLocked ends the queued frame at the end of a page, so that no later write, which may fail, touches
// a page that holds it. But a file that has had to grow is packed, as the disk may be short of room.
func (l *Log) fillPageLocked(s *segment) {
	end := int64(l.end.Load() - s.start)
	if n := pageEnd(end) - end; n > 0 && !s.grown {
		filler := make([]byte, n)
		filler[0] = kindFiller
		l.enqueueLocked(filler)
	}
}
