package client

import (
	"errors"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/seamkv/seam/api/seampb"
)

// keepPieces has a fake keep the records of a span delete. A piece takes 10 ms, even if it is a repeat.
func (f *fake) keepPieces(records map[string]*seampb.Response) {
	f.play(func(_ *fakeNode, req *seampb.Request) *seampb.Response {
		w := req.Write
		id := string(w.Key) + string(w.RequestId)
		if time.Sleep(2 * time.Millisecond); !w.Asks {
			if time.Sleep(8 * time.Millisecond); records[id] == nil {
				f.clock++
				records[id] = f.write(f.ranges[f.find(w.Key)], w)
			}
			return records[id].CloneVT()
		}
		status := &seampb.RequestStatus{Timestamp: records[id].GetTimestamp(), Resume: records[id].GetResume()}
		if status.Resume != nil {
			status.State = RequestPartial
		} else if records[id] != nil {
			status.State = RequestApplied
		}
		if records[id].GetError() != nil {
			return &seampb.Response{Request: status}
		}
		return &seampb.Response{Request: status, Resume: status.Resume}
	})
}

func TestNewClientOnlyAsksAboutThePiecesThatAreDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, records := filled(t, 10), map[string]*seampb.Response{}
		f.keepPieces(records)
		var err error
		for range 10 {
			_, err = f.client(Config{}).DeleteSpan(briefly(t, 100*time.Millisecond), []byte("a"), []byte("z"), RequestID("archive"))
		}
		if err != nil || len(records) != fakeKeys/10 {
			t.Errorf("%d pieces were deleted: %v", len(records), err)
		}
	})
}

func TestEachRepeatOfANamedSpanDeleteGetsFurther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, records, id := filled(t, 1), map[string]*seampb.Response{}, RequestID("archive")
		f.keepPieces(records)
		try := func(c *Client, within time.Duration) (pieces []Piece, err error) {
			_, err = c.DeleteSpan(briefly(t, within), []byte("a"), []byte("z"), id, EachPiece(func(p Piece) error {
				pieces = append(pieces, p)
				return nil
			}))
			return pieces, err
		}
		c := f.client(Config{})
		last, err := try(c, 100*time.Millisecond)
		for err != nil {
			var pieces []Piece
			if pieces, err = try(c, 100*time.Millisecond); len(pieces) <= len(last) || !reflect.DeepEqual(pieces[:len(last)], last) {
				t.Fatalf("after %d pieces, a repeat had %d, or others: %v", len(last), len(pieces), err)
			}
			last = pieces
		}
		if s, err := c.RequestStatus(briefly(t, 100*time.Millisecond), []byte("a"), id); s.State != RequestApplied || s.Timestamp != last[fakeKeys-1].Timestamp {
			t.Errorf("its status is %v (%v)", s, err)
		}
		f.locked(func() { clear(records) })
		if pieces, err := try(c, time.Minute); err != nil || pieces[1].Timestamp <= last[fakeKeys-1].Timestamp {
			t.Errorf("once its ID was forgotten, a piece was left out (%v)", err)
		}
	})
}

func TestRepeatOfASpanDeleteStopsAtAPieceInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, records, id := filled(t, 50), map[string]*seampb.Response{}, RequestID("archive")
		f.keepPieces(records)
		if _, err := f.client(Config{}).DeleteSpan(t.Context(), []byte("a"), []byte("z"), id); err != nil {
			t.Fatal(err)
		}
		f.locked(func() {
			for _, r := range records {
				if string(r.Resume) == nthKey(100) {
					r.Error = &seampb.Error{Code: seampb.Error_FORGOTTEN}
				}
			}
		})
		c := f.client(Config{})
		c.RequestStatus(t.Context(), []byte("a"), id)
		if _, err := c.DeleteSpan(t.Context(), []byte("a"), []byte("z"), id); !errors.Is(err, ErrForgotten) {
			t.Errorf("got %v", err)
		}
	})
}
