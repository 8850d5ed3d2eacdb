// Package scratch lends a share of a disk to data that can be made again.
//
// Its files have no names, so nothing outlasts the process. Each is sealed with a key that is only in
// memory, so the disk can neither show nor change what it holds. They are taken back if the disk fills, or if they lie idle.
package scratch

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The files may grow to one part in growShare of the room that the disk has without them. They are taken back at one in keepShare.
	growShare, keepShare = 8, 4
	mostFiles            = 64
	lookEvery, mostIdle  = time.Second, 10 * time.Minute
)

// ErrNoRoom means that the space has lent all that it may.
var ErrNoRoom = errors.New("no room for scratch files")

// A Space is the scratch files of one folder. It is safe for concurrent use.
type Space struct {
	// Dir is the folder, or empty for the system's temporary one.
	Dir string
	// Limit, if it is set, bounds the files' bytes however much room the disk has.
	Limit int64

	used  atomic.Int64
	files atomic.Int32
	// free replaces freeBytes in tests.
	free func(*os.File) int64
}

// A File is written once, in blocks. Any call may fail, and its owner then does without it.
type File struct {
	space *Space
	seal  cipher.AEAD

	mu    sync.Mutex
	file  *os.File
	size  int64
	watch *time.Timer
	idle  time.Duration
}

// Create returns an empty file, which must be closed.
func (s *Space) Create() (*File, error) {
	if s.files.Add(1) > mostFiles {
		s.files.Add(-1)
		return nil, ErrNoRoom
	}
	file, err := os.CreateTemp(s.Dir, "seam-scratch-")
	if err != nil {
		s.files.Add(-1)
		return nil, err
	}
	f := &File{space: s, file: file, seal: newSeal()}
	f.mu.Lock()
	f.watch = time.AfterFunc(lookEvery, f.look)
	f.mu.Unlock()
	if err := os.Remove(file.Name()); err != nil {
		f.Close()
		return nil, errors.Join(err, os.Remove(file.Name()))
	}
	return f, nil
}

func newSeal() cipher.AEAD {
	key := make([]byte, 16)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // the key's size is right
	seal, _ := cipher.NewGCM(block)
	return seal
}

// look closes the file if it is forgotten, or the disk has filled around it.
func (f *File) look() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.idle += lookEvery
	if f.file != nil && f.idle < mostIdle && f.room(keepShare) >= 0 {
		f.watch.Reset(lookEvery)
	} else {
		f.close()
	}
}

// Room is how many more bytes the space may lend.
func (f *File) Room() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return max(f.room(growShare), 0)
}

func (f *File) room(share int64) int64 {
	free := freeBytes
	if f.space.free != nil {
		free = f.space.free
	}
	if f.file == nil {
		return 0
	}
	used := f.space.used.Load()
	most := (free(f.file) + used) / share
	if f.space.Limit > 0 {
		most = min(most, f.space.Limit*growShare/share)
	}
	return most - used
}

// Append writes a block, and returns where it is.
func (f *File) Append(data []byte) (offset int64, length int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	offset, length = f.size, len(data)+f.seal.Overhead()
	if f.room(growShare) < int64(length) {
		return 0, 0, ErrNoRoom
	}
	f.size, f.idle = f.size+int64(length), 0
	f.space.used.Add(int64(length))
	_, err = f.file.WriteAt(f.seal.Seal(nil, nonceAt(offset), data, nil), offset)
	return offset, length, err
}

// Read returns what was appended as a block. It uses buf if that is large enough.
func (f *File) Read(offset int64, length int, buf []byte) ([]byte, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	buf, f.idle = slices.Grow(buf[:0], length)[:length], 0
	if _, err := f.file.ReadAt(buf, offset); err != nil {
		return nil, err
	}
	return f.seal.Open(buf[:0], nonceAt(offset), buf, nil)
}

// nonceAt is used once, since no offset is written twice.
func nonceAt(offset int64) []byte {
	return binary.LittleEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

// Close frees the file's room. It may be called again.
func (f *File) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.close()
}

func (f *File) close() {
	if f.file != nil {
		f.watch.Stop()
		_ = f.file.Close() // nothing in it is wanted
		f.file = nil
		f.space.used.Add(-f.size)
		f.space.files.Add(-1)
	}
}
