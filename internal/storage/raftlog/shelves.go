package raftlog

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// Release 0.4 left a frame unmarked if the same sync wrote a copy of it (journal/decisions/last-write.md). This file reads such logs. A segment
// of format 7 begins with a page that names the format and two shelves, which take the copies in turn.
// Its frames follow, and are as in format 6. Its number gives the size of the shelves, so no damage can hide that.
//
// A copy is the frame, and then a page that makes the XOR of the pages zero, counted from the segment's first frame.
// Its bits are inverted, so nothing that searches for frames finds it. Every sector of a shelf ends in a label:
//
//	488  sequence   of the frame, or 0 if the shelf was never used
//	496  offset     of the frame, from the first
//	504  length     of the frame
//	508  checksum   of the sector, its offset and the segment's number
//
// So a tear proves itself: it leaves a sound sector of an earlier frame where the copy should be, and damage leaves none.
// A copy that the power cut did not tear makes up for its frame, so the frame's own sectors need no labels.
const (
	shelvedVersion = 7

	sectorBytes = 512
	labelAt     = sectorBytes - 24
	leastShelf  = 2 * pageBytes

	// A segment has shelves only if its number has shelvedBit. The low bits are then the size of each.
	shelvedBit, sizeBits = 1 << 63, 3
)

// copiedFiller takes the place of markedFiller in a frame whose successor may have a copy and no mark.
var copiedFiller = []byte{kindFiller, 'c'}

var inverter = bytes.Repeat([]byte{0xff}, labelAt)

// takeNumber returns that of a new spare, which has no shelves.
func (l *Log) takeNumber() uint64 {
	number := l.nextNumber
	if number >= shelvedBit {
		number = (number>>sizeBits + 1) << sizeBits
	}
	l.nextNumber = number + 1
	return number
}

// shelfBytes is the size of each of its shelves, or 0.
func (s *segment) shelfBytes() int64 {
	if scale := s.number % (1 << sizeBits); s.number >= shelvedBit && scale > 0 {
		return leastShelf << (scale - 1)
	}
	return 0
}

// base is the offset of its first frame.
func (s *segment) base() int64 {
	if s.shelfBytes() == 0 {
		return 0
	}
	return pageBytes + 2*s.shelfBytes()
}

func (s *segment) shelfFor(sequence uint64) int64 {
	return pageBytes + int64(sequence%2)*s.shelfBytes()
}

// copyBytes is the size on a shelf of a frame's copy, which is whole pages.
func copyBytes(length int) int64 {
	return pageEnd(int64(length+pageBytes+labelAt-1) / labelAt * sectorBytes)
}

type label struct {
	sequence       uint64
	offset, length int
}

func (s *segment) sectorSum(sector []byte, offset int64) uint32 {
	return checksum(sector[:sectorBytes-4]) ^ uint32((s.number*0x9e3779b97f4a7c15+uint64(offset))*0x9e3779b97f4a7c15>>32)
}

// A shelf is what was found on one.
type shelf struct {
	// labels has nil for each sector that is not sound, and latest is the one with the highest sequence.
	labels []*label
	latest label
	// content is the latest copy, with zeros for what it lacks, which lies from gap to gapEnd.
	content     []byte
	gap, gapEnd int
}

// readShelves takes the bytes before a segment's first frame.
func (s *segment) readShelves(front []byte) []*shelf {
	if s.base() == 0 {
		return nil
	}
	front = append(slices.Clip(front), make([]byte, s.base()-int64(len(front)))...)
	return []*shelf{s.readShelf(front, s.shelfFor(0)), s.readShelf(front, s.shelfFor(1))}
}

func (s *segment) readShelf(front []byte, offset int64) *shelf {
	le, sectors := binary.LittleEndian, slices.Collect(slices.Chunk(front[offset:][:s.shelfBytes()], sectorBytes))
	h := &shelf{labels: make([]*label, len(sectors))}
	for i, sector := range sectors {
		l := label{le.Uint64(sector[labelAt:]), int(le.Uint64(sector[labelAt+8:])), int(le.Uint32(sector[labelAt+16:]))}
		if le.Uint32(sector[labelAt+20:]) != s.sectorSum(sector, offset+int64(i)*sectorBytes) || l.offset < 0 || copyBytes(l.length) > s.shelfBytes() {
			continue
		}
		if h.labels[i] = &l; l.sequence > h.latest.sequence {
			h.latest = l
		}
	}
	h.content = make([]byte, h.latest.length+pageBytes)
	for i, at := 0, 0; at < len(h.content); i, at = i+1, at+labelAt {
		part := h.content[at:min(at+labelAt, len(h.content))]
		if l := h.labels[i]; l != nil && *l == h.latest {
			subtle.XORBytes(part, sectors[i], inverter[:len(part)])
			continue
		} else if h.gapEnd == 0 {
			h.gap = at
		}
		h.gapEnd = at + len(part)
	}
	return h
}

// frame returns the copied frame if it comes next after a segment's first bytes, which make up for one page of the copy.
func (h *shelf) frame(segment uint64, before []byte) []byte {
	if h.latest.sequence == 0 || h.latest.offset != len(before) || h.gapEnd-h.gap > pageBytes {
		return nil
	}
	var lack tail
	lack.add(0, before)
	lack.add(0, h.content)
	content := bytes.Clone(h.content)
	for i := h.gap; i < h.gapEnd; i++ {
		content[i] = lack.parity[(len(before)+i)%pageBytes]
	}
	if frame := content[:h.latest.length]; wholeFrames(frame, segment) {
		return frame
	}
	return nil
}

// tail returns the parity of the frames up to the copied one, if the copy is whole.
func (h *shelf) tail(segment uint64) *tail {
	t := &tail{segment: segment, size: h.latest.offset + h.latest.length}
	if h.gapEnd > 0 || t.size <= 0 {
		return nil
	}
	parity := h.content[h.latest.length:]
	n := copy(t.parity[t.size%pageBytes:], parity)
	copy(t.parity[:], parity[n:])
	return t
}

// torn reports whether the shelf shows that a frame's copy was never synced, so that only a mark can have let it be acknowledged.
// What lies beyond the copy is old in any case. If no label gives the copy's length, only the shortest counts.
func (h *shelf) torn(sequence uint64) bool {
	size := int64(leastShelf)
	if h.latest.sequence == sequence {
		size = copyBytes(h.latest.length)
	}
	return slices.ContainsFunc(h.labels[:size/sectorBytes], func(l *label) bool { return l != nil && l.sequence < sequence })
}
