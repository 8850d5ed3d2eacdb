package cli

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/net/certs"
	"github.com/seamkv/seam/internal/txn/plan"
)

func newCerts() *cobra.Command {
	var dir string
	var replace bool
	ttl := lifetime(certs.DefaultTTL)
	cmd := &cobra.Command{
		Use:   "certs HOST...",
		Short: "Make a certificate authority, and node, admin and client certificates",
		Long: `Make a certificate authority, and a certificate for each role. HOST is each name
or IP address at which clients reach nodes. If the folder has an authority it is
kept, so running this again renews the certificates and adds the hosts. Those that
it replaces stay valid. They are kept as ROLE.oldN.crt, so that you can revoke them.`,
		Example: "  seam certs --dir certs a.example.com b.example.com 10.0.0.3",
		Args:    usageArgs,

		SuggestionsMinimumDistance: 2,
		RunE: func(cmd *cobra.Command, args []string) error {
			hosts, err := parseHosts(cmd, args)
			if err != nil {
				return invalid(err)
			}
			if !replace {
				hosts = append(certs.Hosts(dir), hosts...)
			}
			if err := certs.GenerateFor(time.Duration(ttl), dir, hosts); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote certificates to %s, for %s. Everyone needs ca.crt, and:\n", dir, strings.Join(append(certs.Hosts(dir), "localhost"), ", "))
			t := newTable(cmd.OutOrStdout())
			t.row("  node.crt, node.key", "go on each node")
			t.row("  admin.crt, admin.key", "let an operator change ranges and nodes")
			t.row("  client.crt, client.key", "let a program read and write data")
			t.row("  ca.key", "makes more of them: keep it somewhere safe")
			return t.Flush()
		},
	}
	cmd.PersistentFlags().StringVar(&dir, "dir", "certs", "the `DIR` of the authority")
	cobra.CheckErr(cmd.MarkPersistentFlagDirname("dir"))
	// --replace-hosts is off by default, since a host that is left out by mistake shuts out its clients. Give it once a host is retired.
	cmd.Flags().BoolVar(&replace, "replace-hosts", false, "drop the hosts of the earlier certificate that are not named again")
	cmd.Flags().Var(&ttl, "ttl", ttlUsage)
	cmd.AddCommand(newIssue(&dir), newCertsList(&dir), newRevoke(&dir))
	return cmd
}

const ttlUsage = "how long a certificate lasts, such as 12h or 90d"

// A lifetime is a flag's duration, which may be in days.
type lifetime time.Duration

const day = 24 * time.Hour

func (l *lifetime) Type() string { return "duration" }

func (l *lifetime) String() string { return fmt.Sprintf("%gd", float64(*l)/float64(day)) }

func (l *lifetime) Set(text string) error {
	d, err := time.ParseDuration(text)
	if days, notDays := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 16); notDays == nil && strings.HasSuffix(text, "d") {
		d, err = time.Duration(days)*day, nil
	}
	if err != nil || d < time.Minute || d > 20*365*day {
		return errors.New("give a time from 1m to 7300d, such as 12h or 90d")
	}
	*l = lifetime(d)
	return nil
}

// guessedCommands are words that people try after "seam certs", and that must not replace the folder's keys.
var guessedCommands = strings.Fields("add check create delete gen generate get help info init inspect ls new remove renew rm rotate show status unrevoke verify view")

// looksLikeCommand is true of such a word, and of "revoke-client" and its like. A host has a dot or a port, or another name.
func looksLikeCommand(word string) bool {
	word = strings.ToLower(word)
	verb, _, _ := strings.Cut(strings.ReplaceAll(word, "_", "-"), "-")
	return !strings.ContainsAny(word, ".:") && (slices.Contains(guessedCommands, word) ||
		strings.Contains(word, "revoke") || strings.HasPrefix(word, "issue") && !strings.HasPrefix(word, "issuer") ||
		slices.Contains(guessedCommands, verb) && strings.Contains(word, "cert"))
}

