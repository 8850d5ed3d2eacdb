package cell

import (
	"math/big"
	"strings"

	"github.com/seamkv/seam/api/seampb"
)

// WideDigits is the most that a number of 128 bits takes as text.
const WideDigits = 40

var mostWide, leastWide = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 127), big.NewInt(1)), new(big.Int).Lsh(big.NewInt(-1), 127)

func fitsWide(n *big.Int) bool { return n.Cmp(leastWide) >= 0 && n.Cmp(mostWide) <= 0 }

// ParseWide reads what a Counter would, up to 128 bits. It returns nil for any other text.
func ParseWide(text string) *big.Int {
	if len(strings.TrimLeft(text, "+-0")) > WideDigits { // which would take long
		return nil
	} else if n, ok := new(big.Int).SetString(text, 10); ok && fitsWide(n) {
		return n
	}
	return nil
}

// Wide is Counter for 128 bits. It is nil if the value is no such number.
func (c *Cell) Wide() *big.Int {
	if !c.Live() {
		return new(big.Int)
	}
	return ParseWide(string(c.Value))
}

// AddWide is [Counter.Add] for what Wide has returned.
func AddWide(counter, delta, floor, ceiling *big.Int) seampb.Decline_Reason {
	if counter == nil {
		return seampb.Decline_NOT_A_COUNTER
	}
	switch total := new(big.Int).Add(counter, delta); {
	case floor != nil && total.Cmp(floor) < 0:
		return seampb.Decline_BELOW_FLOOR
	case ceiling != nil && total.Cmp(ceiling) > 0:
		return seampb.Decline_ABOVE_CEILING
	case !fitsWide(total):
		return seampb.Decline_OVERFLOW
	default:
		counter.Set(total)
	}
	return seampb.Decline_UNSPECIFIED
}
