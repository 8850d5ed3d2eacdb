package keys

import (
	"encoding/hex"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Escape returns b as printable text. Each byte that is not part of a printable
// character becomes \xNN, as does a backslash that comes before an x.
func Escape(b []byte) string {
	var s strings.Builder
	for len(b) > 0 {
		r, n := utf8.DecodeRune(b)
		if r == utf8.RuneError || !unicode.IsPrint(r) || r == '\\' && len(b) > 1 && b[1] == 'x' {
			fmt.Fprintf(&s, `\x%02x`, b[0])
			n = 1
		} else {
			s.Write(b[:n])
		}
		b = b[n:]
	}
	return s.String()
}

// Unescape undoes Escape.
func Unescape(s string) ([]byte, error) {
	parts := strings.Split(s, `\x`)
	b := []byte(parts[0])
	for _, part := range parts[1:] {
		one, err := hex.DecodeString(part[:min(2, len(part))])
		if err != nil || len(one) == 0 {
			return nil, fmt.Errorf(`in %q, \x is not followed by two hexadecimal digits`, s)
		}
		b = append(append(b, one...), part[2:]...)
	}
	return b, nil
}
