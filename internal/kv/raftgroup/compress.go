package raftgroup

import (
	"github.com/klauspost/compress/s2"

	"github.com/seamkv/seam/internal/base/version"
	"github.com/seamkv/seam/internal/kv/wire"
)

// Smaller entries seldom shrink, and no entry is as large.
const minCompressed, maxCompressed = 128, 64 << 20

// compress returns an entry of writes as it goes in the log.
func (g *Group) compress(entry []byte) []byte {
	if len(entry) < minCompressed || !g.env.Versions.MayWrite(version.CompressedEntries) {
		return entry
	}
	short := append([]byte{compressedTag}, s2.Encode(nil, entry[1:])...)
	if len(short) >= len(entry) {
		return entry
	}
	if g.env.Counters.Compressed.Add(1) == 1 {
		g.env.Logger.Info("compressing log entries", "version", version.CompressedEntries)
	}
	return short
}

// writesIn returns an entry's encoded writes, or nil. Those that cannot be expanded fail to decode.
func writesIn(entry []byte) []byte {
	switch {
	case len(entry) == 0 || entry[0] == changeTag || entry[0] == checkedChangeTag:
		return nil
	case entry[0] != compressedTag:
		return entry[1:]
	}
	if size, err := s2.DecodedLen(entry[1:]); err == nil && size <= maxCompressed {
		if writes, err := s2.Decode(nil, entry[1:]); err == nil {
			return writes
		}
	}
	return entry
}

// changeIn is ChangeIn, and also refuses the entries of versions that this build cannot run at.
func (g *Group) changeIn(entry []byte) (*wire.Change, error) {
	if len(entry) > 0 && entry[0] == compressedTag && g.env.Versions.Newest < version.CompressedEntries {
		return nil, errUnknownFormat
	}
	return ChangeIn(entry)
}
