package rows

import (
	"bufio"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// asUTF8 decodes a file that begins with UTF-16's byte order mark, and leaves any other as it is.
func asUTF8(r io.Reader) (io.Reader, error) {
	in := bufio.NewReader(r)
	switch mark, err := in.Peek(2); {
	case err != nil && err != io.EOF:
		return nil, err
	case string(mark) == "\xff\xfe":
		return transform.NewReader(in, wideDecoder{order: binary.LittleEndian}), nil
	case string(mark) == "\xfe\xff":
		return transform.NewReader(in, wideDecoder{order: binary.BigEndian}), nil
	}
	return in, nil
}

// halfPair stands for half a surrogate pair. It is not UTF-8, so its row is refused.
const halfPair = "\xed\xa0\x80"

// A wideDecoder reads UTF-16. The library's turns half a pair into U+FFFD, which a row may rightly hold.
type wideDecoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (d wideDecoder) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		if len(dst)-written < utf8.UTFMax {
			return written, read, transform.ErrShortDst
		}
		switch r, size := d.decode(src[read:]); {
		case size > 0:
			written, read = written+utf8.EncodeRune(dst[written:], r), read+size
		case len(src)-read < 4 && !atEOF:
			return written, read, transform.ErrShortSrc
		default:
			written, read = written+copy(dst[written:], halfPair), min(read+2, len(src))
		}
	}
	return written, read, nil
}

// decode returns the first character, whose size is 0 unless it is whole.
func (d wideDecoder) decode(src []byte) (r rune, size int) {
	if len(src) < 2 {
		return 0, 0
	} else if r = rune(d.order.Uint16(src)); !utf16.IsSurrogate(r) {
		return r, 2
	} else if len(src) < 4 {
		return 0, 0
	} else if r = utf16.DecodeRune(r, rune(d.order.Uint16(src[2:]))); r == utf8.RuneError {
		return 0, 0
	}
	return r, 4
}
