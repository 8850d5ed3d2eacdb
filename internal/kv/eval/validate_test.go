package eval

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
)

func writeText(fields string) string { return `write {nonce: 1 born: 1 ` + fields + `}` }

func quoted(size int) string { return `"` + strings.Repeat("x", size) + `"` }

// requests are in text form, each with a part of the complaint about it.
var requests = [][2]string{
	{writeText(`key: ` + quoted(keys.MaxKeySize) + ` mutation {kind: PUT}`), ""},
	{writeText(`mutation {kind: DELETE_SPAN}`), ""},
	{writeText(`key: "k" replay: true mutation {kind: ADD delta: 1 conditions {target: VERSION} otherwise {kind: TOUCH}}`), ""},
	{`write {key: "k" request_id: "r" mutation {kind: DELETE}}`, ""},
	{`read {key: "k"}`, ""},
	{`read {shape: SCAN key: "k" end: "k"}`, ""},
	{`range_op {kind: MERGE}`, ""},
	{`range_op {kind: MERGE boundary: ` + quoted(maxBound) + `}`, ""},

	{``, "exactly one"},
	{`range_op {kind: MERGE boundary: ` + quoted(maxBound+1) + `}`, "4098 bytes"},
	{`read {key: "k"} range_op {}`, "exactly one"},
	{writeText(`key: "k"`), "no mutation"},
	{writeText(`mutation {}`), "key is empty"},
	{writeText(`key: ` + quoted(keys.MaxKeySize+1) + ` mutation {}`), "key has 4097 bytes"},
	{writeText(`key: "k" request_id: ` + quoted(maxRequestIDSize+1) + ` mutation {}`), "request ID has"},
	{`write {key: "k" born: 1 mutation {}}`, "nonce"},
	{`write {key: "k" nonce: 1 born: 9223372036854775807 mutation {}}`, "birth"},
	{writeText(`key: "k" mutation {kind: 9}`), "unknown kind"},
	{writeText(`key: "k" mutation {conditions {relation: 9}}`), "unknown target or relation"},
	{writeText(`key: "k" mutation {kind: DELETE end: "z"}`), "only a span delete"},
	{writeText(`key: "k" mutation {kind: DELETE_SPAN conditions {}}`), "takes no"},
	{writeText(`key: "k" mutation {otherwise {kind: DELETE_SPAN}}`), "takes no"},
	{writeText(`key: "k" mutation {kind: DELETE_SPAN end: "a"}`), "reversed"},
	{writeText(`key: "k" mutation {` + strings.Repeat(`otherwise {`, maxChain) + strings.Repeat(`}`, maxChain+1)), "alternatives"},
	{writeText(`key: "k" mutation {` + strings.Repeat(`conditions {} `, maxConditions+1) + `}`), "conditions"},
	{`write {key: "k" asks: true mutation {} load {records {key: "k" id: "1"}}}`, "only one of"},
	{`write {key: "k" asks: true mutation {kind: PUT}}`, "only one of"},
	{`write {key: "k" request_id: "r" mutation {} load {}}`, "only one of"},
	{`write {key: "k" step {session {}} load {}}`, "only one of"},
	{`write {key: "k" mutation {} load {records {key: "k" id: "0123456789abcdef" timestamp: 1 data: "?"}}}`, "no write could have left"},
	{`write {key: "k" mutation {} load {versions {key: "k" version: 1 created: 1 modified: 9223372036854775807}}}`, "no write could have left"},
	{`read {key: "k"} reminder {}`, "exactly one"},
	{`read {}`, "key is empty"},
	{`read {key: "k" mode: 9}`, "unknown mode"},
	{`read {key: "k" shape: 9}`, "unknown shape"},
	{`read {key: "k" mode: AT timestamp: -1}`, "negative"},
	{`read {shape: COUNT key: "k" end: "a"}`, "reversed"},
	{`range_op {kind: SPLIT}`, "key is empty"},
	{`range_op {kind: TRANSFER}`, "no store"},
	{`range_op {kind: 9}`, "unknown range operation"},
}

func parseRequest(t testing.TB, text string) *seampb.Request {
	r := new(seampb.Request)
	check(t, prototext.Unmarshal([]byte(text), r))
	return r
}

func TestValidate(t *testing.T) {
	expectComplaint := func(r *seampb.Request, want string) {
		t.Helper()
		if err := Validate(r); (err == nil) != (want == "") || !strings.Contains(err.GetMessage(), want) {
			t.Errorf("%.100v: got %v, want %q", r, err, want)
		}
	}
	for _, c := range requests {
		expectComplaint(parseRequest(t, c[0]), c[1])
	}
	expectComplaint(nil, "exactly one")

	r := parseRequest(t, writeText(`key: "k" mutation {kind: PUT conditions {}}`))
	m, largest := r.Write.Mutation, make([]byte, keys.MaxValueSize)
	m.Value, m.Conditions[0].Value = largest, largest
	expectComplaint(r, "")
	m.Otherwise = put("x")
	expectComplaint(r, "in all")
	m.Conditions[0] = nil
	expectComplaint(r, "missing")
	m.Value = append(largest, 0)
	expectComplaint(r, "value has")
}

// In the log, such a field could mean something to one replica and nothing to another.
func TestWriteWithUnknownFieldsIsRefused(t *testing.T) {
	for part := range 4 {
		r := parseRequest(t, writeText(`key: "k" mutation {otherwise {conditions {}}}`))
		m := r.Write.Mutation
		[]proto.Message{r.Write, m, m.Otherwise, m.Otherwise.Conditions[0]}[part].ProtoReflect().SetUnknown([]byte{0xf8, 1, 0})
		if Validate(r) == nil {
			t.Errorf("part %d may have unknown fields", part)
		}
	}
}

func TestStepWithUnknownFieldsInAnyPartIsRefused(t *testing.T) {
	r := &seampb.Request{Write: ours.Lock("k")}
	if err := Validate(r); err != nil {
		t.Fatal(err)
	}
	check(t, protorange.Range(r.Write.Step.ProtoReflect(), func(p protopath.Values) error {
		if part, ok := p.Index(-1).Value.Interface().(protoreflect.Message); ok {
			if part.SetUnknown([]byte{0xf8, 1, 0}); Validate(r) == nil {
				t.Errorf("%v may have unknown fields", p.Path)
			}
			part.SetUnknown(nil)
		}
		return nil
	}))
}

// Whatever passes validation can be evaluated, on every replica, without a crash.
func FuzzRequests(f *testing.F) {
	for _, c := range requests {
		data, err := parseRequest(f, c[0]).MarshalVT()
		check(f, err)
		f.Add(data)
	}
	r := newReplica(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		request := new(seampb.Request)
		if request.UnmarshalVT(data) != nil || Validate(request) != nil {
			return
		}
		r.t = t
		if request.Write != nil {
			r.apply(request.Write)
			check(t, r.batch.Commit())
		} else if request.Read != nil {
			r.read(request.Read.Timestamp, request.Read)
		}
	})
}
