// Package rows moves keys and values in and out of a live cluster, as JSON lines and as ordinary writes.
package rows

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

// maxLine has room for the longest key and value, with every byte written as \u00NN or \\xNN.
const maxLine = 6*(keys.MaxKeySize+keys.MaxValueSize) + 1<<10

// A line has text as it is, and anything else in base 64.
type line struct {
	Key         jsontext.Value `json:"key,omitzero"`
	KeyBase64   *string        `json:"key_base64,omitzero"`
	Value       jsontext.Value `json:"value,omitzero"`
	ValueBase64 *string        `json:"value_base64,omitzero"`
	// An import stores none of these, since it makes new versions.
	Timestamp jsontext.Value `json:"timestamp,omitzero"`
	Created   jsontext.Value `json:"created,omitzero"`
	Version   jsontext.Value `json:"version,omitzero"`
}

// Append appends an item's line.
func Append(to []byte, item client.Item) []byte { return append(appendItem(to, item), "}\n"...) }

// AppendChange appends a line of a feed. It spells keys and values as Append does, so that a feed can keep an export up to date.
func AppendChange(to []byte, c client.Change) []byte {
	if c.Archived {
		return fmt.Appendf(appendField(append(to, '{'), "key", c.Key), `,"deleted":true,"archived":true,"timestamp":"%d"}`+"\n", c.Modified)
	} else if c.Deleted {
		return fmt.Appendf(appendField(append(to, '{'), "key", c.Key), `,"deleted":true,"timestamp":"%d"}`+"\n", c.Modified)
	}
	return fmt.Appendf(appendItem(to, c.Item), `,"created":"%d","version":%d}`+"\n", c.Created, c.Version)
}

func appendItem(to []byte, item client.Item) []byte {
	to = appendField(append(to, '{'), "key", item.Key)
	to = appendField(append(to, ','), "value", item.Value)
	return append(strconv.AppendInt(append(to, `,"timestamp":"`...), item.Modified, 10), '"')
}

func appendField(to []byte, name string, b []byte) []byte {
	if to = append(append(to, '"'), name...); !utf8.Valid(b) {
		return append(base64.StdEncoding.AppendEncode(append(to, `_base64":"`...), b), '"')
	}
	to, _ = jsontext.AppendQuote(append(to, `":`...), b) // it fails only for what is not UTF-8
	return to
}

// BadRow is what is wrong with one line.
type BadRow struct {
	Line int
	Err  error
}

func (e BadRow) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// Read calls fn, which may keep its arguments, for each row. It takes UTF-8, or UTF-16 with a byte order mark,
// and passes over blank lines. With escaped, \xNN in text is a byte.
// Neighbors that have one key, and timestamps, are its versions, as an archive prints them. Only the last is a row.
func Read(r io.Reader, escaped bool, fn func(key, value []byte) error) error {
	var held row
	release := func() error {
		if held.key == nil {
			return nil
		}
		defer func() { held = row{} }()
		return fn(held.key, held.value)
	}
	err := readLines(r, escaped, func(next row) error {
		if !held.stamped || !next.stamped || !bytes.Equal(held.key, next.key) {
			if err := release(); err != nil {
				return err
			}
		}
		if held = next; next.stamped {
			return nil
		}
		return release()
	})
	return cmp.Or(release(), err)
}

type row struct {
	key, value []byte
	stamped    bool
}

func readLines(r io.Reader, escaped bool, fn func(row) error) error {
	r, err := asUTF8(r)
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 64<<10), maxLine)
	lines.Split(anyLineEnd)
	number := 1
	for ; lines.Scan(); number++ {
		text := bytes.Trim(lines.Bytes(), " \t\ufeff\x1a") // files that were joined have marks within, and old editors end one with ^Z
		if len(text) == 0 {
			continue
		}
		next, err := parse(text, escaped)
		if err != nil {
			return cmp.Or(lines.Err(), error(BadRow{number, err}))
		}
		if err := fn(next); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return BadRow{number, fmt.Errorf("it is longer than any row can be, %d bytes: each row needs a line of its own", maxLine)}
	}
	return lines.Err()
}

// anyLineEnd is bufio.ScanLines, for which a carriage return by itself ends a line too.
func anyLineEnd(data []byte, atEOF bool) (advance int, token []byte, _ error) {
	advance, token, _ = bufio.ScanLines(data, atEOF)
	if advance == 0 && len(data) > 0 {
		token = data[:len(data)-1] // a line feed may be about to follow the last
	}
	if i := bytes.IndexByte(token, '\r'); i >= 0 {
		return i + 1, token[:i], nil
	} else if advance == 0 {
		return 0, nil, nil
	}
	return advance, token, nil
}

