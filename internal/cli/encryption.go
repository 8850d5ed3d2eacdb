package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/seamkv/seam/api/seampb"
	"github.com/seamkv/seam/internal/storage/place"
)

const encryptToFlag, identityFlag, inClearFlag = "encrypt-to", "identity", "identity-in-clear"

// addEncryptTo gives a command that writes to a place its flag. Encryption is off by default, since a lost key loses
// the files. Turn it on for any place that others can read (journal/decisions/encryption.md).
func addEncryptTo(cmd *cobra.Command) {
	cmd.Flags().StringArray(encryptToFlag, nil, "encrypt the files to an age `RECIPIENT`, or to those in a file; repeat it for several")
}

func addIdentity(cmd *cobra.Command) {
	cmd.Flags().StringArray(identityFlag, nil, "a `FILE` with the age identities that open an encrypted place; repeat it for several")
}

// addIdentityForNodes is addIdentity for a command that sends the identities to the nodes. --identity-in-clear is off by default, since whoever
// listens could then read every backup. Give it for a cluster without TLS on a private network (journal/bugs/identity-sent-in-clear.md).
func addIdentityForNodes(cmd *cobra.Command) {
	addIdentity(cmd)
	cmd.Flags().Bool(inClearFlag, false, "with --insecure, send the identities even to nodes on other machines")
}

// encryptionOf returns nil if the command names no recipient.
func encryptionOf(cmd *cobra.Command) (*seampb.Encryption, error) {
	e, err := place.ReadRecipients(valuesOf(cmd, encryptToFlag))
	if err != nil {
		return nil, invalid(fmt.Errorf("--%s: %w", encryptToFlag, err))
	}
	return e, nil
}

func identitiesOf(cmd *cobra.Command) ([]string, error) {
	identities, err := place.ReadIdentities(valuesOf(cmd, identityFlag))
	if err != nil {
		return nil, invalid(fmt.Errorf("--%s: %w", identityFlag, err))
	}
	return identities, nil
}

// valuesOf keeps a lone empty value, which GetStringArray drops. An unset variable must not turn encryption off.
func valuesOf(cmd *cobra.Command, name string) []string {
	if flag := cmd.Flag(name); flag != nil {
		return flag.Value.(interface{ GetSlice() []string }).GetSlice()
	}
	return nil
}
