package rpc

import (
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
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
	ended      bool  // there is no body
	size       int   // on the wire
	length     int64 // of the body, if seen has lengthHeader
	seen       header
	malformed  bool // so far; see wellFormed
}

// A header is a kind of name, or a set of them.
type header uint16

const (
	pathHeader header = 1 << iota
	methodHeader
	schemeHeader
	authorityHeader
	contentHeader
	timeoutHeader
	lengthHeader
	teHeader
	otherHeader
	forbiddenHeader

	requiredHeaders = pathHeader | methodHeader | schemeHeader
	pseudoHeaders   = requiredHeaders | authorityHeader
)

// A field is a header and what its value means.
type field struct {
	header         header
	valid          bool
	malformed      bool
	nameSize, size int // as HPACK counts them
	path           string
	number         int64 // a timeout or a length
}

func nameOf(name []byte) field {
	f := field{header: otherHeader, nameSize: len(name)}
	switch string(name) {
	case ":path":
		f.header = pathHeader
	case ":method":
		f.header = methodHeader
	case ":scheme":
		f.header = schemeHeader
	case ":authority":
		f.header = authorityHeader
	case "content-length":
		f.header = lengthHeader
	case "te":
		f.header = teHeader
	case "", "connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade":
		f.header = forbiddenHeader
	case "content-type":
		f.header = contentHeader
	case "grpc-timeout":
		f.header = timeoutHeader
	default:
		if slices.ContainsFunc(name, func(c byte) bool { return c <= ' ' || c > '~' || c == ':' || 'A' <= c && c <= 'Z' }) {
			f.header = forbiddenHeader
		}
	}
	return f
}

// with returns a field of the same name.
func (f field) with(value []byte) field {
	f = field{header: f.header, nameSize: f.nameSize, size: f.nameSize + len(value) + fieldOverhead}
	switch f.header {
	case pathHeader:
		f.path, f.malformed = string(value), len(value) == 0
	case methodHeader:
		f.valid = string(value) == "POST"
	case contentHeader:
		rest, ok := strings.CutPrefix(string(value), grpcContent.Value)
		f.valid = ok && (rest == "" || rest[0] == '+' || rest[0] == ';')
	case timeoutHeader:
		timeout, ok := parseTimeout(value)
		f.number, f.valid = int64(timeout), ok
	case lengthHeader:
		length, err := strconv.ParseUint(string(value), 10, 63)
		f.number, f.malformed = int64(length), err != nil
	case teHeader:
		f.malformed = string(value) != "trailers"
	case forbiddenHeader:
		f.malformed = true
	}
	return f
}

func (r *request) take(f field) {
	misplaced := f.header&pseudoHeaders != 0 && r.seen&(f.header|^pseudoHeaders) != 0 // repeated, or after another kind
	r.seen, r.malformed = r.seen|f.header, r.malformed || f.malformed || misplaced
	switch f.header {
	case pathHeader:
		r.path = f.path
	case methodHeader:
		r.post = f.valid
	case contentHeader:
		r.grpc = f.valid
	case timeoutHeader:
		r.timeout, r.badTimeout = time.Duration(f.number), !f.valid
	case lengthHeader:
		r.length = f.number
	}
}

// wellFormed judges a whole block, by RFC 9113, section 8.
func (r *request) wellFormed() bool {
	return !r.malformed && r.seen&requiredHeaders == requiredHeaders && !(r.ended && r.length > 0)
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
	if st.Code() != codes.OK && len(st.Proto().Details) > 0 {
		details, _ := proto.Marshal(st.Proto())
		fields = append(fields, hpack.HeaderField{Name: "grpc-status-details-bin", Value: base64.RawStdEncoding.EncodeToString(details)})
	}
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
