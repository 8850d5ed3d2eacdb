package seampb

// Why a request ID is refused. A write and a transaction say the same.
const (
	WhyForgotten = "the request ID may have been used, and its record lost or forgotten: its span is doubtful after a salvage, or it is too old"
	WhyNamesFull = "the range has no room for another request ID until it splits, or some expire; see request.max-bytes"
)
