// Seam is a replicated key-value store. This one program is its server, its
// command-line client and its operator's tool.
package main

import (
	"os"

	"github.com/seamkv/seam/internal/cli"
)

func main() { os.Exit(cli.Main(os.Args[1:], os.Stdout, os.Stderr)) }
