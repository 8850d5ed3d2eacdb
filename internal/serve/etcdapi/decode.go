package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// etcd's messages have only the decoder that works by reflection, which costs more than a read does. These
// decode the calls that are started inline, and point into their input. Each reports false for whatever it does not
// expect, such as a nested Txn, and the call is then left to its handler.

// fields reads a message. Each field must be taken, by the method for its type, before the next.
type fields struct {
	rest   []byte
	number protowire.Number
	kind   protowire.Type
	// unexpected is set by any field that is malformed, or was not taken.
	unexpected, taken bool
}

func fieldsOf(message []byte) fields { return fields{rest: message, taken: true} }

func (f *fields) next() bool {
	if f.expect(f.taken); f.unexpected || len(f.rest) == 0 {
		return false
	}
	var size int
	f.number, f.kind, size = protowire.ConsumeTag(f.rest)
	f.skip(size, true)
	f.taken = false
	return !f.unexpected
}

func (f *fields) expect(holds bool) { f.unexpected = f.unexpected || !holds }

func (f *fields) skip(size int, rightKind bool) {
	if f.expect(size >= 0 && rightKind); !f.unexpected {
		f.rest, f.taken = f.rest[size:], true
	}
}

func (f *fields) int() int64 {
	n, size := protowire.ConsumeVarint(f.rest)
	f.skip(size, f.kind == protowire.VarintType)
	return int64(n)
}

func (f *fields) bool() bool { return f.int() != 0 }

func (f *fields) bytes() []byte {
	b, size := protowire.ConsumeBytes(f.rest)
	f.skip(size, f.kind == protowire.BytesType)
	return b[:len(b):len(b)]
}

func decodeRange(data []byte, r *pb.RangeRequest) bool {
	f := fieldsOf(data)
	for f.next() {
		switch f.number {
		case 1:
			r.Key = f.bytes()
		case 2:
			r.RangeEnd = f.bytes()
		case 3:
			r.Limit = f.int()
		case 4:
			r.Revision = f.int()
		case 5:
			r.SortOrder = pb.RangeRequest_SortOrder(f.int())
		case 6:
			r.SortTarget = pb.RangeRequest_SortTarget(f.int())
		case 7:
			r.Serializable = f.bool()
		case 8:
			r.KeysOnly = f.bool()
		case 9:
			r.CountOnly = f.bool()
		}
	}
	return !f.unexpected
}

func decodePut(data []byte, r *pb.PutRequest) bool {
	f := fieldsOf(data)
	for f.next() {
		switch f.number {
		case 1:
			r.Key = f.bytes()
		case 2:
			r.Value = f.bytes()
		case 4:
			r.PrevKv = f.bool()
		}
	}
	return !f.unexpected
}

func decodeDelete(data []byte, r *pb.DeleteRangeRequest) bool {
	f := fieldsOf(data)
	for f.next() {
		switch f.number {
		case 1:
			r.Key = f.bytes()
		case 2:
			r.RangeEnd = f.bytes()
		case 3:
			r.PrevKv = f.bool()
		}
	}
	return !f.unexpected
}

// decodeTxn takes no more than inlineParts.
func decodeTxn(data []byte, r *pb.TxnRequest) bool {
	f := fieldsOf(data)
	for parts := 1; f.next(); parts++ {
		f.expect(parts <= inlineParts)
		switch f.number {
		case 1:
			c := new(pb.Compare)
			f.expect(decodeCompare(f.bytes(), c))
			r.Compare = append(r.Compare, c)
		case 2:
			r.Success = append(r.Success, f.op())
		case 3:
			r.Failure = append(r.Failure, f.op())
		}
	}
	return !f.unexpected
}

func decodeCompare(data []byte, c *pb.Compare) bool {
	f := fieldsOf(data)
	for f.next() {
		switch f.number {
		case 1:
			c.Result = pb.Compare_CompareResult(f.int())
		case 2:
			c.Target = pb.Compare_CompareTarget(f.int())
		case 3:
			c.Key = f.bytes()
		case 4:
			c.TargetUnion = &pb.Compare_Version{Version: f.int()}
		case 5:
			c.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: f.int()}
		case 6:
			c.TargetUnion = &pb.Compare_ModRevision{ModRevision: f.int()}
		case 7:
			c.TargetUnion = &pb.Compare_Value{Value: f.bytes()}
		}
	}
	return !f.unexpected
}

// op takes a RequestOp, which must have one field.
func (f *fields) op() *pb.RequestOp {
	op, inner := new(pb.RequestOp), fieldsOf(f.bytes())
	for inner.next() {
		inner.expect(op.Request == nil)
		switch inner.number {
		case 1:
			r := new(pb.RangeRequest)
			inner.expect(decodeRange(inner.bytes(), r))
			op.Request = &pb.RequestOp_RequestRange{RequestRange: r}
		case 2:
			r := new(pb.PutRequest)
			inner.expect(decodePut(inner.bytes(), r))
			op.Request = &pb.RequestOp_RequestPut{RequestPut: r}
		case 3:
			r := new(pb.DeleteRangeRequest)
			inner.expect(decodeDelete(inner.bytes(), r))
			op.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: r}
		}
	}
	f.expect(!inner.unexpected)
	return op
}
