package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/seamkv/seam/internal/base/memory"
)

// hostile writes frames by hand, and grants no window.
type hostile struct {
	*http2.Framer
	encoder *hpack.Encoder
	block   bytes.Buffer
	next    uint32
}

func (f *fixture) hostile() *hostile {
	nc := f.connect()
	go io.Copy(io.Discard, nc)
	io.WriteString(nc, http2.ClientPreface)
	h := &hostile{Framer: http2.NewFramer(nc, nil), next: 1}
	h.encoder = hpack.NewEncoder(&h.block)
	h.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	return h
}

// call announces a message of one size, and sends so much of it.
func (h *hostile) call(method string, announced, sent int) error {
	h.block.Reset()
	fields := []string{":method", "POST", ":scheme", "http", ":authority", "t", ":path", "/t/" + method, "content-type", "application/grpc"}
	for i := 0; i < len(fields); i += 2 {
		h.encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1]})
	}
	id := h.next
	h.next += 2
	h.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: h.block.Bytes(), EndHeaders: true})
	return h.WriteData(id, sent == announced, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(announced)), make([]byte, sent)...))
}

func TestHostileClientsShutNobodyOut(t *testing.T) {
	for name, attack := range map[string]func(*hostile) error{
		"announces and never sends": func(h *hostile) error { return h.call("Echo", MaxMessage, 0) },
		"sends all but a byte":      func(h *hostile) error { return h.call("Echo", 16_000, 15_999) },
		"never reads large answers": func(h *hostile) error { return h.call("Large", 0, 0) },
		"never reads small answers": func(h *hostile) error { return h.call("Echo", 1, 1) },
		"opens streams":             func(h *hostile) error { return h.call("Stream", 16_000, 15_999) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			for range 8 {
				for h, i := f.hostile(), 0; i < 5000 && attack(h) == nil; i++ {
				}
			}
			cc, now := f.client(), time.Now()
			f.eventually("another client to be served", func() bool {
				if used := f.pool.Used(); used > 2*memory.Overdraft*testLimit {
					t.Fatalf("%d bytes are held", used)
				}
				got, err := invoke(t.Context(), cc, "Echo", large[:100<<10])
				if err != nil && status.Code(err) != codes.ResourceExhausted {
					t.Fatal(err)
				}
				return len(got) > 0
			})
			f.eventually("those that are stuck to be dropped", func() bool {
				now = now.Add(memory.ReviewEvery)
				f.pool.Review(now)
				return f.pool.Used() <= testLimit
			})
		})
	}
}

func TestLargeMessagesWaitForTheirCallersDecoders(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	cc := f.client()
	f.decoders <- struct{}{}
	if _, err := invoke(t.Context(), cc, "Echo", []byte("small")); err != nil {
		t.Errorf("a small message had to wait: %v", err)
	}
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := invoke(brief, cc, "Echo", noise(2*smallMessage)); err == nil {
		t.Error("a large message was decoded out of turn")
	}
	<-f.decoders
	if _, err := invoke(t.Context(), cc, "Echo", noise(2*smallMessage)); err != nil {
		t.Errorf("a large message got no turn: %v", err)
	}
}

func TestCallsThatAreRefusedForOverloadAreCounted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	if _, err := invoke(t.Context(), f.client(), "Echo", make([]byte, MaxMessage+1)); err == nil || f.pool.Shed() != 0 {
		t.Errorf("a message that is too large got %v, and counted as %d shed", err, f.pool.Shed())
	}
	for h, i := f.hostile(), 0; i < 100 && h.call("Echo", MaxMessage, 2*smallMessage) == nil; i++ {
	}
	f.eventually("a refusal to be counted", func() bool { return f.pool.Shed() > 0 })
}
