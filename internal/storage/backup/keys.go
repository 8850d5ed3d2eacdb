package backup

// In an encrypted place each chunk is an age file of its own, and so is all of an index or a manifest that names a key.
// What stays outside is enough to tell whose a file is, and whether it is whole. So only a reader of data needs an identity (R86).

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"github.com/seamkv/seam/api/seampb"
)

// ErrLocked is wrapped by errors about a file that is whole, and that none of the reader's identities opens.
var ErrLocked = errors.New("it is encrypted")

// Keys are those with which a bucket's files are written and read. With nil they are written in clear text.
type Keys struct {
	// forData are the recipients of chunks, and forOutlines those of indexes and manifests.
	forData, forOutlines []age.Recipient
	identities           []age.Identity
}

type keyed struct {
	Bucket
	keys *Keys
}

func (k keyed) Keys() *Keys { return k.keys }

// WithIdentities returns a bucket whose encrypted files can be read, if some identity is among their recipients.
func WithIdentities(b Bucket, identities []string) (Bucket, error) {
	if len(identities) == 0 {
		return b, nil
	}
	parsed, err := age.ParseIdentities(strings.NewReader(strings.Join(identities, "\n")))
	return keyed{b, &Keys{identities: parsed}}, err
}

// NewEncryption adds a new writer's key to some recipients. It returns nil for none.
func NewEncryption(recipients []string) (*seampb.Encryption, error) {
	if len(recipients) == 0 {
		return nil, nil
	} else if _, _, err := parseRecipients(recipients); err != nil {
		return nil, err
	}
	own, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	return &seampb.Encryption{Recipients: slices.Compact(slices.Sorted(slices.Values(recipients))), WritersKey: own.String()}, nil
}

// Encrypting returns a bucket whose new files are encrypted, unless e is nil. It can read their indexes and manifests, and no chunk.
func Encrypting(b Bucket, e *seampb.Encryption) (Bucket, error) {
	if e == nil {
		return b, nil
	}
	recipients, hybrid, err := parseRecipients(e.Recipients)
	if err != nil {
		return nil, err
	}
	identity, err := age.ParseHybridIdentity(e.WritersKey)
	if err != nil {
		return nil, err
	}
	var own age.Recipient = identity.Recipient()
	if !hybrid { // without its label, which would ask that every recipient be post-quantum
		own = struct{ age.Recipient }{own}
	}
	return keyed{b, &Keys{recipients, append(slices.Clip(recipients), own), []age.Identity{identity}}}, nil
}

// EncryptingToReadBack is Encrypting for a writer that reads its chunks too. Its key must then be kept nowhere.
func EncryptingToReadBack(b Bucket, e *seampb.Encryption) (Bucket, error) {
	b, err := Encrypting(b, e)
	if err == nil && e != nil {
		b.Keys().forData = b.Keys().forOutlines
	}
	return b, err
}

func parseRecipients(texts []string) (recipients []age.Recipient, hybrid bool, err error) {
	//lint:ignore SA1019 most people's keys are X25519
	if recipients, err = age.ParseRecipients(strings.NewReader(strings.Join(texts, "\n"))); err != nil {
		return nil, false, err
	}
	isHybrid := func(r age.Recipient) bool { _, is := r.(*age.HybridRecipient); return is }
	if hybrid = isHybrid(recipients[0]); slices.ContainsFunc(recipients, func(r age.Recipient) bool { return isHybrid(r) != hybrid }) {
		return nil, false, errors.New("some recipients are post-quantum and some are not, which age does not allow")
	}
	return recipients, hybrid, nil
}

// Encrypts reports whether new files are encrypted.
func (k *Keys) Encrypts() bool { return k != nil && len(k.forData) > 0 }

// seal appends an age file to dst.
func seal(dst, plain []byte, recipients []age.Recipient) ([]byte, error) {
	out := bytes.NewBuffer(dst)
	w, err := age.Encrypt(out, recipients...)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}

// open decrypts part of a file.
func (k *Keys) open(file string, sealed []byte) ([]byte, error) {
	if k == nil {
		return nil, fmt.Errorf("%s: %w, so give --identity with a file that has the private key of one of its recipients", file, ErrLocked)
	}
	r, err := age.Decrypt(bytes.NewReader(sealed), k.identities...)
	if _, other := errors.AsType[*age.NoIdentityMatchError](err); other {
		return nil, fmt.Errorf("%s: %w, and no identity that was given is among its recipients", file, ErrLocked)
	}
	plain := bytes.NewBuffer(make([]byte, 0, len(sealed)+bytes.MinRead))
	if err == nil {
		_, err = io.Copy(plain, r)
	}
	if err != nil {
		return nil, damaged(file, "%v", err)
	}
	return plain.Bytes(), nil
}

func (k *Keys) sealOutline(m outline) ([]byte, error) {
	plain, err := m.MarshalVT()
	if err != nil {
		return nil, err
	}
	return seal(nil, plain, k.forOutlines)
}

func (k *Keys) openOutline(file string, sealed []byte, m outline) error {
	plain, err := k.open(file, sealed)
	if err != nil {
		return err
	} else if err := m.UnmarshalVT(plain); err != nil {
		return damaged(file, "%v", err)
	}
	return nil
}

// bare returns one span for each file, with nothing but where its chunks lie and their checksums.
func bare(spans []*Span) (files []*Span) {
	named := map[string]*Span{}
	for _, s := range spans {
		if s.File == "" {
			continue
		} else if named[s.File] == nil {
			named[s.File] = &Span{File: s.File, SealedIndex: s.SealedIndex}
			files = append(files, named[s.File])
		}
		for _, e := range s.Chunks {
			named[s.File].Chunks = append(named[s.File].Chunks, &Extent{Offset: e.Offset, Length: e.Length, Sha256: e.Sha256})
		}
	}
	return files
}

func (s *Span) encrypted() bool { return s.SealedIndex != 0 }
