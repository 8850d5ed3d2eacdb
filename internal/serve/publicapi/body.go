package publicapi

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/internal/net/rpc"
)

// Three bytes of JSON can be a message that takes partBytes, so a body is weighed before it is decoded.
const partBytes, maxParts = 192, 128 << 10

var errTooLarge = invalid("the body is larger than %d MiB", rpc.MaxMessage>>20)

// loadBody reads and checks a request's body, whatever its content type, and leaves it for the gateway to decode.
func loadBody(r *http.Request, held *claim) error {
	if r.ContentLength > rpc.MaxMessage {
		return errTooLarge
	}
	body, err := io.ReadAll(counted{io.LimitReader(r.Body, rpc.MaxMessage+1), held})
	switch rpc.NoteRequest(r.Context(), len(body)); {
	case errors.Is(err, errNoMemory):
		return err
	case err != nil:
		return fail(apipb.Error_UNAVAILABLE, "the body did not arrive: %v", err)
	case len(body) > rpc.MaxMessage:
		return errTooLarge
	case len(body) == 0:
		return nil
	case r.Method == http.MethodGet:
		return invalid("a GET takes its fields in the URL, and no body")
	case bytes.IndexByte(body[:min(len(body), 4)], 0) >= 0:
		return invalid("the body seems to be UTF-16, and must be UTF-8")
	}
	if body = bytes.TrimPrefix(body, []byte("\uFEFF")); !bytes.HasPrefix(bytes.TrimSpace(body), []byte("{")) {
		return invalid("the body must be a JSON object, but begins with %.20q", body)
	}
	parts, err := survey(body)
	if err != nil {
		return err
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	return held.take(int64(2*len(body) + parts*partBytes))
}

// counted takes memory for bytes as they arrive, and never for what is only announced.
type counted struct {
	io.Reader
	held *claim
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	if n > 0 && c.held.take(int64(n)) != nil {
		return 0, errNoMemory
	}
	return n, err
}

// survey counts the objects of a JSON object, and the other elements of its lists. It refuses the two things that the decoder would pass over in
// silence: what follows the object, and null, which is how JavaScript writes a "min" that is not a number.
func survey(body []byte) (parts int, _ error) {
	var name, open []byte
	for i := 0; i < len(body) && parts <= maxParts && len(open) <= maxParts; i++ {
		switch body[i] {
		case '"':
			start := i + 1
			for i++; i < len(body) && body[i] != '"'; i++ {
				if body[i] == '\\' {
					i++
				}
			}
			name = body[start:min(i, len(body))]
		case 'n':
			if bytes.HasPrefix(body[i:], []byte("null")) {
				return 0, invalid("%.40q is null: give it a value, or leave it out", name)
			}
		case ',':
			if bytes.HasSuffix(open, []byte("[")) && !bytes.HasSuffix(bytes.TrimRight(body[:i], " \t\r\n"), []byte("}")) {
				parts++
			}
		case '[':
			open = append(open, '[')
		case '{':
			parts, open = parts+1, append(open, '{')
		case '}', ']':
			open = open[:max(len(open)-1, 0)]
			if len(open) == 0 && len(bytes.TrimSpace(body[i+1:])) > 0 {
				return 0, invalid("the body goes on after its JSON object")
			}
		}
	}
	if max(parts, len(open)) > maxParts {
		return 0, invalid("the body has more than %d parts", maxParts)
	}
	return parts, nil
}
