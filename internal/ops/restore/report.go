package restore

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"

	"github.com/seamkv/seam/api/seampb"
)

// ErrNoReport is Report's error if the cluster keeps none.
var ErrNoReport = errors.New("the cluster keeps no report: it was not restored from a salvage, or the report was too large, and is only in the files")

// packReport returns nil if the first range has no room for a report.
func packReport(report []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(report) // a buffer cannot fail
	if _ = w.Close(); packed.Len() > seampb.MaxReportSize {
		return nil
	}
	return packed.Bytes()
}

// Report returns that of the salvage from which the cluster was restored.
func (send Send) Report(ctx context.Context) ([]byte, error) {
	first, err := send.ask(ctx, &seampb.RangeOp{Kind: seampb.RangeOp_RESTORE})
	if err != nil {
		return nil, err
	} else if len(first.Report) == 0 {
		return nil, ErrNoReport
	}
	return UnpackReport(first.Report)
}

// UnpackReport reads a report as the first range keeps it.
func UnpackReport(packed []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}
