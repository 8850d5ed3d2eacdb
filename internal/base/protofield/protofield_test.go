package protofield

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func FuzzCutAgreesWithProtowire(f *testing.F) {
	for _, seed := range []string{"", "\x08", "\x08\x01", "\x08\x80\x01rest", "\x08\x80", "\x1912345678", "\x191234567", "\x12\x02ab", "\x12\x03ab", "\x12\x00",
		"\xa2\x06\x01a", "\xa2\x06", "\x0d1234", "\x0b\x0c", "\x12\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		tag, value, data, rest := Cut(message)
		wantTag, n := protowire.ConsumeVarint(message)
		var wantValue uint64
		var wantData []byte
		size := -1
		switch {
		case n < 0:
		case wantTag%Number == Varint:
			wantValue, size = protowire.ConsumeVarint(message[n:])
		case wantTag%Number == Fixed64:
			wantValue, size = protowire.ConsumeFixed64(message[n:])
		case wantTag%Number == Bytes:
			wantData, size = protowire.ConsumeBytes(message[n:])
		}
		if size < 0 && tag != 0 || size >= 0 && (tag != wantTag || value != wantValue || !bytes.Equal(data, wantData) || len(rest) != len(message)-n-size) {
			t.Errorf("%q was cut into %d, %d, %q and %q", message, tag, value, data, rest)
		}
	})
}
