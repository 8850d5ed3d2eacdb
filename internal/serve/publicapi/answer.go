package publicapi

import (
	"bytes"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/seamkv/seam/internal/base/memory"
)

// A message that is larger than wholeBytes is encoded in parts.
const wholeBytes = 256 << 10

// sendingTime is how long a caller has to read an answer, from when that is ready.
const sendingTime = time.Minute

// An answer is the response to an HTTP request. JSON may spell a byte in six, so a large message is never encoded whole:
// a node that has room for its values might have none for that.
type answer struct {
	http.ResponseWriter
	account *memory.Account
	// message, once it is set, is sent in the place of what the gateway writes.
	message proto.Message
}

// newAnswer lifts the server's limit, which counts from the request, and would drop the answer to a write that has waited.
func newAnswer(w http.ResponseWriter, account *memory.Account) *answer {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{})
	return &answer{ResponseWriter: w, account: account}
}

func (a *answer) Write(b []byte) (int, error) {
	_ = http.NewResponseController(a.ResponseWriter).SetWriteDeadline(time.Now().Add(sendingTime))
	if a.message != nil {
		return len(b), nil
	}
	return a.ResponseWriter.Write(b)
}

// send counts the message, and each part of its JSON, for as long as the caller takes to read that.
func (a *answer) send() {
	if a.message == nil {
		return
	}
	size := int64(proto.Size(a.message))
	a.account.Charge(size)
	defer a.account.Release(size)
	m := a.message.ProtoReflect()
	field := listOf(m)
	if field == nil || size <= wholeBytes {
		a.write(encode(m))
		return
	}
	list := m.Get(field).List()
	rest := m.New()
	for other, value := range m.Range {
		if other != field {
			rest.Set(other, value)
		}
	}
	before, after, _ := bytes.Cut(encode(rest), []byte("[]")) // the other fields are numbers and tokens
	sent, separator := a.write(before), "["
	for i := 0; sent && i < list.Len(); i, separator = i+1, "," {
		sent = a.write([]byte(separator)) && a.write(encode(list.Get(i).Message()))
	}
	a.write(append([]byte("]"), after...))
}

// listOf returns the one list that a response may have, unless that is empty.
func listOf(m protoreflect.Message) protoreflect.FieldDescriptor {
	for field := range m.Range {
		if field.IsList() && field.Message() != nil {
			return field
		}
	}
	return nil
}

func encode(m protoreflect.Message) []byte {
	text, err := marshaler.Marshal(m.Interface())
	if err != nil { // only for text that is not UTF-8, which goes in the fields for bytes
		panic(http.ErrAbortHandler)
	}
	return text
}

func (a *answer) write(b []byte) bool {
	a.account.Charge(int64(len(b)))
	defer a.account.Release(int64(len(b)))
	_, err := a.ResponseWriter.Write(b)
	return err == nil
}
