package enginefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/seamkv/seam/internal/base/diskfile"
)

// Pebble's checksums do not say where a block belongs. So if a write is lost or goes astray,
// the sectors of some other file can pass for sound, with that file's values. Here every byte
// is tied to its engine, its file and its offset (R21): tables by a seal, and logs by a mask.

// EngineID tells one engine's files from another's. It is no secret.
type EngineID uint64

// The ID's file holds the ID and its hash, and the same again on its second page.
const keyFile, newKeyFile = "KEY", "KEY.new"

// ReadEngineID returns the ID of the engine in dir.
func ReadEngineID(disk vfs.FS, dir string) (EngineID, error) {
	content, err := readFile(disk, disk.PathJoin(dir, keyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, damaged("it has no file %s", keyFile)
	} else if err != nil {
		return 0, err
	}
	for b := range slices.Chunk(content, pageBytes) {
		if len(b) >= 16 && binary.LittleEndian.Uint64(b[8:]) == xxhash.Sum64(b[:8]) {
			return EngineID(binary.LittleEndian.Uint64(b)), nil
		}
	}
	return 0, damaged("%s has a wrong checksum", keyFile)
}

// EnsureEngineID is ReadEngineID, but first gives an ID to a folder that is empty or missing. The
// ID is durable before any file that needs it.
func EnsureEngineID(disk vfs.FS, dir string) (EngineID, error) {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if !slices.ContainsFunc(names, func(name string) bool { return name != keyFile && name != newKeyFile }) {
		if err := writeKey(disk, dir); err != nil {
			return 0, err
		}
	}
	return ReadEngineID(disk, dir)
}

func writeKey(disk vfs.FS, dir string) error {
	if err := makeFolder(disk, dir); err != nil {
		return err
	}
	return EngineID(unique()).write(disk, dir)
}

func (k EngineID) write(disk vfs.FS, dir string) error {
	b := binary.LittleEndian.AppendUint64(nil, uint64(k))
	b = binary.LittleEndian.AppendUint64(b, xxhash.Sum64(b))
	return diskfile.Replace(disk, disk.PathJoin(dir, keyFile), disk.PathJoin(dir, newKeyFile), slices.Concat(b, make([]byte, pageBytes-len(b)), b))
}

// makeFolder makes a folder and its parents, durably.
func makeFolder(disk vfs.FS, dir string) error {
	parent := disk.PathDir(dir)
	if _, err := disk.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err := makeFolder(disk, parent); err != nil {
			return err
		}
	}
	if err := disk.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return diskfile.SyncDir(disk, parent)
}

// unique returns a random number. It decides only how bytes are stored, so no simulation can tell.
func unique() uint64 { return new(maphash.Hash).Sum64() }

// of returns a number that stands for one of the engine's files.
func (k EngineID) of(base string) uint64 { return scramble(uint64(k), xxhash.Sum64String(base)) }

// scramble returns number n of the stream that SplitMix64 makes from a seed.
func scramble(seed, n uint64) uint64 {
	z := seed + n*0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// damaged returns an error that Pebble too knows for corruption.
func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s (%w)", ErrDamaged, fmt.Sprintf(format, args...), pebble.ErrCorruption)
}
