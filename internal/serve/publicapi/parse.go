package publicapi

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/big"

	"github.com/seamkv/seam/api/apipb"
	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/client"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/txn/cell"
)

// A parser reads the fields of a request, and keeps the first mistake. Every key passes through it, and is
// checked against the caller's certificate, since the node's own client may do anything.
type parser struct {
	grant  *certs.Grant
	writes bool
	// confines lets append-only keys pass. Whoever sets it must hold the changes to the grant.
	confines bool
	// overHTTP means that the caller's library or a proxy may send the request again unasked.
	overHTTP bool
	err      error
}

// forReading waits until the node can tell that the caller's certificate is in date.
func forReading(ctx context.Context) *parser {
	p := &parser{grant: certs.GrantIn(ctx)}
	if err := p.grant.AwaitJudgment(ctx); err != nil {
		p.err = fail(apipb.Error_UNAVAILABLE, "%v", err)
	}
	return p
}

func forWriting(ctx context.Context) *parser {
	p := forReading(ctx)
	p.writes, p.overHTTP = true, ctx.Value(bodyKey{}) != nil
	return p
}

func (p *parser) refuse(format string, args ...any) { p.err = cmp.Or(p.err, invalid(format, args...)) }

func (p *parser) permit(what string, span keys.Span) {
	err := p.grant.Allows(span, p.writes)
	if err != nil && p.confines {
		err = p.grant.MayLock(span)
	}
	if err != nil {
		p.deny(fmt.Sprintf("%s %q: ", what, span.Start), err)
	}
}

// deny takes any error of the grant's.
func (p *parser) deny(about string, err error) {
	if err != nil && p.err == nil {
		p.grant.Refused(cmp.Or(onlyIf(p.writes, "write"), "read"), err)
		p.err = fail(apipb.Error_PERMISSION_DENIED, "%s%v", about, err)
	}
}

// either returns a field, or its twin for bytes.
func (p *parser) either(name, text string, raw []byte) []byte {
	if len(raw) == 0 {
		return []byte(text)
	} else if text != "" {
		p.refuse("both %s and %[1]s_bytes are set", name)
	}
	return raw
}

func (p *parser) key(name, text string, raw []byte) []byte {
	key := p.either(name, text, raw)
	if len(key) == 0 {
		p.refuse("%q is missing or empty", name)
	} else if len(key) > client.MaxKeySize {
		p.refuse("%q has %d bytes, and the limit is %d", name, len(key), client.MaxKeySize)
	}
	p.permit(name, keys.Only(key))
	return key
}

func (p *parser) value(text *string, raw []byte) []byte {
	if (text == nil) == (raw == nil) {
		p.refuse("a put needs exactly one of value and value_bytes")
	} else if text != nil {
		return []byte(*text)
	}
	return raw
}

func (p *parser) amount(amount *int64) int64 {
	if amount == nil {
		p.refuse(`"amount" is missing`)
		return 0
	}
	return *amount
}

// wide returns nil for a field that is not set.
func (p *parser) wide(name string, text *string) *big.Int {
	if text == nil {
		return nil
	}
	n := cell.ParseWide(*text)
	if n == nil {
		p.refuse("the wide %q must be a whole number from -2^127 to 2^127 - 1, and is %.50q", name, *text)
	}
	return n
}

func (p *parser) span(s *apipb.Span) keys.Span {
	span := keys.Span{Start: p.either("start", s.GetStart(), s.GetStartBytes()), End: p.either("end", s.GetEnd(), s.GetEndBytes())}
	open := len(span.Start) == 0 || len(span.End) == 0
	switch {
	case s.GetPrefix() != "" && len(span.Start)+len(span.End) > 0:
		p.refuse("a span has either a prefix, or a start and an end")
	case s.GetPrefix() != "":
		span = keys.Prefix([]byte(s.Prefix))
	case open && p.writes: // or a bound that was left empty by mistake would delete everything
		p.refuse("a span in a transaction needs a prefix, or both a start and an end")
	case !open && bytes.Compare(span.Start, span.End) > 0:
		p.refuse("the span's start %q is after its end %q", span.Start, span.End)
	}
	p.permit("the span from", span)
	return span
}

