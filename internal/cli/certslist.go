package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/internal/base/keys"
	"github.com/seamkv/seam/internal/net/certs"
)

type listedCert struct {
	Name       string   `json:"name"`
	Role       string   `json:"role"`
	Prefixes   []string `json:"prefixes"`
	AppendOnly []string `json:"append_only"`
	Expires    string   `json:"expires"`
	State      string   `json:"state"`
	File       string   `json:"file"`
	Cause      string   `json:"cause,omitempty"`
}

func newCertsList(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "Show the certificates in a folder, with the first to expire first",
		Long: `Show the certificates in the folder and in those directly inside it, with the first to
expire first. An authority's folder also has those that it has issued to other places.
Each is valid, expired, revoked, refused if its rights make no sense, or untrusted if
ca.crt does not vouch for it.`,
		Args: usageArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		all, unread := certs.List(*dir)
		if len(all) == 0 {
			return unread
		}
		rows := make([]listedCert, len(all))
		for i, c := range all {
			rows[i] = listedCert{keys.Escape([]byte(c.Name)), cmp.Or(string(c.Role), "none"), []string{}, []string{}, c.Expiry.UTC().Format(time.RFC3339), c.State, c.File, ""}
			if c.Senseless != nil {
				rows[i].Cause = c.Senseless.Error()
			}
			if c.Authority {
				rows[i].Role = "authority"
			}
			for _, prefix := range c.Prefixes {
				rows[i].Prefixes = append(rows[i].Prefixes, keys.Escape(prefix))
			}
			for _, prefix := range c.AppendOnly {
				rows[i].AppendOnly = append(rows[i].AppendOnly, keys.Escape(prefix))
			}
		}
		if *asJSON {
			return cmp.Or(printJSON(cmd.OutOrStdout(), rows), unread)
		}
		t := newTable(cmd.OutOrStdout(), "NAME", "ROLE", "PREFIXES", "APPEND-ONLY", "EXPIRES", "STATE", "FILE")
		for _, r := range rows {
			t.row(r.Name, r.Role, cmp.Or(strings.Join(r.Prefixes, " "), "-"), cmp.Or(strings.Join(r.AppendOnly, " "), "-"), r.Expires, r.State, r.File)
		}
		err := t.Flush()
		for _, r := range rows {
			if r.Cause != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", r.File, r.Cause)
			}
		}
		return cmp.Or(err, unread)
	}
	return cmd
}
