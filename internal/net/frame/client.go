package frame

import (
	"bufio"
	"encoding/binary"
)

// A client opens with ClientMagic and one byte of ClientVersion. After that each
// side sends frames whose bodies begin with a Kind.
const (
	ClientMagic   = "SEAC"
	ClientVersion = 8
)

// A Kind says what the rest of a body is.
type Kind byte

const (
	// Batch is a RequestBatch or a ResponseBatch, as on the KV service's Stream.
	Batch Kind = 'B'
	// Routes is a RoutesRequest, or the RoutesResponse to the oldest unanswered one.
	Routes Kind = 'R'
	// Farewell is the node's last frame, and says why in plain text.
	Farewell Kind = 'F'
)

// Append adds a frame of this kind to buf.
func (k Kind) Append(buf []byte, m Message) []byte {
	start := len(buf)
	buf = reserve(buf, 1+m.SizeVT())
	buf[start+HeaderSize] = byte(k)
	seal(buf[start:], m)
	return buf
}

// KindEnd is where, in a frame, the rest of the body begins.
const KindEnd = HeaderSize + 1

// Seal makes a frame of this kind out of bytes that are in place from KindEnd on.
func (k Kind) Seal(frame []byte) {
	frame[HeaderSize] = byte(k)
	seal(frame, Bytes(nil))
}

// Buffered reports whether the next frame is of this kind, and can be read without waiting.
func (k Kind) Buffered(r *bufio.Reader) bool {
	have, _ := r.Peek(r.Buffered())
	return len(have) > HeaderSize && Kind(have[HeaderSize]) == k && uint64(binary.BigEndian.Uint32(have)) <= uint64(len(have)-HeaderSize)
}

// Cut divides a body into its kind, which is 0 if it is empty, and the rest.
func Cut(body []byte) (Kind, []byte) {
	if len(body) == 0 {
		return 0, nil
	}
	return Kind(body[0]), body[1:]
}
