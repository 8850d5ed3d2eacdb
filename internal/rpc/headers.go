package rpc

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"
)

// maxStatusText keeps trailers within one frame, and within what clients accept.
const maxStatusText = 2 << 10

var (
	httpOK        = hpack.HeaderField{Name: ":status", Value: "200"}
	grpcContent   = hpack.HeaderField{Name: "content-type", Value: "application/grpc"}
	noCompression = hpack.HeaderField{Name: "grpc-accept-encoding", Value: "identity"}
)

// request is what matters of a call's headers.
type request struct {
	path       string
	timeout    time.Duration // zero if there is none
	badTimeout bool
	post, grpc bool
	ended      bool // there is no body
	size       int  // on the wire
}

// A header is one of the names that matter, or zero.
type header uint8

const (
	pathHeader header = iota + 1
	methodHeader
	contentHeader
	timeoutHeader
)

// A field is a header and what its value means.
type field struct {
	header         header
	valid          bool
	nameSize, size int // as HPACK counts them
	path           string
	timeout        time.Duration
}

func nameOf(name []byte) field {
	f := field{nameSize: len(name)}
	switch string(name) {
	case ":path":
		f.header = pathHeader
	case ":method":
		f.header = methodHeader
	case "content-type":
		f.header = contentHeader
	case "grpc-timeout":
		f.header = timeoutHeader
	}
	return f
}

// with returns a field of the same name.
func (f field) with(value []byte) field {
	f = field{header: f.header, nameSize: f.nameSize, size: f.nameSize + len(value) + fieldOverhead}
	switch f.header {
	case pathHeader:
		f.path = string(value)
	case methodHeader:
		f.valid = string(value) == "POST"
	case contentHeader:
		rest, ok := strings.CutPrefix(string(value), grpcContent.Value)
		f.valid = ok && (rest == "" || rest[0] == '+' || rest[0] == ';')
	case timeoutHeader:
		f.timeout, f.valid = parseTimeout(value)
	}
	return f
}

func (r *request) take(f field) {
	switch f.header {
	case pathHeader:
		r.path = f.path
	case methodHeader:
		r.post = f.valid
	case contentHeader:
		r.grpc = f.valid
	case timeoutHeader:
		r.timeout, r.badTimeout = f.timeout, !f.valid
	}
}

// parseTimeout reads up to eight digits and a unit. The result is positive.
func parseTimeout(s []byte) (time.Duration, bool) {
	if len(s) < 2 || len(s) > 9 {
		return 0, false
	}
	i := strings.IndexByte("numSMH", s[len(s)-1])
	n, err := strconv.ParseUint(string(s[:len(s)-1]), 10, 32)
	if i < 0 || err != nil {
		return 0, false
	}
	unit := [...]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}[i]
	return max(min(time.Duration(n), math.MaxInt64/2/unit)*unit, 1), true
}

func appendStatus(fields []hpack.HeaderField, st *status.Status) []hpack.HeaderField {
	fields = append(fields, hpack.HeaderField{Name: "grpc-status", Value: strconv.Itoa(int(st.Code()))})
	text := st.Message()
	if text == "" {
		return fields
	}
	var escaped []byte
	for _, b := range []byte(strings.ToValidUTF8(text[:min(len(text), maxStatusText)], "\uFFFD")) {
		if b < ' ' || b > '~' || b == '%' {
			escaped = fmt.Appendf(escaped, "%%%02X", b)
		} else {
			escaped = append(escaped, b)
		}
	}
	// HTTP forbids a space at either end of a value.
	return append(fields, hpack.HeaderField{Name: "grpc-message", Value: strings.Trim(string(escaped), " ")})
}
