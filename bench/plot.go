package main

import (
	"cmp"
	"image/color"
	"maps"
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// limitMillis is the main job's limit on the writes' p99.
const limitMillis = 10

// The colors can be told apart with any color vision.
var styles = []struct {
	system, label string
	color         color.RGBA
	shape         draw.GlyphDrawer
}{
	{"seam", "Seam", color.RGBA{0, 114, 178, 255}, draw.CircleGlyph{}},
	{"seam-etcd", "Seam, etcd API", color.RGBA{0, 158, 115, 255}, draw.BoxGlyph{}},
	{"seam-tls", "Seam, TLS", color.RGBA{230, 159, 0, 255}, draw.CrossGlyph{}},
	{"seam-calm", "Seam, no archival", color.RGBA{86, 180, 233, 255}, draw.PlusGlyph{}},
	{"baseline", "Seam, baseline", color.RGBA{204, 121, 167, 255}, draw.RingGlyph{}},
	{"etcd", "etcd", color.RGBA{213, 94, 0, 255}, draw.PyramidGlyph{}},
}

// writePlot draws the writes' p99 against the load served. Every run that is
// not void is a point, and a line joins the median runs of the open-loop rates.
func writePlot(path string, results []*result) error {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = "Ledger traffic", "thousands of requests served a second", "write p99 (ms)"
	p.Y.Scale, p.Y.Tick.Marker = plot.LogScale{}, plot.TickerFunc(decades)
	p.X.Min, p.Y.Min, p.Y.Max = 0, 1, 10*limitMillis
	limit := plotter.NewFunction(func(float64) float64 { return limitMillis })
	limit.Dashes = []vg.Length{4, 4}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{225}, color.Gray{225}
	p.Add(grid, limit)

	for _, style := range styles {
		all, medians := points(results, style.system)
		if len(all) == 0 {
			continue
		}
		marks := &plotter.Scatter{XYs: all, GlyphStyle: draw.GlyphStyle{Color: style.color, Radius: 3, Shape: style.shape}}
		line := &plotter.Line{XYs: medians, LineStyle: draw.LineStyle{Color: style.color, Width: 1.5}}
		p.Add(line, marks)
		p.Legend.Add(style.label, line, marks)
	}
	p.Legend.Add("limit", limit)
	p.Legend.Top, p.Legend.Left, p.Legend.Padding, p.Legend.XOffs = true, true, 3, 8
	p.X.Max = max(1, p.X.Max*1.05)
	p.Y.Min, p.Y.Max = p.Y.Min/1.2, p.Y.Max*6 // with room for the legend
	return p.Save(20*vg.Centimeter, 12*vg.Centimeter, path)
}

func points(results []*result, system string) (all, medians plotter.XYs) {
	byRate := map[int]plotter.XYs{}
	for _, r := range results {
		if r.system == system && r.void == nil && r.report.Write.P99 > 0 {
			point := plotter.XY{X: r.report.OpsPerSecond / 1000, Y: r.report.Write.P99}
			all, byRate[r.rate] = append(all, point), append(byRate[r.rate], point)
		}
	}
	delete(byRate, 0)
	for _, rate := range slices.Sorted(maps.Keys(byRate)) {
		runs := byRate[rate]
		slices.SortFunc(runs, func(a, b plotter.XY) int { return cmp.Compare(a.Y, b.Y) })
		medians = append(medians, runs[len(runs)/2])
	}
	return all, medians
}

func decades(low, high float64) (ticks []plot.Tick) {
	for e := int(math.Floor(math.Log10(low))); math.Pow10(e) <= high; e++ {
		for _, m := range []float64{1, 2, 5} {
			v := m * math.Pow10(e)
			ticks = append(ticks, plot.Tick{Value: v, Label: strconv.FormatFloat(v, 'f', -1, 32) + " "})
		}
	}
	return ticks
}
