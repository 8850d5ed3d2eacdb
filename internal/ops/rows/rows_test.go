package rows

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf16"

	"golang.org/x/text/encoding/unicode"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
)

func readAll(text string, escaped bool) (got string, _ error) {
	err := Read(strings.NewReader(text), escaped, func(row Row) error {
		got += fmt.Sprintf("%q=%q ", row.Key, row.Value)
		return nil
	})
	return got, err
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const a, b, want = `{"key":"é","value":"1"}`, `{"value":9007199254740993,"key":"b","timestamp":"5"}`, `"é"="1" "b"="9007199254740993" `
	wide := func(order unicode.Endianness) string {
		text, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(a + "\r\n" + b + "\r\n")
		return text
	}
	for _, text := range []string{
		a + "\n" + b + "\n", a + "\n" + b, a + "\r\n" + b + "\r\n", a + "\r" + b + "\r", "\n \n" + a + " \t\n\n\t" + b + "\n\n",
		"\ufeff" + a + "\n\ufeff" + b, a + "\n" + b + "\n\x1a", wide(unicode.LittleEndian), wide(unicode.BigEndian),
	} {
		if got, err := readAll(text, false); err != nil || got != want {
			t.Errorf("%q gives %s, %v", text, got, err)
		}
	}
}

func TestABadRowIsNamedByItsLine(t *testing.T) {
	for row, why := range map[string]string{
		`key,value`: "must be one object", `[{"key":"a"}]`: "jq", `{`: "ends before", `{"key":"a","value":"1"},`: "at byte 24", `{'key':'a'}`: "at byte 2",
		`{"key":"a"}`: `no "value"`, `{"value":"1"}`: `no "key"`, `{"key":"","value":"1"}`: "is empty", `{"key":"a","value":null}`: "a string or a number",
		`{"key":"a","value":{"b":1}}`: "a string or a number", `{"Key":"a","value":"1"}`: `the field "Key"`, `{"key":"a","key":"b","value":"1"}`: "duplicate",
		`{"key":"a","value":"\ud800"}`: "surrogate", "{\"key\":\"\xe9\",\"value\":\"1\"}": "not UTF-8", "{\x00\"\x00": "UTF-16", "\x1f\x8b\x08": "gunzip",
		`{"key":"a","value_base64":"*"}`: "base 64", `{"key":"a","value_base64":1}`: "must be a string", `{"key":"a","key_base64":"YQ==","value":""}`: "both",
		`{"key":"` + strings.Repeat("k", keys.MaxKeySize+1) + `","value":""}`:    "the limit is",
		`{"key":"a","value":"` + strings.Repeat("v", keys.MaxValueSize+1) + `"}`: "the limit is",
		strings.Repeat("x", maxLine+1):                                           "longer than any row",
	} {
		_, err := readAll(`{"key":"a","value":"1"}`+"\r\n\r\n"+row+"\r\n", false)
		if text := fmt.Sprint(err); !strings.HasPrefix(text, "line 3: ") || !strings.Contains(text, why) {
			t.Errorf("%.60q gives %.200v, and not %q", row, err, why)
		}
	}
	err := Read(iotest.OneByteReader(strings.NewReader("\r\n\r\n\rbad")), false, nil)
	if !strings.HasPrefix(fmt.Sprint(err), "line 4: ") {
		t.Error(err)
	}
}

func TestHalfASurrogatePairIsRefused(t *testing.T) {
	units := func(text string) []uint16 { return utf16.Encode([]rune(text)) }
	whole := strings.Repeat("😀\ufffd", 3000) // some pair lies across the end of a buffer
	for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
		for _, half := range [][]uint16{{0xd83d}, {0xde00}, {0xde00, 0xd83d}, {0xd83d, 0xd83d, 0xde00}} {
			for _, rest := range []string{`","value":"1"}`, ""} {
				file, _ := binary.Append(nil, order, slices.Concat(units("\ufeff"+`{"key":"a","value":"`+whole+"\"}\n"+`{"key":"é`), half, units(rest)))
				got, err := readAll(string(file), false)
				if got != fmt.Sprintf(`"a"=%q `, whole) || !strings.HasPrefix(fmt.Sprint(err), "line 2: character 10 ") {
					t.Errorf("%v %x gives …%s, %v", order, half, got[max(len(got)-20, 0):], err)
				}
			}
		}
	}
	for _, key := range []string{`\ud83d`, `\ude00`, `\ud83d\u0041`, "\xed\xa0\xbd", "\xe9"} {
		if got, err := readAll("\ufeff"+`{"key":"`+key+`","value":"1"}`, false); err == nil {
			t.Errorf("%q gives %s", key, got)
		}
	}
}

