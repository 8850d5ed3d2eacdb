package client

import (
	"crypto/tls"

	"github.com/seamkv/seam/internal/net/certs"
)

// LoadTLS makes a [Config]'s TLS from a folder that "seam certs" or "seam certs issue" has written.
func LoadTLS(dir string) (*tls.Config, error) { return certs.ClientTLS(dir) }
