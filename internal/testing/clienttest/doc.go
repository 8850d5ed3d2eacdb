// Package clienttest holds the tests of the Go client against clusters of real nodes.
package clienttest
