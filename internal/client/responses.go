package client

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/seamkv/seam/api/seampb"
)

// The numbers of ResponseBatch.responses and Response.item.
const responsesField, itemField = 1, 4

var errMalformed = errors.New("a malformed batch of responses")

// A response from a connection has one owner, as a call does. An [Op]'s goes back to these pools once its
// [Result] is made. The bytes of a value never do, since they are the caller's.
var (
	responsePool = sync.Pool{New: func() any { return new(seampb.Response) }}
	itemPool     = sync.Pool{New: func() any { return new(seampb.Item) }}
)

func recycleResponse(resp *seampb.Response) {
	if item := resp.Item; item != nil {
		*item = seampb.Item{}
		itemPool.Put(item)
	}
	*resp = seampb.Response{}
	responsePool.Put(resp)
}

// decodeBatch is UnmarshalVT, except that it reuses the batch's lists, and takes the responses from the pools.
func decodeBatch(batch *seampb.ResponseBatch, data []byte) error {
	*batch = seampb.ResponseBatch{Responses: batch.Responses[:0], Words: batch.Words[:0]}
	for len(data) > 0 {
		field, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return errMalformed
		}
		var err error
		if field == responsesField && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			encoded, _ := protowire.ConsumeBytes(data[tagSize:])
			resp := responsePool.Get().(*seampb.Response)
			if hasField(encoded, itemField) {
				resp.Item = itemPool.Get().(*seampb.Item)
			}
			batch.Responses, err = append(batch.Responses, resp), resp.UnmarshalVT(encoded)
		} else {
			err = batch.UnmarshalVT(data[:size]) // which merges
		}
		if err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func hasField(message []byte, wanted protowire.Number) bool {
	for {
		field, _, size := protowire.ConsumeField(message)
		if size < 0 || field == wanted {
			return size >= 0
		}
		message = message[size:]
	}
}
