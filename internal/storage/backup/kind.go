package backup

// A place is encrypted, or is not, from its first file on. So nothing in an encrypted one is ever in clear text (R86).

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// EncryptedFile marks an encrypted place. Its files say the same, so it can be made again.
const EncryptedFile = "encrypted"

// These wrap ErrTaken.
var (
	ErrEncrypted = fmt.Errorf("it is encrypted, and takes no clear text without --encrypt-to, %w or give that", ErrTaken)
	ErrClear     = fmt.Errorf("it holds files that are not encrypted, %w for encrypted ones", ErrTaken)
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

// ClaimKind is CheckKind for a writer that is about to begin.
func ClaimKind(ctx context.Context, b Bucket) error {
	if err := CheckKind(ctx, b); err != nil || !b.Keys().Encrypts() {
		return err
	} else if _, err := b.Size(ctx, EncryptedFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return WriteMark(ctx, b, EncryptedFile)
}

// samples is how many files of each sort are tried, since some may be damaged, archived, denied or unfinished.
const samples = 8

// Encrypted reports whether a place is.
func Encrypted(ctx context.Context, b Bucket) (bool, error) {
	encrypted, _, err := kindOf(ctx, b)
	return encrypted, err
}

func kindOf(ctx context.Context, b Bucket) (encrypted, known bool, _ error) {
	if _, err := b.Size(ctx, EncryptedFile); err == nil || errors.Is(err, ErrWithheld) {
		return true, true, nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, false, err
	}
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
