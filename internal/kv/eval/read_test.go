package eval

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/seamkv/seam/api/seampb"
)

func TestScans(t *testing.T) {
	r := newReplica(t)
	for _, key := range []string{"a", "b", "c", "x"} {
		r.do(key, put("v"))
	}
	r.do("b", mutation(t, `kind: DELETE`))
	r.bounds.End = []byte("m")

	const a, c = `key: "a" modified: 2 created: 2 version: 1`, `key: "c" modified: 4 created: 4 version: 1`
	for text, want := range map[string]string{
		`shape: SCAN`:                                 `items [{` + a + ` value: "v"}, {` + c + ` value: "v"}] count: 2 resume: "m"`,
		`shape: KEYS key: "b" end: "m"`:               `items {` + c + `} count: 1 whole: true`,
		`shape: KEYS limit: 1`:                        `items {` + a + `} count: 1 resume: "c" more: true`,
		`shape: KEYS max_bytes: 1`:                    `items {` + a + `} count: 1 resume: "c" more: true`,
		`shape: KEYS limit: 2`:                        `items [{` + a + `}, {` + c + `}] count: 2 resume: "m"`,
		`shape: KEYS limit: 1 end: "c"`:               `items {` + a + `} count: 1 whole: true`,
		`shape: KEYS key: "a" end: "a"`:               `whole: true`,
		`shape: KEYS reverse: true`:                   `resume: "m"`,
		`shape: KEYS reverse: true end: "m"`:          `items [{` + c + `}, {` + a + `}] count: 2 whole: true`,
		`shape: KEYS reverse: true end: "m" limit: 1`: `items {` + c + `} count: 1 resume: "a\x00" more: true whole: true`,
		`shape: COUNT limit: 1`:                       `count: 2 resume: "m"`,
		`shape: BOUNDS end: "n"`:                      `resume: "m"`,
	} {
		read := new(seampb.Read)
		check(t, prototext.Unmarshal([]byte(text), read))
		expect(t, r.read(9, read), `timestamp: 9 `+want)
	}
}

func TestReadSaysWhetherWhatItCoversHasChanged(t *testing.T) {
	r := newReplica(t)
	for i := range 2 * maxPointDeletes {
		r.do("x"+numbered(i), put("v"))
	}
	for _, key := range []string{"a", "b", "c", "e"} {
		r.do(key, put("v"))
	}
	at := r.Closed
	r.do("c", put("w"))
	r.do("d", put("v"))
	r.do("d", mutation(t, `kind: DELETE`))
	r.do("x", mutation(t, `kind: DELETE_SPAN end: "y"`))

	for text, want := range map[string]bool{
		`key: "a"`:                       false,
		`key: "c"`:                       true,
		`key: "d"`:                       true,
		`key: "x1"`:                      true,
		`shape: SCAN end: "c"`:           false,
		`shape: SCAN limit: 2`:           false,
		`shape: SCAN limit: 3`:           true,
		`shape: COUNT key: "d" end: "e"`: true,
		`shape: COUNT key: "e" end: "x"`: false,
		`shape: COUNT key: "e"`:          true,
	} {
		read := &seampb.Read{}
		check(t, prototext.Unmarshal([]byte(text), read))
		if read.IfUnchanged = true; r.read(at, read).Changed != want {
			t.Errorf("%s: changed is not %v", text, want)
		}
	}
}

func TestScanIsCappedWhateverItAsks(t *testing.T) {
	r := newReplica(t)
	for i := range 4 {
		r.do(numbered(i), put(strings.Repeat("v", maxScanBytes/2)))
	}
	if got := r.read(r.Closed, &seampb.Read{Shape: seampb.Read_SCAN, MaxBytes: 1 << 30}); got.Count != 2 || !got.More {
		t.Errorf("got %d items", got.Count)
	}
}

func TestDigestsAddUpAcrossRanges(t *testing.T) {
	r := newReplica(t)
	for i := range 10 {
		r.do(numbered(i), put("v"))
	}
	digest := func(start, end string) uint64 {
		return r.read(r.Closed, &seampb.Read{Shape: seampb.Read_DIGEST, Key: []byte(start), End: []byte(end)}).Digest
	}
	whole := digest("", "")
	if parts := digest("", numbered(4)) + digest(numbered(4), ""); parts != whole {
		t.Errorf("the parts make %x, the whole %x", parts, whole)
	}
	if r.do(numbered(3), put("v")); digest("", "") == whole {
		t.Error("a new version left the digest as it was")
	}
}
