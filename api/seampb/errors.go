package seampb

// An ErrorClass is what an error says of one attempt at a request. What follows
// for a request that has had several is decided by the client's package retry.
type ErrorClass int

const (
	// Doubtful says that the request may have applied, or may yet. A code that this build does not know says no more.
	Doubtful ErrorClass = iota
	// Transient says that the attempt changed nothing, and that the same may succeed later.
	Transient
	// Misdirected says that it changed nothing, and must go to another replica or in another form.
	Misdirected
	// Barred says that it changed nothing, and cannot succeed as things stand.
	Barred
	// Rejected says that the request is wrong in itself, or for its key's value.
	Rejected
)

var errorClasses = map[Error_Code]ErrorClass{
	Error_UNKNOWN_OUTCOME:  Doubtful,
	Error_FORGOTTEN:        Doubtful,
	Error_UNAVAILABLE:      Transient,
	Error_OVERLOADED:       Transient,
	Error_REDIRECT:         Misdirected,
	Error_BAD_BIRTH:        Misdirected,
	Error_SPILL:            Misdirected,
	Error_CLOSED:           Barred,
	Error_REFUSED:          Barred,
	Error_INVALID_ARGUMENT: Rejected,
	Error_TOO_OLD:          Rejected,
	Error_FUTURE:           Rejected,
}

// Class says what the error means.
func (e *Error) Class() ErrorClass { return errorClasses[e.GetCode()] }

// Final reports whether it is no use to try again soon.
func (e *Error) Final() bool { return e.Class() == Barred || e.Class() == Rejected }
