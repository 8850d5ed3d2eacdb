package cli

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/seamkv/seam/api/seampb"
)

// parseNumber reads decimal only, so that a leading zero does not mean octal.
func parseNumber(text string) (int64, error) {
	switch n, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64); {
	case err == nil:
		return n, nil
	case errors.Is(err, strconv.ErrRange):
		return 0, invalid(fmt.Errorf("%q is not a whole number that fits in 64 bits", text))
	}
	return 0, invalid(fmt.Errorf("%q is not a whole number: write only digits and a plain - or +, with no separator, fraction or unit", text))
}

// decimalFlag is a flag that takes a whole number. By itself it would read 010 as 8.
type decimalFlag struct{ pflag.Value }

func (f decimalFlag) Set(text string) error {
	text = strings.TrimPrefix(strings.TrimSpace(text), "+")
	digits := strings.TrimPrefix(text, "-")
	n, err := strconv.ParseUint(digits, 10, 64)
	if errors.Is(err, strconv.ErrSyntax) {
		return errors.New("write a whole number, with no separator, fraction or unit")
	} else if err != nil || f.Value.Set(text[:len(text)-len(digits)]+strconv.FormatUint(n, 10)) != nil {
		return errors.New("it is out of range")
	}
	return nil
}

// onceFlag is a flag that holds one value. By itself it would drop all but its last value.
type onceFlag struct {
	pflag.Value
	given *string
}

var errTwice = errors.New("only one could count")

func (f *onceFlag) Set(text string) error {
	if f.given != nil && *f.given != text {
		return fmt.Errorf("it is also given as %q, and %w", *f.given, errTwice)
	}
	f.given = &text
	return f.Value.Set(text)
}

// takesLast reports whether a later value replaces an earlier one. Units and scripts that start a node or a benchmark
// put their caller's flags after their own, as any wrapper may do with a timeout.
func takesLast(cmd *cobra.Command, f *pflag.Flag) bool {
	path := cmd.CommandPath()
	return path == "seam start" || strings.HasPrefix(path, "seam bench") || f.Name == "timeout"
}

// tightenFlags has the flags of a command, and of all beneath it, read their numbers as decimal, and refuse a second value.
func tightenFlags(cmd *cobra.Command) {
	tighten := func(f *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(f.Value.Type(), "u"), "int") {
			f.Value = decimalFlag{f.Value}
		}
		if _, list := f.Value.(pflag.SliceValue); !list && !takesLast(cmd, f) {
			f.Value = &onceFlag{Value: f.Value}
		}
	}
	cmd.Flags().VisitAll(tighten)
	cmd.PersistentFlags().VisitAll(tighten)
	for _, sub := range cmd.Commands() {
		tightenFlags(sub)
	}
}

// cleanAddrs takes a list of nodes as people write one: with spaces after its commas, or as URLs, as etcd's tools do.
func cleanAddrs(what string, addrs []string) error {
	for i, given := range addrs {
		addrs[i] = strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(strings.TrimSpace(given), "http://"), "https://"), "/")
		if _, port, err := net.SplitHostPort(addrs[i]); err != nil || port == "" || strings.ContainsFunc(addrs[i], unicode.IsSpace) {
			return fmt.Errorf("%s %q is not HOST:PORT", what, given)
		}
	}
	return nil
}

// explainFlagError names the cause where a value was taken for a flag, or given to one that has none.
func explainFlagError(_ *cobra.Command, err error) error {
	if bad, ok := errors.AsType[*pflag.InvalidValueError](err); ok && bad.GetFlag().NoOptDefVal != "" && !errors.Is(err, errTwice) {
		return fmt.Errorf(`--%s is a switch, and takes no "=%s"`, bad.GetFlag().Name, bad.GetValue())
	} else if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedShortnames() != "" {
		return fmt.Errorf(`%w; flags begin with two dashes, and a key or value that begins with one must follow "--"`, err)
	}
	return err
}

// A moment is the value of --at. The zero moment is the present.
type moment struct {
	text      string
	timestamp int64
	offset    time.Duration // from the cluster's clock, if there is no timestamp
}

func (m *moment) String() string { return m.text }
func (m *moment) Type() string   { return "WHEN" }

func (m *moment) Set(text string) (err error) {
	*m = moment{text: strings.TrimSpace(text)}
	switch d, notAgo := time.ParseDuration(m.text); {
	case notAgo != nil || m.text == "0":
		if m.timestamp, err = parseTimestamp(m.text); errors.Is(err, errNoTime) {
			return errors.New("give a timestamp, a time ago such as -2s, -10m or -48h, or a time such as 2030-01-02T15:04:05Z")
		} else if 0 < m.timestamp && m.timestamp < 1e6 { // it is a date in no other unit either
			return nil
		}
	case m.text[0] != '-':
		return fmt.Errorf("a time ago has a minus sign, as in -%s", strings.TrimPrefix(m.text, "+"))
	default:
		m.offset = d
	}
	return err
}

// resolve returns the timestamp, or 0 for the present.
func (m *moment) resolve(now int64) int64 {
	if m.text == "" || m.timestamp != 0 {
		return m.timestamp
	}
	return max(1, now+int64(m.offset))
}

var errNoTime = errors.New("give a timestamp, or a time such as 2030-01-02T15:04:05Z")

// parseTimestamp reads Unix nanoseconds, or a time with its zone, as date(1) and databases print them.
func parseTimestamp(text string) (int64, error) {
	text = strings.ToUpper(strings.Trim(strings.TrimSpace(text), `"`)) // jq prints the quotes unless it is given -r
	if ts, err := strconv.ParseInt(text, 10, 64); err == nil && ts > 0 {
		return ts, seampb.CheckDate(ts)
	}
	if strings.Index(text, "T") == len(time.DateOnly) {
		text = strings.Replace(text, "T", " ", 1)
	}
	for _, zone := range []string{"Z07:00", "Z0700", "Z07", " Z07:00", " Z0700", " UTC"} {
		if t, err := time.Parse(time.DateTime+zone, text); err == nil && t.Year() >= 1974 && t.Year() < 2262 {
			return t.UnixNano(), nil
		}
	}
	if _, err := time.Parse(time.DateTime, text); err == nil {
		return 0, errors.New("the time has no zone: add Z for UTC, or an offset such as +01:00")
	}
	return 0, errNoTime
}
