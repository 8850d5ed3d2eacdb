package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
)

func stepWith(parts []byte) *Writes {
	step := &seampb.Write{Key: []byte("k"), Mutation: new(seampb.Mutation), Step: &seampb.SessionStep{Parts: parts}}
	return &Writes{Proposed: 7, Strict: true, Writes: []*seampb.Write{step}}
}

func TestCompressedWritesAreTheSameWrites(t *testing.T) {
	var memory []byte
	var d WritesDecoder
	var first []byte
	for _, copies := range []int{50, 100_000, 500} {
		want := stepWith(bytes.Repeat([]byte{byte(copies), 'a', 'c', 'c', 't', '/'}, copies))
		plain := EncodeChecked(1, want)
		memory = CompressIn(memory, plain)
		got, err := d.Decode(memory[1:])
		if err != nil || !got.EqualVT(want) || memory[0] != 1 || !Intact(memory[1:]) {
			t.Fatalf("%d copies came back otherwise: %v", copies, err)
		}
		if size := len(memory) + Saved(memory[1:]); len(memory) > len(plain)/2 || size < len(plain) || size > len(plain)+8 {
			t.Errorf("%d bytes became %d, which count as %d", len(plain), len(memory), size)
		}
		if first == nil {
			first = got.Writes[0].Step.Parts
		}
	}
	if first[0] != 50 {
		t.Error("a later entry has overwritten what a range may have kept of the first")
	}
}

func TestWritesThatGainNothingStayAsTheyAre(t *testing.T) {
	noise := make([]byte, 4096)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for name, parts := range map[string][]byte{"short": make([]byte, 100), "random": noise, "huge": make([]byte, mostCompressed)} {
		if plain := EncodeChecked(1, stepWith(parts)); len(CompressIn(make([]byte, 9), plain)) > 0 || Saved(plain[1:]) != 0 {
			t.Errorf("a %s step is compressed", name)
		}
	}
}

func TestDamageToCompressedWritesShows(t *testing.T) {
	entry := CompressIn(nil, EncodeChecked(1, stepWith(bytes.Repeat([]byte("account/"), 100))))[1:]
	for bit := range 8 * len(entry) {
		entry[bit/8] ^= 1 << (bit % 8)
		if _, err := new(WritesDecoder).Decode(entry); err == nil && Intact(entry) {
			t.Errorf("bit %d can be flipped", bit)
		}
		entry[bit/8] ^= 1 << (bit % 8)
	}
}

func TestHeaderCannotAskForMuchMemory(t *testing.T) {
	huge := protowire.AppendBytes(protowire.AppendVarint(nil, compressedTag), binary.AppendUvarint(nil, 1<<30))
	if _, err := new(WritesDecoder).Decode(huge); err != errMalformed {
		t.Errorf("it was not refused before it was expanded: %v", err)
	}
}
