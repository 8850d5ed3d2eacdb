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
	path, timeout string
	post, grpc    bool
	ended         bool // there is no body
	size          int  // on the wire
}

func (r *request) take(f hpack.HeaderField) {
	switch f.Name {
	case ":path":
		r.path = f.Value
	case ":method":
		r.post = f.Value == "POST"
	case "content-type":
		rest, ok := strings.CutPrefix(f.Value, grpcContent.Value)
		r.grpc = ok && (rest == "" || rest[0] == '+' || rest[0] == ';')
	case "grpc-timeout":
		r.timeout = f.Value
	}
}

// parseTimeout reads up to eight digits and a unit.
func parseTimeout(s string) (time.Duration, bool) {
	if len(s) < 2 || len(s) > 9 {
		return 0, false
	}
	i := strings.IndexByte("numSMH", s[len(s)-1])
	n, err := strconv.ParseUint(s[:len(s)-1], 10, 32)
	if i < 0 || err != nil {
		return 0, false
	}
	unit := [...]time.Duration{time.Nanosecond, time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour}[i]
	return min(time.Duration(n), math.MaxInt64/2/unit) * unit, true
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
