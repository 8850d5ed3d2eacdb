package place

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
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
		lines, err := recipientsIn(arg)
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
		if _, missing := os.Stat(file); missing != nil && isIdentity(file) {
			return nil, errors.New("give the name of a file that has the private key, and not the key, which others could see among the processes")
		}
		lines, err := identitiesIn(file)
		if err != nil {
			return nil, err
		}
		all = append(all, lines...)
	}
	return all, nil
}

var (
	// isIdentity is true of a text with even a part of a private key, and not of a name such as age-secret-key-prod.txt.
	isIdentity = regexp.MustCompile(`(?i)` + identityPrefix + `(PQ-)?1[a-z0-9]{8}`).MatchString
	// announcement is what age-keygen puts before a recipient: bare on the terminal, and as a remark in the identity's file.
	announcement = regexp.MustCompile(`^(?i)public key\s*:\s*`)
)

const announcingRemark = "public key: "

var errSSH = errors.New(`an SSH key will not do: make one with "age-keygen"`)

func checkRecipient(text string) error {
	switch {
	case isIdentity(text):
		return errors.New(`that is a private key, which no writer needs: give its recipient, as "age-keygen -y" prints it`)
	case strings.HasPrefix(text, "ssh-"):
		return errSSH
	case !strings.HasPrefix(text, recipientPrefix) || strings.ContainsAny(text, " \t\n,"):
		return fmt.Errorf("an age recipient is one word that begins with %s, and a remark begins with #", recipientPrefix)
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

// recipientsIn passes over no line that may be meant as a recipient, whose holder could then read nothing.
func recipientsIn(path string) (recipients []string, _ error) {
	lines, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	for i, line := range lines {
		if line.text == "" {
			continue
		}
		recipient := announcement.ReplaceAllString(line.text, "")
		if err := checkRecipient(recipient); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
		recipients = append(recipients, recipient)
	}
	for i, line := range lines {
		if named, is := strings.CutPrefix(line.remark, announcingRemark); is && !slices.Contains(recipients, named) && checkRecipient(named) == nil {
			return nil, fmt.Errorf("%s, line %d: this recipient is in a remark, and would not be used: take away the #, or the whole remark", path, i+1)
		}
	}
	if len(recipients) == 0 {
		return nil, fmt.Errorf("%s has no key", path)
	}
	return recipients, nil
}

func identitiesIn(path string) (identities []string, _ error) {
	lines, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	for i, line := range lines {
		if line.text == "" || announcement.MatchString(line.text) && !isIdentity(line.text) {
			continue
		} else if err := checkIdentity(line.text); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
		identities = append(identities, line.text)
	}
	if len(identities) == 0 {
		return nil, fmt.Errorf("%s has no key", path)
	}
	return identities, nil
}

// A keyLine is what comes before and after a line's first #, without the blanks around each.
type keyLine struct{ text, remark string }

// readKeyFile reads the file once, since that may be a pipe.
func readKeyFile(path string) (lines []keyLine, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	all, err := io.ReadAll(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), maxKeyFileBytes+1))
	if err != nil {
		return nil, err
	} else if len(all) > maxKeyFileBytes {
		return nil, fmt.Errorf("%s is too large for a file of keys", path)
	}
	for line := range strings.SplitSeq(strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "").Replace(string(all)), "\n") {
		text, remark, _ := strings.Cut(line, "#")
		lines = append(lines, keyLine{strings.TrimSpace(text), strings.TrimSpace(remark)})
	}
	return lines, nil
}