// parseHosts also takes hosts with commas between them, as --join does.
func parseHosts(cmd *cobra.Command, args []string) (hosts []string, _ error) {
	const ifHost = "If it is a host, give it with its port"
	if like := cmd.SuggestionsFor(args[0]); len(like) > 0 && len(args[0]) > 2 {
		return nil, fmt.Errorf("unknown command %q: did you mean %q? %s", args[0], like[0], ifHost)
	} else if looksLikeCommand(args[0]) {
		return nil, fmt.Errorf(`unknown command %q: there are "issue", "list" and "revoke". %s`, args[0], ifHost)
	}
	for _, text := range strings.FieldsFunc(strings.Join(args, ","), func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		host, err := certs.ParseHost(text)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, errors.New("missing HOST")
	}
	return hosts, nil
}

func newIssue(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue NAME",
		Short: "Make a certificate for one program or person",
		Long: `Make a certificate for one program or person, in a folder of its own that they pass
to --certs. NAME appears in the nodes' logs. The authority keeps a copy of the
certificate, which "seam certs list" shows, so that you can revoke it.`,
		Example: "  seam certs issue statements --role reader --prefix journal/\n  seam certs issue payments --prefix acct/ --append-only journal/\n  seam certs issue alice --role admin",
		Args:    usageArgs,
	}
	role := cmd.Flags().String("role", "client", "the `ROLE`: reader, client or admin")
	suggest(cmd, "role", "reader", "client", "admin")
	cmd.Flags().StringArray("prefix", nil, "allow only keys and transactions' request IDs that begin with this `TEXT`, in which \\xNN is a byte; may be repeated")
	cmd.Flags().StringArray("append-only", nil, "allow keys that begin with this `TEXT` to be read and created, but never changed or deleted; may be repeated")
	ttl := lifetime(certs.DefaultTTL)
	cmd.Flags().Var(&ttl, "ttl", ttlUsage)
	out := cmd.Flags().String("out", "", "the `DIR` to write to (default: NAME, inside --dir)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		g := certs.Grant{Role: certs.Role(*role), Name: args[0]}
		if strings.TrimSpace(g.Name) == "" || strings.ContainsFunc(g.Name, unicode.IsControl) {
			return invalid(fmt.Errorf("%q is not a name", g.Name))
		}
		for flag, list := range map[string]*[][]byte{"prefix": &g.Prefixes, "append-only": &g.AppendOnly} {
			for _, text := range valuesOf(cmd, flag) {
				prefix, err := keys.Unescape(text)
				if err != nil || len(prefix) == 0 {
					return invalid(fmt.Errorf("%q is not a prefix", text))
				} else if len(prefix) > plan.MaxPrefix && g.Role != certs.Reader {
					return invalid(fmt.Errorf("a prefix has %d bytes, and a writer's limit is %d", len(prefix), plan.MaxPrefix))
				}
				*list = append(*list, prefix)
			}
		}
		if g.Role != certs.Reader && g.Role != certs.Client && g.Role != certs.Admin {
			return invalid(errors.New("--role must be reader, client or admin"))
		} else if g.Role == certs.Admin && !g.SeesAll() {
			return invalid(errors.New("an admin cannot be limited to some keys"))
		} else if g.Role == certs.Reader && len(g.AppendOnly) > 0 {
			return invalid(errors.New("a reader cannot append: give it --prefix"))
		}
		if ext := filepath.Ext(g.Name); *out == "" && (g.Name[0] == '.' || ext == ".crt" || ext == ".key") {
			return invalid(fmt.Errorf("a folder named %q would be in the way of the authority's own files: give --out", g.Name))
		} else if *out == "" {
			*out = filepath.Join(*dir, g.Name)
		}
		if err := certs.IssueFor(time.Duration(ttl), *dir, *out, g); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), "Wrote a %s certificate for %s. Use it with --certs %s.\n", g.Role, g.Name, *out)
		return err
	}
	return cmd
}

func newRevoke(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke FILE",
		Short: "Stop trusting a certificate",
		Long: `Add the certificates in FILE to revoked.crt, in the folder of their authority. Copy that
to every node's --certs folder: within a few seconds each closes their connections, and
takes no more. The nodes remember a revocation for good.`,
		Example: "  seam certs revoke certs/statements/client.crt",
		Args:    usageArgs,
		RunE: func(cmd *cobra.Command, args []string) error {
			names, err := certs.Revoke(*dir, args[0])
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "Revoked %s. Now copy %s to every node.\n", strings.Join(names, ", "), filepath.Join(*dir, "revoked.crt"))
			}
			return err
		},
	}
}
