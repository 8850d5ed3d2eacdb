package enginefs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The ID and Pebble's two markers say nothing that the manifests do not, so one that is lost can be worked out (R21).

// DeduceEngineID is ReadEngineID, unless the ID's file is damaged or lost. Every manifest has the comparer's name as its
// second word, which gives away its mask. The ID counts only if the manifest's first record is then sound.
func DeduceEngineID(disk vfs.FS, dir, comparer string) (_ EngineID, deduced bool, _ error) {
	key, lost := ReadEngineID(disk, dir)
	if !errors.Is(lost, ErrDamaged) {
		return key, false, lost
	}
	names, _ := disk.List(dir) // the first error stands
	plain := binary.LittleEndian.Uint64(append([]byte{byte(len(comparer))}, comparer...))
	for _, prefix := range []string{manifestPrefix, copyPrefix} {
		name := prefix + lastManifest(names)
		content, err := readFile(disk, disk.PathJoin(dir, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, false, err
		} else if len(content) < 16 {
			continue
		}
		seed := unscramble(binary.LittleEndian.Uint64(content[8:])^plain, 1)
		if (&maskedFile{seed: seed}).mask(content); len(soundRecords(content)) > 0 {
			return EngineID(unscramble(seed, xxhash.Sum64String(name))), true, nil
		}
	}
	return 0, false, lost
}

// unscramble returns the seed for which scramble(seed, n) is z.
func unscramble(z, n uint64) uint64 {
	z = (z ^ z>>31 ^ z>>62) * 0x319642b2d24d8ec3
	z = (z ^ z>>27 ^ z>>54) * 0x96de1b173f119089
	return (z ^ z>>30 ^ z>>60) - n*0x9e3779b97f4a7c15
}

func lastManifest(names []string) (number string) {
	var last uint64
	for _, name := range names {
		if number, ok := strings.CutPrefix(strings.Replace(name, copyPrefix, manifestPrefix, 1), manifestPrefix); ok {
			n, _ := strconv.ParseUint(number, 10, 64)
			last = max(last, n)
		}
	}
	return fmt.Sprintf("%06d", last)
}

// MissingMarkers returns those that a folder with these files lacks. They are a guess, which the engine's receipts must judge.
func MissingMarkers(names []string) (missing []string) {
	for _, m := range [][2]string{{"marker.manifest.", manifestPrefix + lastManifest(names)}, {"marker.format-version.", pebble.FormatTableFormatV6.String()}} {
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, m[0]) }) {
			missing = append(missing, m[0]+"000001."+m[1])
		}
	}
	return missing
}

// Marked is a disk on which no marker is missing.
type Marked struct{ vfs.FS }

func (m Marked) Unwrap() vfs.FS { return m.FS }

func (m Marked) List(dir string) ([]string, error) {
	names, err := m.FS.List(dir)
	return append(names, MissingMarkers(names)...), err
}

// Reinstate durably writes the ID's file and some markers.
func Reinstate(disk vfs.FS, dir string, key EngineID, markers []string) error {
	err := key.write(disk, dir)
	for _, name := range markers {
		err = errors.Join(err, Replace(disk, disk.PathJoin(dir, name), nil))
	}
	return err
}
