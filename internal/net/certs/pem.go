package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// A pemFile is a file as it was read, or the reason why it could not be.
type pemFile struct {
	path, data string
	err        error
}

func readFile(path string) pemFile {
	data, err := os.ReadFile(path)
	if target, notLink := os.Readlink(path); notLink == nil && errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%s is a link to %s, which is missing", path, target) // and must not pass for no file
	}
	return pemFile{path, string(data), err}
}

var (
	// pemBlock does not mind line ends, which editors and stores of secrets change or drop.
	pemBlock = regexp.MustCompile(`-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END ([A-Z0-9 ]+)-----`)
	// pemRemains tells what is left of a block from the remarks that may stand between blocks.
	pemRemains = regexp.MustCompile(`\x00|-\s*(BEGIN|END) |(BEGIN|END) CERT|(?m:^\s*[A-Za-z0-9+/]{60,}=*\s*$)|-----[A-Z]*\s*\z|-\z`)
	// pemComment is a line that begins with #, whatever follows. pemDigest is a fingerprint on a line of its own.
	pemComment = regexp.MustCompile(`(?m)(^|\r)[ \t]*#[^\r\n]*`)
	pemDigest  = regexp.MustCompile(`(?m)^[ \t]*[0-9a-fA-F]+[ \t\r]*$`)
)

// blocks returns every block that can be read, and an error unless the rest of the file is remarks.
// pem.Decode would pass over a damaged block in silence, and so take a certificate off the list of revoked ones.
func (f pemFile) blocks() (blocks []*pem.Block, _ error) {
	if f.err != nil {
		return nil, f.err
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), f.data)
	mixed := (strings.HasPrefix(f.data, "\xff\xfe") || strings.HasPrefix(f.data, "\xfe\xff")) && strings.Contains(f.data, "-----") // plain text that follows UTF-16 decodes to remarks
	swallowed := slices.ContainsFunc(pemComment.FindAllString(text, -1), pemBlock.MatchString)
	text = pemComment.ReplaceAllString(text, "")
	damaged := func(at int) {
		if err == nil {
			err = fmt.Errorf("the block near line %d is damaged or cut short", 1+strings.Count(text[:at], "\n"))
		}
	}
	remarks := func(from, to int) {
		blank := func(digest string) string { return strings.Repeat(" ", len(digest)) }
		if at := pemRemains.FindStringIndex(pemDigest.ReplaceAllStringFunc(text[from:to], blank)); at != nil {
			damaged(from + at[0])
		}
	}
	end := 0
	for _, m := range pemBlock.FindAllStringSubmatchIndex(text, -1) {
		remarks(end, m[0])
		end = m[1]
		der, bad := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text[m[4]:m[5]]), ""))
		if kind := text[m[2]:m[3]]; bad == nil && kind == text[m[6]:m[7]] {
			blocks = append(blocks, &pem.Block{Type: kind, Bytes: der})
		} else {
			damaged(m[0])
		}
	}
	remarks(end, len(text))
	switch {
	case strings.Contains(text, "\x00"):
		err = errors.New("it has zero bytes, as DER and UTF-16 do: save all of it as PEM text in UTF-8")
	case swallowed:
		err = errors.New("a line that begins with # holds a whole block: delete it, or put back its line ends")
	case mixed:
		err = errors.New("it begins in UTF-16 and goes on in another encoding: save all of it as PEM text in UTF-8")
	case strings.Contains(text, "BEGIN ENCRYPTED"), strings.Contains(text, "4,ENCRYPTED"):
		err = errors.New("the key is encrypted: save it without a passphrase")
	case err == nil && len(blocks) == 0:
		err = errors.New(`it has no block that opens with "-----BEGIN"`)
	}
	if err != nil {
		return blocks, fmt.Errorf("%s: %w", f.path, err)
	}
	return blocks, nil
}

// certificates returns every certificate that can be read. Without an error there is at least one, and none was left out.
func (f pemFile) certificates() (certs []*x509.Certificate, _ error) {
	blocks, err := f.blocks()
	for i, block := range blocks {
		if strings.HasSuffix(block.Type, "PRIVATE KEY") || block.Type == "EC PARAMETERS" {
			continue // some tools keep a certificate and its key in one file
		}
		if cert, bad := x509.ParseCertificate(block.Bytes); bad == nil {
			certs = append(certs, cert)
		} else if err == nil {
			err = fmt.Errorf("%s: block %d, of type %s, is no certificate: %w", f.path, i+1, block.Type, bad)
		}
	}
	if err == nil && len(certs) == 0 {
		err = fmt.Errorf("%s holds no certificate", f.path)
	}
	return certs, err
}

// withKey joins a chain to the key of its first certificate.
func withKey(chain []*x509.Certificate, key pemFile) (*tls.Certificate, error) {
	blocks, err := key.blocks()
	if err != nil {
		return nil, err
	}
	var keys bytes.Buffer
	for _, block := range blocks {
		keys.Write(pem.EncodeToMemory(block))
	}
	pair, err := tls.X509KeyPair(encode(chain), keys.Bytes())
	if err != nil {
		return nil, fmt.Errorf("%s is not the key of %q: %w", key.path, chain[0].Subject.CommonName, err)
	}
	return &pair, nil
}

func keyPair(cert, key pemFile) (*tls.Certificate, error) {
	chain, err := cert.certificates()
	if err != nil {
		return nil, err
	}
	return withKey(chain, key)
}

func encode(certs []*x509.Certificate) (text []byte) {
	for _, cert := range certs {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
	}
	return text
}
