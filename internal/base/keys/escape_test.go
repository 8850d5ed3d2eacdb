package keys

import (
	"bytes"
	"strings"
	"testing"
	"unicode"
)

func TestEscape(t *testing.T) {
	for raw, want := range map[string]string{"a b/é": "a b/é", "a\x00\n\xff": `a\x00\x0a\xff`, `a\b`: `a\b`, `\x41`: `\x5cx41`} {
		if got := Escape([]byte(raw)); got != want {
			t.Errorf("%q: got %s, want %s", raw, got, want)
		}
	}
	for _, bad := range []string{`\x`, `\x4`, `\xzz`} {
		if b, err := Unescape(bad); err == nil {
			t.Errorf("%s was read as %q", bad, b)
		}
	}
}

func FuzzEscape(f *testing.F) {
	f.Add([]byte("\\\x00\\x\u00a0\ufffd"))
	f.Fuzz(func(t *testing.T, b []byte) {
		s := Escape(b)
		again, err := Unescape(s)
		if err != nil || !bytes.Equal(again, b) || strings.ContainsFunc(s, func(r rune) bool { return !unicode.IsPrint(r) }) {
			t.Fatalf("%q became %q, then %q, %v", b, s, again, err)
		}
	})
}
