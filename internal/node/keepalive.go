package node

import (
	"net/http"
	"slices"
	"strings"
)

// repeatNoPost has the User-Agents of the libraries that are known not to send a POST again by themselves.
var repeatNoPost = []string{"Go-http-client", "Prometheus", "python-requests", "python-urllib3", "node"}

// keepAliveIfSafe gives any other caller a connection for each request. libcurl, for one, repeats a POST unasked if
// a connection that it has used before breaks, and so pays twice. It sends no User-Agent by default.
func keepAliveIfSafe(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if library, _, _ := strings.Cut(r.UserAgent(), "/"); !slices.Contains(repeatNoPost, library) {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}
