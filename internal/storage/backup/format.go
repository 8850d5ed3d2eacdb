// Package backup reads and writes the files that hold a cluster's data outside any cluster.
// docs/backup-format.md describes them.
//
// The files are logical: they hold versions and request records, and nothing of ranges or Raft.
// None changes once it has its name. A manifest is written last, and has the checksum of
// every chunk of data, so no byte is believed that its writer did not mean.
//
// A place holds one salvage, or one cluster's timeline of full backups and of the changes between them.
// With a bucket in memory, nothing here uses a clock, a goroutine or randomness that shows.
package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"google.golang.org/protobuf/proto"
)

// Version is that of the files. It rises only if an older reader would get a new file wrong.
const Version = 1

// EncryptedVersion is that of encrypted ones.
const EncryptedVersion = 2

const (
	manifestMagic = "SEAMMANI"
	indexMagic    = "SEAMDATA"
	headerSize    = len(manifestMagic) + 4
)

// ErrDamaged is wrapped by errors about a file that is cut short, changed, or another than was meant.
var ErrDamaged = errors.New("the file is damaged, incomplete or from another backup")

// Lost reports whether an error is about a file that is damaged, missing or withheld, and not about a place that fails.
func Lost(err error) bool {
	return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrWithheld)
}

func damaged(file, format string, args ...any) error {
	return fmt.Errorf("%s: %w: %s", file, ErrDamaged, fmt.Sprintf(format, args...))
}

// An outline is a manifest or an index.
type outline interface {
	proto.Message
	GetSealed() []byte
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// encode frames a message: a magic, the version, the message, and the SHA-256 of those three.
func encode(magic string, m outline) ([]byte, error) {
	version := uint32(Version)
	if len(m.GetSealed()) > 0 {
		version = EncryptedVersion
	}
	b, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend(binary.BigEndian.AppendUint32([]byte(magic), version), m)
	sum := sha256.Sum256(b)
	return append(b, sum[:]...), err
}

func decode(file, magic string, b []byte, m proto.Message) error {
	end := len(b) - sha256.Size
	if end < headerSize || !bytes.HasPrefix(b, []byte(magic)) {
		return damaged(file, "it lacks the mark %q", magic)
	}
	if sum := sha256.Sum256(b[:end]); !bytes.Equal(sum[:], b[end:]) {
		return damaged(file, "its checksum is wrong")
	}
	if v := binary.BigEndian.Uint32(b[len(magic):]); v != Version && v != EncryptedVersion {
		return fmt.Errorf("%s has backup format %d, and this version of Seam reads only formats %d and %d", file, v, Version, EncryptedVersion)
	}
	if err := proto.Unmarshal(b[headerSize:end], m); err != nil {
		return damaged(file, "%v", err)
	}
	return nil
}
