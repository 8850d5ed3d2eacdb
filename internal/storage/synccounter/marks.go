package synccounter

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Marks are words that a store leaves for its next run, as storeenv.Marks describes. They have a file of
// their own, since an earlier release would blank a counter of another size. The counter's lock covers it.

const (
	markBytes = 8
	// The file grows by marksStep marks at a time.
	marksStep, maxMarks = 512, 128 << 10
)

type marks struct {
	mu sync.Mutex
	// file is nil until it is first needed, and stays so if it cannot be had.
	file   *os.File
	tried  bool
	memory []byte
	// words is as much as the file holds.
	words []atomic.Uint64
	// earlier has the last run's marks, and found those that have been claimed, until the first NewMark.
	earlier map[uint64]*atomic.Uint64
	found   map[*atomic.Uint64]bool
	free    []*atomic.Uint64
}

func marksPath(counter string) string {
	dir, name := filepath.Split(counter)
	return dir + "seam-marks-" + strings.TrimPrefix(name, namePrefix)
}

// lockMarks returns the marks, locked.
func (f *File) lockMarks() *marks {
	m := &f.marks
	if m.mu.Lock(); !m.tried {
		m.tried = true
		m.open(marksPath(f.file.Name()))
	}
	return m
}

func (m *marks) open(path string) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return
	}
	info, err := file.Stat()
	if err == nil && isPrivate(file) {
		m.memory, _ = unix.Mmap(int(file.Fd()), 0, maxMarks*markBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if m.memory == nil {
		_ = file.Close()
		return
	}
	m.file, m.earlier, m.found = file, map[uint64]*atomic.Uint64{}, map[*atomic.Uint64]bool{}
	m.words = unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&m.memory[0])), maxMarks)[:min(info.Size()/markBytes, maxMarks)]
	for i := range m.words {
		m.earlier[m.words[i].Load()] = &m.words[i]
	}
}

// FindMark returns the word in which an earlier run left a value, or nil.
func (f *File) FindMark(value uint64) *atomic.Uint64 {
	m := f.lockMarks()
	defer m.mu.Unlock()
	word := m.earlier[value]
	if word != nil {
		m.found[word] = true
	}
	return word
}

// NewMark returns an unused word, or nil if there is no room. It gives up those that were not found.
func (f *File) NewMark() (word *atomic.Uint64) {
	m := f.lockMarks()
	defer m.mu.Unlock()
	if m.earlier != nil {
		m.freeFrom(0)
		m.earlier, m.found = nil, nil
	}
	if had := len(m.words); len(m.free) == 0 && had+marksStep <= cap(m.words) {
		if _, err := m.file.WriteAt(make([]byte, marksStep*markBytes), int64(had*markBytes)); err != nil { // as in claim
			m.words = m.words[:had:had]
		} else {
			m.words = m.words[:had+marksStep]
			m.freeFrom(had)
		}
	}
	if last := len(m.free) - 1; last >= 0 {
		word, m.free = m.free[last], m.free[:last]
	}
	return word
}

func (m *marks) freeFrom(first int) {
	for i := first; i < len(m.words); i++ {
		if !m.found[&m.words[i]] {
			m.free = append(m.free, &m.words[i])
		}
	}
}

// FreeMark takes back a word.
func (f *File) FreeMark(word *atomic.Uint64) {
	m := f.lockMarks()
	defer m.mu.Unlock()
	m.free = append(m.free, word)
}

func (m *marks) close() error {
	if m.file == nil {
		return nil
	}
	return errors.Join(unix.Munmap(m.memory), m.file.Close())
}