func TestOnlyEscapedReadsEscapes(t *testing.T) {
	const row = `{"key":"a","value":"\\x41"}`
	plain, _ := readAll(row, false)
	if escaped, _ := readAll(row, true); plain != `"a"="\\x41" ` || escaped != `"a"="A" ` {
		t.Error(plain, escaped)
	}
}

// A scan escapes its text and a feed does not, and their rows look alike.
func TestRowThatMayBeAScansIsNotGuessedAt(t *testing.T) {
	for text, want := range map[string]string{
		`"key":"a","value":"C:\\x5cx41"`:      "",
		`"key":"\\xff","value":"1"`:           "",
		`"key":"a","value":"C:\\x41\\new"`:    `"a"="C:\\x41\\new" `,
		`"key":"a","value_base64":"XHhmZg=="`: `"a"="\\xff" `,
	} {
		got, err := readAll("{"+text+`,"timestamp":"2","created":"1","version":2}`, false)
		if got != want || strings.Contains(fmt.Sprint(err), "pass --escaped") != (want == "") {
			t.Errorf("%s is read as %s, with the error %v", text, got, err)
		}
	}
}

func FuzzEveryItemComesBack(f *testing.F) {
	f.Add([]byte("\ufeff\x00\r\n\u2028"), []byte("\xff\\x41"))
	f.Add(bytes.Repeat([]byte{1}, keys.MaxKeySize), bytes.Repeat([]byte{1}, keys.MaxValueSize))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		if len(key) == 0 || len(key) > keys.MaxKeySize || len(value) > keys.MaxValueSize {
			t.Skip()
		}
		if got, err := readAll(string(Append(nil, Row{Item: client.Item{Key: key, Value: value}})), false); err != nil || got != fmt.Sprintf("%q=%q ", key, value) {
			t.Errorf("%.100s, %v", got, err)
		}
	})
}

func TestFeedSpellsWhatExportDoes(t *testing.T) {
	for _, text := range []string{"Café\u00a0Nord", "rent\n", `\x41`, "\xff"} {
		item := client.Item{Key: []byte(text), Value: []byte(text)}
		exported := string(Append(nil, Row{Item: item}))
		key, _, _ := strings.Cut(exported, `"value`)
		put, deleted := string(AppendChange(nil, client.Change{Item: item})), string(AppendChange(nil, client.Change{Item: item, Deleted: true}))
		if !strings.HasPrefix(put, strings.TrimSuffix(exported, "}\n")) || !strings.HasPrefix(deleted, key+`"deleted":true`) {
			t.Errorf("an export has %sand a feed %s%s", exported, put, deleted)
		}
	}
}

// An import keeps what it has written, so a repeat could never replace an earlier value.
func TestInputThatIsCutShortGivesNoEarlierValue(t *testing.T) {
	item := client.Item{Key: []byte("k"), Value: []byte("old"), Modified: 1}
	earlier := Append(nil, Row{Item: item, Earlier: true})
	item.Value, item.Modified = []byte("new"), 2
	whole := string(Append(earlier, Row{Item: item}))
	for cut := 1; cut < len(whole)-1; cut++ {
		if got, err := readAll(whole[:cut], false); got != "" || err == nil {
			t.Errorf("%q gives %s, %v", whole[:cut], got, err)
		}
	}
	if got, err := readAll(whole, false); got != `"k"="new" ` || err != nil {
		t.Errorf("%q gives %s, %v", whole, got, err)
	}
}
