//go:build !linux

package gcpace

type region struct{}

func hugeRegion(uint64) region      { return region{} }
func (region) prefault(_, _ uint64) {}