func (p *parser) requestID(id *string, date int64) client.WriteOption {
	switch err := seampb.CheckDate(date); {
	case err != nil:
		p.refuse("request_date: %v", err)
	case date > 0 && id == nil:
		p.refuse("request_date needs a request_id")
	case id == nil:
	case *id == "": // as from a variable that was never set, and the caller will go on to retry
		p.refuse("request_id is empty")
	case date > 0:
		return client.DatedRequestID(*id, date)
	default:
		return client.RequestID(*id)
	}
	return client.WriteOption{}
}

// demandID refuses a write over HTTP that has no ID. libcurl, Java, wget and proxies repeat a POST whose answer was lost, and only an ID tells that from a second payment.
func (p *parser) demandID(id *string) {
	if id == nil && p.overHTTP {
		p.refuse(`a write over HTTP needs a "request_id", so that it applies once even if a library or a proxy sends it again`)
	}
}

// transactionID is requestID for an ID that is kept at the key of the same spelling.
func (p *parser) transactionID(id *string, date int64) client.WriteOption {
	option := p.requestID(id, date)
	if id == nil {
		return option
	} else if err := p.grant.MayLock(keys.Only([]byte(*id))); err != nil {
		p.deny(fmt.Sprintf("request_id %q: ", *id), err)
	}
	return option
}

func (p *parser) when(at *int64, recent bool) (option client.ReadOption) {
	switch {
	case at != nil && (*at <= 0 || recent):
		p.refuse(`"at" must be a timestamp, and does not go with "recent"`)
	case at != nil:
		return client.At(*at)
	case recent:
		return client.Recent()
	}
	return option
}

var relations = map[apipb.Comparison_Relation]seampb.Condition_Relation{
	apipb.Comparison_EQUAL:     seampb.Condition_EQUAL,
	apipb.Comparison_NOT_EQUAL: seampb.Condition_NOT_EQUAL,
	apipb.Comparison_LESS:      seampb.Condition_LESS,
	apipb.Comparison_GREATER:   seampb.Condition_GREATER,
}

func (p *parser) comparison(c *apipb.Comparison) *seampb.Condition {
	relation, known := relations[c.GetRelation()]
	if !known {
		p.refuse("there is no relation %d", c.Relation)
	}
	out := &seampb.Condition{Relation: relation}
	switch operand := c.GetOperand().(type) {
	case *apipb.Comparison_Value:
		out.Target, out.Value = seampb.Condition_VALUE, []byte(operand.Value)
	case *apipb.Comparison_ValueBytes:
		out.Target, out.Value = seampb.Condition_VALUE, operand.ValueBytes
	case *apipb.Comparison_Version:
		out.Target, out.Number = seampb.Condition_VERSION, operand.Version
	case *apipb.Comparison_Created:
		out.Target, out.Number = seampb.Condition_CREATED, operand.Created
	case *apipb.Comparison_Modified:
		out.Target, out.Number = seampb.Condition_MODIFIED, operand.Modified
	case *apipb.Comparison_Exists:
		if c.Relation != apipb.Comparison_EQUAL {
			p.refuse(`"exists" takes no relation`)
		}
		if out.Target = seampb.Condition_VERSION; operand.Exists {
			out.Relation = seampb.Condition_GREATER
		}
	default:
		p.refuse("a condition needs one of value, version, created, modified and exists")
	}
	return out
}

func (p *parser) conditions(list []*apipb.Comparison) []*seampb.Condition {
	conditions := make([]*seampb.Condition, len(list))
	for i, c := range list {
		conditions[i] = p.comparison(c)
	}
	return conditions
}

func floorOf(least *int64) (option client.WriteOption) {
	if least != nil {
		option = client.Floor(*least)
	}
	return option
}

func ceilingOf(most *int64) (option client.WriteOption) {
	if most != nil {
		option = client.Ceiling(*most)
	}
	return option
}

func timesOf(period *apipb.Period) (conditions []*seampb.Condition) {
	if period.Before != nil {
		conditions = append(conditions, client.Before(*period.Before))
	}
	if period.NotBefore != nil {
		conditions = append(conditions, client.NotBefore(*period.NotBefore))
	}
	return conditions
}

// onlyIf returns a value, or the zero one. A zero option says nothing.
func onlyIf[T any](wanted bool, value T) (none T) {
	if wanted {
		return value
	}
	return none
}
