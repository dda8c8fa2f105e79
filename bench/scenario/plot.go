package main

import (
	"bytes"
	"fmt"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

type series struct {
	name   string
	points plotter.XYs
}

func (s *series) addPoint(x, y float64) { s.points = append(s.points, plotter.XY{X: x, Y: y}) }

func buildPanel(label string, seconds int, lines ...series) (*plot.Plot, error) {
	panel := plot.New()
	panel.Y.Label.Text, panel.Legend.Top = label, true
	// Labels follow their lines, because a viewer's substitute font may be wider.
	panel.Legend.Left, panel.Legend.XOffs, panel.Legend.Padding = true, 3*vg.Inch, vg.Points(3)
	panel.Add(plotter.NewGrid())
	for index, drawn := range lines {
		line, err := plotter.NewLine(drawn.points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width, line.StepStyle = plotutil.DarkColors[index], vg.Points(1.5), plotter.PostStep
		panel.Add(line)
		panel.Legend.Add(drawn.name, line)
	}
	panel.X.Min, panel.X.Max = 0, float64(seconds)
	return panel, nil
}

// drawPlot writes each second's latency above the victim's votes and leaderships.
func (r *run) drawPlot(measured *load) error {
	timeline := measured.report.Timeline
	writeP999, writeP99, readP99 := series{name: "write p99.9"}, series{name: "write p99"}, series{name: "read p99"}
	for second := range len(timeline) + 1 {
		summary := timeline[min(second, len(timeline)-1)]
		writeP999.addPoint(float64(second), summary.Write.P999Ms)
		writeP99.addPoint(float64(second), summary.Write.P99Ms)
		readP99.addPoint(float64(second), summary.Read.P99Ms)
	}
	votes, leaders := series{name: "votes, all shards"}, series{name: "shards led"}
	for second := 0.0; second <= float64(len(timeline)); second += pollInterval.Seconds() {
		state := r.observer.findState(r.getTime(second))
		votes.addPoint(second, float64(state.sumVotes(victim)))
		leaders.addPoint(second, float64(state.countLeaders(victim)))
	}
	latency, err := buildPanel("latency (ms)", len(timeline), writeP999, writeP99, readP99)
	if err != nil {
		return err
	}
	latency.Title.Text = fmt.Sprintf("%s, at %.0f operations/s", r.selected.description, measured.report.OpsPerSecond)
	latency.Y.Scale, latency.Y.Tick.Marker, latency.Y.Min, latency.Y.Max = plot.LogScale{}, plot.LogTicks{Prec: -1}, min(max(latency.Y.Min, 0.1), 1), max(latency.Y.Max, 2000)
	weights, err := buildPanel("node "+victim, len(timeline), votes, leaders)
	if err != nil {
		return err
	}
	weights.X.Label.Text, weights.Y.Min, weights.Y.Max = "time (s)", 0, 1.4*weights.Y.Max

	canvas := vgsvg.New(9*vg.Inch, 5.5*vg.Inch)
	panels := [][]*plot.Plot{{latency}, {weights}}
	area := draw.New(canvas)
	area.SetColor(latency.BackgroundColor)
	area.Fill(area.Path())
	margin := 3 * vg.Millimeter
	for row, tiles := range plot.Align(panels, draw.Tiles{Rows: 2, Cols: 1, PadY: margin, PadTop: margin, PadLeft: margin, PadRight: margin}, area) {
		panels[row][0].Draw(tiles[0])
	}
	var encoded bytes.Buffer
	if _, err := canvas.WriteTo(&encoded); err != nil {
		return err
	}
	return os.WriteFile(r.plotPath, encoded.Bytes(), 0o644)
}
