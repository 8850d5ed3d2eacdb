package replay

import (
	"context"
	"fmt"
	"time"
)

// A pin is read for so long, which is far longer than history is kept. Then it is dropped, or left to expire.
const (
	pinRead = 5 * HistoryKeep
	pinTTL  = pinRead + 4*callTimeout
)

// readAtAPin pins the present or the recent past, and reads there in every way. The pin itself
// is judged as a read of every key, which has no answer but its timestamp.
func (c caller) readAtAPin() {
	if c.cfg().Pin == nil {
		return
	}
	o := c.newOp(read, "pin")
	o.span, o.want, o.pins = span{Prefix, keysEnd}, func([]row) string { return "" }, true
	name := fmt.Sprint("replay-", o.id)
	args := []string{"create", name, "--ttl", pinTTL.String()}
	if o.complete = c.IntN(3) > 0; !o.complete {
		o.how, args = "pin of the past", append(args, "--at", (-1-c.upTo(HistoryKeep*3/2)).String())
	}
	var pin struct {
		Timestamp int64 `json:",string"`
	}
	ctx, cancel := context.WithTimeout(c.ctx, pinTTL)
	defer cancel()
	defer c.cfg().Pin(ctx, nil, "drop", name)
	if c.cfg().Pin(ctx, &pin, args...) != nil {
		c.tally(o.how + " that was refused")
		return
	}
	c.keepRead(o, pin.Timestamp)
	ways := []func(caller){caller.read, caller.read, caller.etcdRead, caller.readPublicly}
	for c.pin = o; c.pause(10*time.Millisecond) && c.now()-o.call < pinRead; {
		ways[c.IntN(len(ways))](c)
	}
}

// keepRead counts apart the reads that only a pin has made possible.
func (c caller) keepRead(o *op, ts int64) {
	if c.pin != nil && o.ts == c.pin.ts && o.call-c.pin.ret > HistoryKeep {
		o.how = pinnedRead
	}
	c.Recorder.keepRead(o, ts)
}

const pinnedRead = "read at an old pin"
