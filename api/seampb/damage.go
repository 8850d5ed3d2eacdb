package seampb

// A read is refused in these words if the replica's data is to blame. Other nodes go by them.
const (
	WhyUnreadable = "the store cannot read the data"
	WhyPaused     = "this replica's data is damaged"
)
