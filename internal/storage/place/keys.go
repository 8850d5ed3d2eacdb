package place

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/backup"
)

const (
	recipientPrefix, identityPrefix = "age1", "AGE-SECRET-KEY-"
	maxKeyFileBytes                 = 1 << 20
	// MaxRecipientBytes bounds a job's record and each chunk's header. It is 4 post-quantum recipients, or 132 others.
	MaxRecipientBytes = 8 << 10
)

// OpenEncrypting opens a place to write to it, by a name that may have come from Encryption.Guard.
func OpenEncrypting(name string, e *seampb.Encryption) (backup.Bucket, error) {
	b, err := Open(e.Unguard(name))
	if err != nil {
		return nil, err
	}
	return backup.Encrypting(b, e)
}

// OpenWith opens a place to read it.
func OpenWith(name string, identities []string) (backup.Bucket, error) {
	b, err := Open(name)
	if err != nil {
		return nil, err
	}
	return backup.WithIdentities(b, identities)
}

// ReadRecipients takes what a user typed: age recipients, and files of them. It returns nil for none.
// No error repeats what may be a private key.
func ReadRecipients(typed []string) (*seampb.Encryption, error) {
	var all []string
	for _, arg := range typed {
		trimmed := strings.TrimSpace(arg)
		_, missing := os.Stat(arg)
		if trimmed == "" {
			return nil, errors.New("the recipient is empty")
		} else if missing != nil && (strings.HasPrefix(trimmed, recipientPrefix) || strings.HasPrefix(trimmed, "ssh-") || isIdentity(trimmed)) {
			if err := checkRecipient(trimmed); err != nil {
				return nil, err
			}
			all = append(all, trimmed)
			continue
		}
		lines, err := readKeyFile(arg, checkRecipient)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%q is no file, and no age recipient, which begins with %s", arg, recipientPrefix)
		} else if err != nil {
			return nil, err
		}
		all = append(all, lines...)
	}
	e, err := backup.NewEncryption(all)
	if size := e.RecipientBytes(); size > MaxRecipientBytes {
		return nil, fmt.Errorf("the recipients have %d bytes together; the limit is %d", size, MaxRecipientBytes)
	}
	return e, err
}

// ReadIdentities returns the private keys in some files.
func ReadIdentities(files []string) (all []string, _ error) {
	for _, file := range files {
		if isIdentity(file) {
			return nil, errors.New("give the name of a file that has the private key, and not the key, which others could see among the processes")
		}
		lines, err := readKeyFile(file, checkIdentity)
		if err != nil {
			return nil, err
		}
		all = append(all, lines...)
	}
	return all, nil
}

func isIdentity(text string) bool { return strings.Contains(strings.ToUpper(text), identityPrefix) }

var errSSH = errors.New(`an SSH key will not do: make one with "age-keygen"`)

func checkRecipient(text string) error {
	switch {
	case isIdentity(text):
		return errors.New(`that is a private key, which no writer needs: give its recipient, as "age-keygen -y" prints it`)
	case strings.HasPrefix(text, "ssh-"):
		return errSSH
	case !strings.HasPrefix(text, recipientPrefix) || strings.ContainsAny(text, " \t\n,"):
		return fmt.Errorf("an age recipient is one word that begins with %s", recipientPrefix)
	}
	if _, err := backup.NewEncryption([]string{text}); err != nil {
		return fmt.Errorf("the recipient that begins with %.16q is mistyped, cut short, or of a plugin", text)
	}
	return nil
}

func checkIdentity(text string) error {
	switch {
	case strings.HasPrefix(text, recipientPrefix):
		return fmt.Errorf("that is a recipient, and its private key is needed, which begins with %s", identityPrefix)
	case strings.HasPrefix(text, "age-encryption.org/"), strings.Contains(text, "BEGIN AGE ENCRYPTED FILE"):
		return errors.New(`the file has a passphrase, so give --identity <(age --decrypt FILE)`)
	case strings.Contains(text, "PRIVATE KEY"):
		return errSSH
	case !strings.HasPrefix(text, identityPrefix):
		return fmt.Errorf("an age identity begins with %s, and Seam runs no plugin", identityPrefix)
	}
	if _, err := backup.WithIdentities(nil, []string{text}); err != nil {
		return errors.New("the identity is mistyped or cut short")
	}
	return nil
}

// readKeyFile returns the lines that are neither blank nor remarks. It reads the file once, since that may be a pipe.
func readKeyFile(path string, check func(string) error) (keys []string, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxKeyFileBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > maxKeyFileBytes {
		return nil, fmt.Errorf("%s is too large for a file of keys", path)
	}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(string(text)), "\n") {
		line, _, _ = strings.Cut(line, "#")
		// age-keygen prints this to the terminal, and so it may be saved with the key or in place of a recipient.
		line, announced := strings.CutPrefix(strings.TrimSpace(line), "Public key: ")
		if line == "" {
			continue
		} else if err := check(line); err == nil {
			keys = append(keys, line)
		} else if !announced {
			return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no key", path)
	}
	return keys, nil
}
