package rpc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func requestOf(fields []hpack.HeaderField) (req request) {
	for _, f := range fields {
		req.take(nameOf([]byte(f.Name)).with([]byte(f.Value)))
	}
	return req
}

// usualFields are what gRPC's client sends.
func usualFields(path string, micros int) []hpack.HeaderField {
	return []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: path}, grpcContent,
		{Name: "user-agent", Value: "grpc-go"}, {Name: "te", Value: "trailers"}, {Name: "grpc-timeout", Value: fmt.Sprint(micros, "u")},
	}
}

func TestDecoderFollowsAnEncoder(t *testing.T) {
	var block bytes.Buffer
	random, encoder, d := rand.New(rand.NewPCG(1, 2)), hpack.NewEncoder(&block), decoder{limit: tableSize}
	for i := range 20_000 {
		if random.IntN(300) == 0 {
			encoder.SetMaxDynamicTableSize(random.Uint32N(2 * tableSize))
		}
		fields := usualFields(fmt.Sprint("/t/", random.IntN(20)), random.IntN(200))
		fields = append(fields, hpack.HeaderField{Name: fmt.Sprint(random.IntN(9)), Value: strings.Repeat("x", random.IntN(1<<random.IntN(14))/32*32)})
		random.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
		fields = fields[:1+random.IntN(len(fields))]
		fields[0].Sensitive = random.IntN(10) == 0
		block.Reset()
		for _, f := range fields {
			encoder.WriteField(f)
		}
		var got request
		if ok := d.decode(block.Bytes(), &got); !ok || got != requestOf(fields) {
			t.Fatalf("block %d: %v, %+v from %v", i, ok, got, fields)
		}
	}
}

func TestDecoderRefusesBadBlocks(t *testing.T) {
	for name, block := range map[string]string{
		"index 0":                "\x80",
		"an index past the end":  "\xbe",
		"a name past the end":    "\x7e\x00",
		"no value":               "\x44",
		"a short value":          "\x44\x02/",
		"a bad Huffman code":     "\x44\x81\x00",
		"an endless number":      "\xff\xff\xff",
		"too large a table":      "\x3f\xe2\x1f",
		"a resize after a field": "\x83\x20",
	} {
		if d := (decoder{limit: tableSize}); d.decode([]byte(block), new(request)) {
			t.Errorf("%s was taken", name)
		}
	}
}

// FuzzDecoder compares the decoder with x/net's, over blocks that share a table.
func FuzzDecoder(f *testing.F) {
	f.Add([]byte("\x83\x44\x02/a\x40\x0cgrpc-timeout\x021S"), []byte("\x3f\x20\xbe\x7e\x025m"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		d, reference := decoder{limit: tableSize}, hpack.NewDecoder(tableSize, nil)
		for _, block := range [][]byte{first, second} {
			var got request
			ok := d.decode(block, &got)
			fields, err := reference.DecodeFull(block)
			if !ok || err != nil {
				return // they differ on where a table may be resized
			}
			if got != requestOf(fields) {
				t.Fatalf("%+v from %v", got, fields)
			}
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	var buf bytes.Buffer
	var blocks [][]byte
	for i, encoder := 0, hpack.NewEncoder(&buf); i < 4096; i++ {
		for _, f := range usualFields("/etcdserverpb.KV/Range", 999_999-i) {
			encoder.WriteField(f)
		}
		blocks = append(blocks, bytes.Clone(buf.Next(buf.Len())))
	}
	b.Run("own", func(b *testing.B) {
		b.ReportAllocs()
		d := &decoder{limit: tableSize}
		for i := 0; b.Loop(); i++ {
			d.decode(blocks[i%len(blocks)], new(request))
		}
	})
	b.Run("x-net", func(b *testing.B) {
		b.ReportAllocs()
		for i, d := 0, hpack.NewDecoder(tableSize, func(hpack.HeaderField) {}); b.Loop(); i++ {
			d.Write(blocks[i%len(blocks)])
		}
	})
}

func FuzzUnpackShort(f *testing.F) {
	for _, text := range []string{"", "1n", "999812u", "00000000S", "a Z&", "\x00"} {
		f.Add(hpack.AppendHuffmanString(nil, text))
	}
	f.Add([]byte{0xff})
	f.Add([]byte{0x00})
	f.Fuzz(func(t *testing.T, packed []byte) {
		want, err := hpack.HuffmanDecodeToString(packed)
		got, ok := unpackShort(nil, packed)
		if _, timeout := parseTimeout([]byte(want)); ok && (err != nil || string(got) != want) || !ok && timeout {
			t.Errorf("got %q, %v; want %q, %v", got, ok, want, err)
		}
	})
}
