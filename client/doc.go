// Package client is Seam's Go client.
//
// A Client sends each request straight to a replica of its key's range, shares
// one connection to each node among all goroutines, and retries through
// elections, splits, merges and lost connections until the request's context
// ends. A write applies at most once however often it is retried. A [Txn] changes
// several keys at once, wherever they are.
//
// Keys are not empty and at most [MaxKeySize] long. A span is the keys from a
// start up to but not including an end; an empty start or end leaves that side
// open. Timestamps are close to Unix nanoseconds, and those of one key's
// versions strictly increase.
//
// # Errors
//
// Test errors with [errors.Is]. A write that fails with [ErrUnknownOutcome] may
// have been applied, or may yet be. One that fails in any other way changed
// nothing, with two exceptions: the legs after [Txn.Else] run when a condition
// fails, and [ErrReadsLost] follows a transaction that was decided. To be able
// to retry in any case, even from another process, name the write with [RequestID].
package client

//go:generate go run ../scripts/genclient
