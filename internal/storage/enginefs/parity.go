package enginefs

import (
	"crypto/subtle"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table's seal has a page's worth of parity, which is chosen so that the XOR of all the file's pages is zero.
// Any one page is thus the XOR of the others. That is for what no other store can supply, such as the store's
// own records. A page that is rebuilt counts only if the whole file then passes its seal, so it is what was written.

// parity is the XOR of some pages.
type parity [pageBytes]byte

// add takes the bytes that lie at an offset of the file.
func (p *parity) add(b []byte, offset int64) {
	for column := p[offset%pageBytes:]; len(b) > 0; column = p[:] {
		b = b[subtle.XORBytes(column, column, b):]
	}
}

// at returns the bytes that cancel it out from an offset on.
func (p *parity) at(offset int64) []byte {
	return slices.Concat(p[offset%pageBytes:], p[:offset%pageBytes])
}

// BadTable is damage that is known to lie in one table's file.
type BadTable struct {
	Path string
	Err  error
}

func (e *BadTable) Error() string { return e.Err.Error() }
func (e *BadTable) Unwrap() error { return e.Err }

// Mend writes a table's file anew if just one of its pages is wrong or lost, and reports whether it has.
func Mend(disk vfs.FS, path string, key EngineID) (bool, error) {
	content, _, err := salvage(disk, path)
	if err != nil {
		return false, err
	} else if _, ok := rebuild(content, -1, disk.PathBase(path), key); !ok {
		return false, nil
	}
	return true, Replace(disk, path, content)
}

// rebuild corrects the one bad page of a file's content, and returns its offset. lost is as salvage gives it.
func rebuild(content []byte, lost int64, base string, key EngineID) (at int64, ok bool) {
	first, sound := firstBadPage(content, base, key)
	if sound { // a page of zeros may be lost
		return lost, lost >= 0
	}
	var wrong parity
	wrong.add(content, 0)
	suspects := []int64{first}
	for page := unsealedSize(int64(len(content))) / pageBytes; page < pagesOf(int64(len(content))); page++ {
		suspects = append(suspects, page) // the fault may be in the seal
	}
	for _, page := range suspects {
		b := content[page*pageBytes:]
		subtle.XORBytes(b, b, wrong[:])
		if _, sound := firstBadPage(content, base, key); sound {
			return page * pageBytes, true
		}
		subtle.XORBytes(b, b, wrong[:])
	}
	return 0, false
}

// salvage reads a file, but for the pages that the disk says are lost. It returns the offset of the last of those, or -1.
func salvage(disk vfs.FS, path string) (content []byte, lost int64, _ error) {
	f, err := disk.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, 0, err
	}
	content, lost = make([]byte, info.Size()), -1
	for at := 0; at < len(content); at += pageBytes {
		if _, err := f.ReadAt(content[at:min(at+pageBytes, len(content))], int64(at)); pebble.IsCorruptionError(err) {
			lost = int64(at)
		} else if err != nil && err != io.EOF {
			return nil, 0, err
		}
	}
	return content, lost, nil
}

// firstBadPage returns 0 for a file that does not have its own seal.
func firstBadPage(content []byte, base string, key EngineID) (page int64, sound bool) {
	t := &Table{File: vfs.NewMemFile(content)}
	if t.readFooter(key, base) != nil {
		return 0, false
	}
	for at := int64(0); at < t.size; at += pageBytes {
		if t.check(content[at:min(at+pageBytes, t.size)], at) != nil {
			return at / pageBytes, false
		}
	}
	return 0, true
}
