// Package synccounter keeps a store's sync counter in shared memory, outside its
// data folder, where it outlives the process but not the kernel.
//
// A store raises the counter after each sync and before any message that
// depends on it. A restarted store whose disk has reached the counter has
// therefore forgotten nothing, and need not ask its peers (R19). The counter
// must never be too low, so whenever it is in doubt it is blank.
//
// An old copy that is started takes the counter over, and counts on from its own
// syncs. The count that it displaces is kept as the peak.
package synccounter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// page is the file's content, in the machine's byte order.
type page struct {
	format           atomic.Uint64
	incarnation, seq atomic.Uint64
	// boot is the kernel's boot ID. Memory can outlast its kernel, as in a migrated container.
	boot [40]byte
	// file is the file's own identity, so that a copy of it proves nothing of a copy of the disk.
	file fileID
	// A file from before peak was kept ends here.
	peak atomic.Uint64
	// stop lies past the file's end, and reads as 0, until SetStop. Release 0.3 would blank a longer file.
	stop atomic.Uint64
}

type fileID struct{ device, inode uint64 }

const (
	format      = 0x5345414d_00000002 // "SEAM", version 2
	pageBytes   = int(unsafe.Offsetof(page{}.stop))
	mappedBytes = int(unsafe.Sizeof(page{}))
	peakOffset  = int64(unsafe.Offsetof(page{}.peak))
	namePrefix  = "seam-witness-"
	bootIDPath  = "/proc/sys/kernel/random/boot_id"
	// lockLingers is far longer than the lock of a killed process has been seen to outlast it.
	lockLingers = time.Second
)

// ErrInUse means that another process runs the store on this machine. The counter is that one's proof, and must be left.
var ErrInUse = errors.New("in use by another process")

// File is one store's counter. Only one goroutine at a time may Store.
type File struct {
	file   *os.File
	memory []byte
	page   *page
	marks  marks
}

// Open maps the store's counter in dir, such as /dev/shm. The counter is blank
// if it is new, a copy, or from before a reboot. Open fails if dir is not in memory, if another
// user could have changed the counter, or if the system has no boot ID; a store then does without,
// and must Remove it first. It gives ErrInUse if another process has it open.
func Open(dir string, store uint64) (*File, error) {
	boot := BootID()
	if boot == "" {
		return nil, errors.New("sync counter: the system has no boot ID")
	}
	return open(path(dir, store), []byte(boot))
}

// BootID names this run of the kernel, or is "" if the system has no such name.
func BootID() string {
	boot, _ := os.ReadFile(bootIDPath)
	return string(boot)
}

func open(path string, bootID []byte) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, fmt.Errorf("sync counter: %w", err)
	}
	memory, id, err := claim(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("sync counter: %s: %w", path, err), file.Close())
	}
	p := (*page)(unsafe.Pointer(&memory[0]))
	var boot [len(p.boot)]byte
	copy(boot[:], bootID)
	if p.format.Load() != format || p.boot != boot || p.file != id {
		p.clearStop()
		p.incarnation.Store(0)
		p.seq.Store(0)
		p.peak.Store(0)
		p.boot, p.file = boot, id
		p.format.Store(format)
	}
	return &File{file: file, memory: memory, page: p}, nil
}

// claim checks that the file is ours alone, and maps it.
func claim(file *os.File) (memory []byte, id fileID, err error) {
	fd := int(file.Fd())
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return nil, id, err
	}
	if !isPrivate(file) {
		return nil, id, errors.New("not private to this user")
	}
	if err := lock(file); err != nil {
		return nil, id, err
	}
	if !inMemory(fd) {
		return nil, id, errors.New("not in memory (tmpfs), so it could be restored together with the data")
	}
	// Writing takes the memory now. Touching a hole in a full file system
	// would kill the process.
	if stat.Size != int64(pageBytes) && stat.Size != int64(mappedBytes) {
		var kept int64
		if stat.Size == peakOffset {
			kept = peakOffset
		}
		if _, err := file.WriteAt(make([]byte, int64(pageBytes)-kept), kept); err != nil {
			return nil, id, err
		}
		if err := file.Truncate(int64(pageBytes)); err != nil {
			return nil, id, err
		}
	}
	memory, err = unix.Mmap(fd, 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return memory, fileID{uint64(stat.Dev), stat.Ino}, err
}

func isPrivate(file *os.File) bool {
	var stat unix.Stat_t
	return unix.Fstat(int(file.Fd()), &stat) == nil && int(stat.Uid) == os.Geteuid() && stat.Mode&0o022 == 0 && stat.Nlink == 1
}

func lock(file *os.File) error {
	for began := time.Now(); ; time.Sleep(lockLingers / 100) {
		late := time.Since(began) > lockLingers
		if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) {
			return err
		} else if late {
			return ErrInUse
		}
	}
}

// Load returns what was last stored. An incarnation of 0 means that nothing is known.
func (f *File) Load() (incarnation, seq uint64) {
	return f.page.incarnation.Load(), f.page.seq.Load()
}

// Store sets the counter, without a system call. It first ends what SetStop said.
func (f *File) Store(incarnation, seq uint64) {
	f.page.clearStop()
	if f.page.incarnation.Load() != incarnation {
		// Being killed here must not pair one incarnation with another's count.
		f.page.incarnation.Store(0)
	}
	f.page.seq.Store(seq)
	f.page.incarnation.Store(incarnation)
}

func (p *page) clearStop() {
	if p.stop.Load() != 0 {
		p.stop.Store(0)
	}
}

// Stop returns the incarnation whose clean stop left the counter as it is, or 0.
func (f *File) Stop() uint64 { return f.page.stop.Load() }

// SetStop sets it. If it fails, the next start only needs more of its keepers (R46).
func (f *File) SetStop(incarnation uint64) {
	_, _ = f.file.WriteAt(binary.NativeEndian.AppendUint64(nil, incarnation), int64(pageBytes))
}

// Peak returns what SetPeak last set, or 0.
func (f *File) Peak() uint64 { return f.page.peak.Load() }

// SetPeak sets a count that Store leaves alone.
func (f *File) SetPeak(seq uint64) { f.page.peak.Store(seq) }

// Close unmaps the counter, which stays for the next Open.
func (f *File) Close() error {
	f.page = nil
	return errors.Join(f.marks.close(), unix.Munmap(f.memory), f.file.Close())
}

// Remove deletes a store's counter. It fails only if one may be left, and with ErrInUse if that is another process's.
func Remove(dir string, store uint64) error {
	if file, err := os.OpenFile(path(dir, store), os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0); err == nil {
		defer file.Close()
		if isPrivate(file) && errors.Is(lock(file), ErrInUse) {
			return ErrInUse
		}
	}
	_ = os.Remove(marksPath(path(dir, store))) // they prove nothing of a disk
	err := os.Remove(path(dir, store))
	if err == nil {
		return nil
	}
	if _, why := os.Lstat(path(dir, store)); why != nil && !errors.Is(why, fs.ErrPermission) {
		return nil
	}
	return fmt.Errorf("sync counter: %w", err)
}

func path(dir string, store uint64) string {
	return filepath.Join(dir, fmt.Sprint(namePrefix, store))
}
