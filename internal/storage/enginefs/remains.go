package enginefs

import (
	"bytes"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Remains shows the folder of a damaged engine as one that Pebble can open to read. Each log ends
// before its first bad record, and no marker is missing. The engine's receipts must judge the result.
type Remains struct {
	vfs.FS
	EngineID EngineID
	// Lost has the names of the tables that are to be empty, so that every read of them fails.
	Lost []string
}

func (r *Remains) Unwrap() vfs.FS { return r.FS }

func (r *Remains) List(dir string) ([]string, error) {
	names, err := Marked{r.FS}.List(dir)
	names = append(names, r.Lost...)
	slices.Sort(names)
	return slices.Compact(names), err
}

func (r *Remains) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	base := r.PathBase(name)
	if slices.Contains(r.Lost, base) {
		return vfs.NewMemFile(nil), nil
	} else if !isLog(base) {
		return r.FS.Open(name, opts...)
	}
	masked, err := readFile(r.FS, name)
	if err != nil {
		return nil, err
	}
	plain := bytes.Clone(masked)
	(&maskedFile{seed: r.EngineID.of(base)}).mask(plain)
	number, _ := strconv.ParseUint(strings.TrimSuffix(base, ".log"), 10, 64)
	for records := withNumber(record.NewReader, bytes.NewReader(plain), number); ; {
		sound := records.Offset()
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if err != nil {
			return vfs.NewMemFile(masked[:sound]), nil
		}
	}
}

// withNumber passes a file's number as the type that Pebble keeps to itself.
func withNumber[N ~uint64](open func(io.Reader, N) *record.Reader, r io.Reader, number uint64) *record.Reader {
	return open(r, N(number))
}
