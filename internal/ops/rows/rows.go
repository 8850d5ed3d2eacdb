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
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/txn/cell"
)

// maxLine has room for the longest key and value, with every byte written as \u00NN or \\xNN.
const maxLine = 6*(keys.MaxKeySize+keys.MaxValueSize) + 1<<10

// A line has text as it is, and anything else in base 64.
type line struct {
	Key         jsontext.Value `json:"key,omitzero"`
	KeyBase64   *string        `json:"key_base64,omitzero"`
	Value       jsontext.Value `json:"value,omitzero"`
	ValueBase64 *string        `json:"value_base64,omitzero"`
	// Sequence is a counter's version, by which the lines of its statement are numbered.
	Sequence jsontext.Value `json:"sequence,omitzero"`
	// Earlier means that the next line has the key's later value.
	Earlier bool `json:"earlier,omitzero"`
	// DeletedAt marks a value that a delete took. Only then does an import use Created.
	DeletedAt jsontext.Value `json:"deleted_at,omitzero"`
	Timestamp jsontext.Value `json:"timestamp,omitzero"`
	Created   jsontext.Value `json:"created,omitzero"`
	Version   jsontext.Value `json:"version,omitzero"`
}

// A Row is a key's value as some source has it. Numbers that the source lacks are 0.
type Row struct {
	client.Item
	// DeletedAt is set if a delete took the value. Writing the row undoes that, unless Modified is 0, as in a copy.
	DeletedAt int64
	// Earlier means that the source goes on with the key's later value.
	Earlier bool
}

func isCounter(value []byte) bool { return len(value) > 0 && cell.ParseWide(string(value)) != nil }

// hasSequence reports whether a plain put would make the item's sequence numbers begin again.
func hasSequence(item client.Item) bool { return item.Version > 1 && isCounter(item.Value) }

// Append appends a row's line.
func Append(to []byte, r Row) []byte {
	to = appendItem(to, r.Item)
	if r.DeletedAt != 0 {
		to = fmt.Appendf(to, `,"deleted_at":"%d","created":"%d"`, r.DeletedAt, r.Created)
	}
	if r.DeletedAt != 0 || hasSequence(r.Item) {
		to = strconv.AppendInt(append(to, `,"sequence":`...), r.Version, 10)
	}
	if r.Earlier {
		to = append(to, `,"earlier":true`...)
	}
	return append(to, "}\n"...)
}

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
func Read(r io.Reader, escaped bool, fn func(Row) error) error {
	var held row
	release := func() error {
		if held.Key == nil {
			return nil
		}
		defer func() { held = row{} }()
		return fn(held.Row)
	}
	err := readLines(r, escaped, func(next row) error {
		if !held.stamped || !next.stamped || !bytes.Equal(held.Key, next.Key) {
			if err := release(); err != nil {
				return err
			}
		}
		held = next
		if next.stamped {
			return nil
		}
		return release()
	})
	if err != nil { // the line that is lost may have been the held key's last
		return err
	} else if held.Earlier {
		return BadRow{held.line, errors.New(`the input is cut short, since it lacks this key's later value; if you want this one, leave out "earlier"`)}
	}
	return release()
}

type row struct {
	Row
	line    int
	stamped bool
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
		next.line = number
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
	case !escaped && l.DeletedAt == nil && (l.Created != nil || l.Version != nil) && (l.Key != nil && mayBeEscaped(key) || l.Value != nil && mayBeEscaped(value)):
		err = errors.New(`it has \xNN, which is one byte in the rows of "seam scan" and "seam get": pass --escaped for those, or leave out "created" and "version" to keep the text`)
	case len(key) == 0:
		err = errors.New("the key is empty")
	case len(key) > keys.MaxKeySize:
		err = fmt.Errorf("the key has %d bytes; the limit is %d", len(key), keys.MaxKeySize)
	case len(value) > keys.MaxValueSize:
		err = fmt.Errorf("the value has %d bytes; the limit is %d", len(value), keys.MaxValueSize)
	}
	r := row{Row: Row{Item: client.Item{Key: key, Value: value}, Earlier: l.Earlier}, stamped: l.Timestamp != nil && l.DeletedAt == nil}
	if err == nil && l.Sequence != nil {
		err = number("sequence", l.Sequence, &r.Version)
	}
	if err == nil && l.DeletedAt != nil {
		err = cmp.Or(number("deleted_at", l.DeletedAt, &r.DeletedAt), number("timestamp", l.Timestamp, &r.Modified), number("created", l.Created, &r.Created))
	} else if r.stamped && isCounter(value) {
		_ = number("timestamp", l.Timestamp, &r.Modified) // one that no export wrote names no value
	}
	return r, err
}

// number takes one with or without quotes.
func number(name string, text jsontext.Value, to *int64) error {
	n, err := strconv.ParseInt(string(bytes.Trim(text, `"`)), 10, 64)
	if text == nil {
		return fmt.Errorf(`it has no "%s"`, name)
	} else if err != nil || n <= 0 || n == math.MaxInt64 || name == "sequence" && n > seampb.MaxLeastVersion {
		return fmt.Errorf(`"%s" must be a positive whole number, as an export writes it, and is %.30s`, name, text)
	}
	*to = n
	return nil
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
	case isMeaning && meaning.JSONPointer.LastToken() == "earlier":
		return errors.New(`"earlier" must be true or false`)
	case isMeaning:
		return fmt.Errorf("%.40q must be a string", meaning.JSONPointer.LastToken())
	case isSyntax:
		return fmt.Errorf("at byte %d it is not JSON: %v", syntax.ByteOffset+1, syntax.Err)
	}
	return err
}
