// Package examples holds programs in other languages that use the public API, and their tests.
package examples
