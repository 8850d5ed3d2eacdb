// Package apipb is Seam's public API, for gRPC and for HTTP with JSON. docs/api.md is its guide.
package apipb

import _ "embed"

// OpenAPI describes the API over HTTP.
//
//go:embed api.swagger.json
var OpenAPI []byte