func parse(text []byte, escaped bool) (row, error) {
	var l line
	if err := json.Unmarshal(text, &l, json.RejectUnknownMembers(true)); err != nil {
		return row{}, explain(text, err)
	}
	var value []byte
	key, err := field("key", l.Key, l.KeyBase64, escaped)
	if err == nil {
		value, err = field("value", l.Value, l.ValueBase64, escaped)
	}
	switch {
	case err != nil:
	case !escaped && (l.Created != nil || l.Version != nil) && (l.Key != nil && mayBeEscaped(key) || l.Value != nil && mayBeEscaped(value)):
		err = errors.New(`it has \xNN, which is one byte in the rows of "seam scan" and "seam get": pass --escaped for those, or leave out "created" and "version" to keep the text`)
	case len(key) == 0:
		err = errors.New("the key is empty")
	case len(key) > keys.MaxKeySize:
		err = fmt.Errorf("the key has %d bytes; the limit is %d", len(key), keys.MaxKeySize)
	case len(value) > keys.MaxValueSize:
		err = fmt.Errorf("the value has %d bytes; the limit is %d", len(value), keys.MaxValueSize)
	}
	return row{key, value, l.Timestamp != nil}, err
}

// mayBeEscaped reports whether some other bytes are printed as this text.
func mayBeEscaped(text []byte) bool {
	b, err := keys.Unescape(string(text))
	return err == nil && len(b) != len(text) && keys.Escape(b) == string(text)
}

func field(name string, text jsontext.Value, encoded *string, escaped bool) ([]byte, error) {
	switch {
	case text != nil && encoded != nil:
		return nil, fmt.Errorf(`it has both "%s" and "%[1]s_base64"`, name)
	case encoded != nil:
		b, err := base64.StdEncoding.DecodeString(*encoded)
		if err != nil {
			return nil, fmt.Errorf(`"%s_base64" is not standard base 64: %w`, name, err)
		}
		return b, nil
	case text == nil:
		return nil, fmt.Errorf(`it has no "%s"`, name)
	case text.Kind() == '0': // as it is written, so that a counter of any size is exact
		return bytes.Clone(text), nil
	case text.Kind() != '"':
		return nil, fmt.Errorf(`"%s" must be a string or a number, and is %.20s`, name, text)
	}
	b, err := jsontext.AppendUnquote([]byte{}, text)
	if err != nil || !escaped {
		return b, err
	}
	return keys.Unescape(string(b))
}

const example = `each line must be one object, such as {"key":"a","value":"1"}`

func explain(text []byte, err error) error {
	syntax, isSyntax := errors.AsType[*jsontext.SyntacticError](err)
	meaning, isMeaning := errors.AsType[*json.SemanticError](err)
	before, _, halved := bytes.Cut(text, []byte(halfPair))
	switch {
	case bytes.HasPrefix(text, []byte{0x1f, 0x8b}):
		return errors.New(`the file is compressed: run "gunzip -c FILE | seam import -"`)
	case bytes.IndexByte(text, 0) >= 0:
		return errors.New("it has zero bytes, as UTF-16 does: save the file as UTF-8")
	case halved:
		return fmt.Errorf("character %d is cut short, or is half of a UTF-16 surrogate pair", utf8.RuneCount(before)+1)
	case !utf8.Valid(text):
		return errors.New(`it is not UTF-8: save the file as that, and give other bytes as "key_base64" or "value_base64"`)
	case text[0] == '[':
		return fmt.Errorf(`it begins an array, but %s; "jq -c '.[]'" converts one, and that of "seam scan" also needs --escaped`, example)
	case text[0] != '{':
		return fmt.Errorf("it begins with %.20q, but %s", text, example)
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("it ends before its object does, but %s", example)
	case errors.Is(err, json.ErrUnknownName):
		return fmt.Errorf(`it has the field %.40q, but a row has "key" and "value"`, meaning.JSONPointer.LastToken())
	case isMeaning:
		return fmt.Errorf("%.40q must be a string", meaning.JSONPointer.LastToken())
	case isSyntax:
		return fmt.Errorf("at byte %d it is not JSON: %v", syntax.ByteOffset+1, syntax.Err)
	}
	return err
}
