package certs

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func utf16(text string) string {
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return wide
}

// asSaved are the ways in which editors, shells and stores of secrets keep a file.
var asSaved = map[string]func(string) string{
	"as it is":          func(s string) string { return s },
	"CRLF":              func(s string) string { return strings.ReplaceAll(s, "\n", "\r\n") },
	"CR":                func(s string) string { return strings.ReplaceAll(s, "\n", "\r") },
	"no final newline":  strings.TrimSpace,
	"on one line":       func(s string) string { return strings.ReplaceAll(s, "\n", " ") },
	"indented":          func(s string) string { return "  " + strings.ReplaceAll(s, "\n", " \n  ") },
	"a byte-order mark": func(s string) string { return "\ufeff" + s },
	"UTF-16":            utf16,
	"with remarks":      func(s string) string { return "# left on 2031-05-04\nsubject=CN = ann-marie\n" + s + "# end of list\n" },
	"with odd remarks": func(s string) string {
		return "# ----- BEGIN of the list, not ENCRYPTED\n" + strings.Repeat("3f", 32) + "\n" + s + "# ----------\n"
	},
	"joined with no gaps": func(s string) string { return strings.ReplaceAll(s, "-\n-", "--") },
}

func save(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestFilesWorkAsPeopleSaveThem(t *testing.T) {
	for name, saved := range asSaved {
		a := newAuthority(t, "ann", "bob", "eve")
		a.revoke("ann")
		a.revoke("bob")
		for _, path := range []string{certPath(a.dir, revoked), certPath(a.dir, authority), keyPath(a.dir, authority), certPath(a.dir, "node"), keyPath(a.dir, "node"), a.cert("eve")} {
			save(t, path, saved(readFile(path).data))
		}
		if in := a.admitted(a.node()); in != "eve" {
			t.Errorf("%s: a node admits %q", name, in)
		}
		if a.revoke("eve"); a.admitted(a.node()) != "" {
			t.Errorf("%s: after one more revocation, a node admits %q", name, a.admitted(a.node()))
		}
	}
}

func TestDamagedListIsRefusedByName(t *testing.T) {
	a := newAuthority(t, "ann", "bob", "eve")
	ann, bob, path := readFile(a.cert("ann")).data, readFile(a.cert("bob")).data, certPath(a.dir, revoked)
	lines := strings.SplitAfter(ann, "\n")
	damaged := map[string]string{
		"empty":                           "",
		"only words":                      "ann\nbob\n",
		"no BEGIN":                        strings.Join(lines[1:], "") + bob,
		"no END":                          strings.Join(lines[:len(lines)-2], "") + bob,
		"neither":                         strings.Join(lines[1:len(lines)-2], "") + bob,
		"a line lost":                     lines[0] + strings.Join(lines[2:], "") + bob,
		"a stray character":               lines[0] + "!" + strings.Join(lines[1:], "") + bob,
		"typographic dashes":              strings.ReplaceAll(ann, "-----", "—–") + bob,
		"escaped newlines":                strings.ReplaceAll(ann, "\n", `\n`) + bob,
		"UTF-16 after UTF-8":              ann + utf16(bob),
		"UTF-8 after UTF-16":              utf16(ann) + bob,
		"a remark that lost its line end": ann + strings.ReplaceAll("# bob\n"+bob, "\n", " "),
		"another kind of PEM":             ann + "-----BEGIN X509 CRL-----\nAAAA\n-----END X509 CRL-----\n",
	}
	for size := 1; size < len(bob)-1; size++ {
		if _, err := (pemFile{data: ann + bob[:size]}).certificates(); err == nil {
			t.Errorf("a list that ends in %q was taken for whole", bob[:size])
		}
	}
	for name, text := range damaged {
		save(t, path, text)
		if _, err := Load(a.dir, Node); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s: a node starts, or does not name the file: %v", name, err)
		}
		if _, err := Revoke(a.dir, a.cert("eve")); err == nil || readFile(path).data != text {
			t.Errorf("%s: the list was added to: %v", name, err)
		}
	}
}

func TestAuthorityThatIsCommentedOutIsNotTrusted(t *testing.T) {
	old, next := newAuthority(t, "ann"), newAuthority(t)
	path, first := certPath(next.dir, authority), readFile(certPath(old.dir, authority)).data
	second := readFile(path).data
	save(t, path, first+second)
	node := next.node()
	before := old.admitted(node)
	save(t, path, "# "+strings.ReplaceAll(first, "\n", "\n# ")+"\n"+second)
	if _, err := node.Check(); err != nil || before != "ann" || old.admitted(node) != "" {
		t.Errorf("the node admitted %q, and now admits %q, and reports %v", before, old.admitted(node), err)
	}
}
