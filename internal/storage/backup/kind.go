package backup

// A place is encrypted, or is not, from its first file on. So nothing in an encrypted one is ever in clear text (R86).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// EncryptedFile marks an encrypted place. Its files say the same, so it can be made again.
const EncryptedFile = "encrypted"

// clearFile marks any other, so that an encrypting writer gives way even before the first file is there.
const clearFile = "unencrypted"

// These wrap ErrTaken.
var (
	ErrEncrypted = fmt.Errorf("it is encrypted, and takes no clear text without --encrypt-to, %w or give that", ErrTaken)
	ErrClear     = fmt.Errorf("it is used for files that are not encrypted, %w for encrypted ones", ErrTaken)
)

// CheckKind fails unless a place may take files as the bucket would write them. It writes nothing.
func CheckKind(ctx context.Context, b Bucket) error {
	encrypted, known, err := kindOf(ctx, b)
	switch {
	case err != nil:
		return fmt.Errorf("looking whether it is encrypted: %w", err)
	case !known || encrypted == b.Keys().Encrypts():
		return nil
	case encrypted:
		return ErrEncrypted
	}
	return ErrClear
}

// ClaimKind is CheckKind for a writer that is about to begin. It looks again once it has left its mark, so of two that race, one sees the other.
func ClaimKind(ctx context.Context, b Bucket) error {
	mark := clearFile
	if b.Keys().Encrypts() {
		mark = EncryptedFile
	}
	if err := CheckKind(ctx, b); err != nil {
		return err
	} else if marked, err := hasMark(ctx, b, mark); marked || err != nil {
		return err
	} else if err := WriteMark(ctx, b, mark); err != nil {
		return err
	}
	return CheckKind(ctx, b)
}

func hasMark(ctx context.Context, b Bucket, file string) (bool, error) {
	switch _, err := b.Size(ctx, file); {
	case err == nil, errors.Is(err, ErrWithheld):
		return true, nil
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	default:
		return false, err
	}
}

// samples is how many files of each sort are tried, since some may be damaged, archived, denied or unfinished.
const samples = 8

// Encrypted reports whether a place is.
func Encrypted(ctx context.Context, b Bucket) (bool, error) {
	if marked, err := hasMark(ctx, b, EncryptedFile); marked || err != nil {
		return marked, err
	}
	encrypted, _, err := kindOf(ctx, b)
	return encrypted, err
}

func kindOf(ctx context.Context, b Bucket) (encrypted, known bool, _ error) {
	// A writer that has lost a race leaves its mark too. The files then tell, as they do if there is no mark.
	markedClear, errClear := hasMark(ctx, b, clearFile)
	markedEncrypted, err := hasMark(ctx, b, EncryptedFile)
	if err := cmp.Or(errClear, err); err != nil || markedClear != markedEncrypted {
		return markedEncrypted, true, err
	}
	encrypted, known, err = kindOfFiles(ctx, b)
	if err == nil && markedEncrypted && !encrypted { // they may have been copied there, so clear text needs the operator's word
		err = fmt.Errorf("it is marked both as encrypted and as not, %w or delete the wrong one of the files %q and %q", ErrTaken, EncryptedFile, clearFile)
	}
	return encrypted, known, err
}

func kindOfFiles(ctx context.Context, b Bucket) (encrypted, known bool, _ error) {
	for _, prefix := range []string{manifestPrefix, dataPrefix, salvageName + "-", "archive-"} {
		files, err := b.First(ctx, prefix, prefix+"~", samples)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, false, err
		}
		for _, file := range files {
			if strings.HasSuffix(file, partialSuffix) {
				continue
			} else if encrypted, err := isEncrypted(ctx, b, file); err == nil || errors.Is(err, ErrAway) || ctx.Err() != nil {
				return encrypted, true, err
			}
			known = true // and only the mark could say that it is encrypted
		}
	}
	return false, known, nil
}

func isEncrypted(ctx context.Context, b Bucket, file string) (bool, error) {
	if n, _, ok := nameIn(file, manifestPrefix); ok {
		head, err := ReadHead(ctx, b, n)
		return len(head.GetSealed()) > 0, err
	}
	index, err := readIndex(ctx, b, file)
	return len(index.GetSealed()) > 0, err
}
