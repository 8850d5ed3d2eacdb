package place

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
)

func TestKeyFilesWorkAsPeopleSaveThem(t *testing.T) {
	//lint:ignore SA1019 most people's keys are X25519
	identity, _ := age.GenerateX25519Identity()
	secret, public := identity.String(), identity.Recipient().String()
	save := func(text string) []string {
		path := filepath.Join(t.TempDir(), "age1 keys.txt")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return []string{path}
	}
	wide := func(text string) string {
		text, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		return text
	}
	same := func(text string) string { return text }
	for _, form := range []string{"KEY", "\ufeff# made today\r\n\r\n  KEY \r\n", "# old Mac\rKEY\r", "KEY # Alice\n", "Public key: " + public + "\nKEY\n"} {
		for _, encode := range []func(string) string{same, wide} {
			if e, err := ReadRecipients(save(encode(strings.Replace(form, "KEY", public, 1)))); err != nil || !slices.Equal(e.Recipients, []string{public}) {
				t.Errorf("recipients as %q: %v", form, err)
			}
			if got, err := ReadIdentities(save(encode(strings.Replace(form, "KEY", secret, 1)))); err != nil || !slices.Equal(got, []string{secret}) {
				t.Errorf("identities as %q: %v", form, err)
			}
		}
	}
	refused := func(err error, why string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), why) || strings.Contains(err.Error(), secret[16:40]) {
			t.Errorf("got %v, want %q and no private key", err, why)
		}
	}
	for why, typed := range map[string][]string{
		"private key": {secret}, "line 2: that is a private": save("# x\n" + secret), "empty": {" "}, "no key": save("# nothing\n"), "mistyped": {public[:40]},
		"SSH": {"ssh-ed25519 AAAA"}, "is no file": {"recipients.txt"}, "one word": {public + "," + public}, "too large": {"/dev/zero"},
	} {
		_, err := ReadRecipients(typed)
		refused(err, why)
	}
	for why, typed := range map[string][]string{
		"name of a file": {secret}, "a recipient": save(public), "mistyped": save(secret[:len(secret)-1]), "passphrase": save("age-encryption.org/v1\n-> scrypt"), "no such file": {"none"},
	} {
		_, err := ReadIdentities(typed)
		refused(err, why)
	}
}

func TestNoRecipientIsPassedOver(t *testing.T) {
	//lint:ignore SA1019 most people's keys are X25519
	first, _ := age.GenerateX25519Identity()
	daily := first.Recipient().String()
	//lint:ignore SA1019 most people's keys are X25519
	identity, _ := age.GenerateX25519Identity()
	escrow, path := identity.Recipient().String(), filepath.Join(t.TempDir(), "recipients")
	for line, works := range map[string]bool{
		"Public key:  " + escrow: true, "public key:\t" + escrow + " # escrow": true, "# public key: " + escrow + "\n" + escrow: true,
		"Public key: " + escrow + " (escrow)": false, "Public key: " + escrow[:len(escrow)-1]: false, "Public key:": false,
		"Public key: " + identity.String(): false, "# public key: " + escrow: false,
	} {
		if err := os.WriteFile(path, []byte("Public key: "+daily+"\n"+line), 0o600); err != nil {
			t.Fatal(err)
		}
		switch e, err := ReadRecipients([]string{path}); {
		case works && (err != nil || len(e.Recipients) != 2 || !slices.Contains(e.Recipients, escrow)):
			t.Errorf("%q gave %v, %v", line, e, err)
		case !works && (err == nil || !strings.Contains(err.Error(), "line 2")):
			t.Errorf("%q gave %v, and must be refused by its line", line, err)
		}
	}
}

func TestKeyFileMayBeNamedLikeAKey(t *testing.T) {
	//lint:ignore SA1019 most people's keys are X25519
	identity, _ := age.GenerateX25519Identity()
	for _, name := range []string{"age-secret-key-prod.txt", "AGE-SECRET-KEY-1production"} {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, []byte(identity.String()), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := ReadIdentities([]string{path}); len(got) != 1 {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := ReadIdentities([]string{"age-secret-key-gone.txt"}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing file: %v", err)
	}
}
