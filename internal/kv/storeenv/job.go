package storeenv

// Urgency says who is waiting for a job.
type Urgency int

const (
	// Idle jobs keep nobody waiting.
	Idle Urgency = iota
	// Checking jobs are digests, which keep their data pinned while they wait.
	Checking
	// Vouching jobs are the digests that a range's other changes wait for.
	Vouching
	// Reclaiming jobs give back the room of deleted data.
	Reclaiming
	// Urgent jobs hold up a split or a merge.
	Urgent
)

// StepKeys bounds one step of a job that goes through a range.
const StepKeys = 2048

// Job is blocking work, done off the worker one bounded step at a time.
type Job interface {
	Step() (done bool, err error)
	// Close is called once, also if the job is abandoned.
	Close()
}
