package wire

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func TestRecordIsWellFormedOnlyByItself(t *testing.T) {
	record := func() *Change {
		return &Change{Generation: 3, Record: &Incarnations{Members: []*Incarnations_Member{{Replica: 1, Incarnation: 7}, {Replica: 2}}}}
	}
	if c := record(); !c.onlyRecords() || !c.WellFormed() {
		t.Error("a plain record is not known for one")
	}
	beside := record()
	if beside.Check = true; beside.WellFormed() {
		t.Error("a change of two parts is well formed")
	}
	for part := range 3 {
		c := record()
		[]proto.Message{c, c.Record, c.Record.Members[1]}[part].ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 0))
		if c.WellFormed() {
			t.Errorf("an unknown field in part %d is well formed", part)
		}
	}
}
