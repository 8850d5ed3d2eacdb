package transport

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// A sealed packet is its sender's run, its number in that run, its body, and a tag.
const (
	sealHeader = 16
	sealTag    = 16
)

// seal authenticates UDP packets with the cluster's key. Every byte is covered, and
// so is the recipient, who takes each packet once: nothing that a stranger alters,
// repeats or redirects is ever parsed.
type seal struct {
	key  []byte
	run  uint64
	sent atomic.Uint64

	mu sync.Mutex
	// seen grows only with the starts of the cluster's own stores.
	seen map[uint64]window
}

func newSeal(clusterKey []byte) *seal {
	derive := hmac.New(sha256.New, clusterKey)
	derive.Write([]byte("packets"))
	return &seal{key: derive.Sum(nil), run: rand.Uint64(), seen: map[uint64]window{}}
}

func (s *seal) tag(to uint64, signed []byte) []byte {
	mac := hmac.New(sha256.New, s.key)
	mac.Write(binary.BigEndian.AppendUint64([]byte{version}, to))
	mac.Write(signed)
	return mac.Sum(nil)[:sealTag]
}

func (s *seal) wrap(to uint64, body []byte) []byte {
	packet := binary.BigEndian.AppendUint64(make([]byte, 0, sealHeader+len(body)+sealTag), s.run)
	packet = append(binary.BigEndian.AppendUint64(packet, s.sent.Add(1)), body...)
	return append(packet, s.tag(to, packet)...)
}

func (s *seal) open(self uint64, packet []byte) (body []byte, ok bool) {
	end := len(packet) - sealTag
	if end < sealHeader || !hmac.Equal(packet[end:], s.tag(self, packet[:end])) {
		return nil, false
	}
	run, number := binary.BigEndian.Uint64(packet), binary.BigEndian.Uint64(packet[8:])
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seen[run], ok = s.seen[run].take(number)
	return packet[sealHeader:end], ok
}

// window remembers which of the last 64 numbers have come. Bit i is for highest-i.
type window struct{ highest, bits uint64 }

func (w window) take(number uint64) (_ window, fresh bool) {
	if number > w.highest {
		return window{number, w.bits<<(number-w.highest) | 1}, true
	}
	bit := uint64(1) << (w.highest - number) // 0 if it is too old
	return window{w.highest, w.bits | bit}, bit&^w.bits != 0
}
