// Command plot draws the parts of the seconds lost, from the output of stet bench -o json.
//
//	cat typical.json hot.json | go run ./scripts/plot > docs/seconds-lost.svg
package main

import (
	"encoding/json"
	"fmt"
	"html"
	"log"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/cli/bench"
)

const left, top, width, rowHeight = 140, 38, 480, 21

var parts = [...]struct{ name, colour string }{
	{"age of the cut", "#4e79a7"}, {"death to first answer", "#f28e2b"}, {"then to 90% of its rate", "#76b7b2"},
}

// A row has the median of each part.
type row struct {
	label   string
	seconds [len(parts)]float64
}

func main() {
	var rows []row
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var figures []bench.Figure
		if err := input.Decode(&figures); err != nil {
			log.Fatalf("read the figures: %v", err)
		}
		for _, f := range figures {
			rows = add(rows, f)
		}
	}
	if len(rows) == 0 {
		log.Fatal("the input has no death: give it the output of stet bench -o json")
	}
	draw(rows)
}

func add(rows []row, f bench.Figure) []row {
	label := fmt.Sprint(f.Group, ", ", f.Pace)
	for n, part := range parts {
		if strings.TrimSpace(f.Name) != part.name+" (s)" {
			continue
		}
		i := slices.IndexFunc(rows, func(r row) bool { return r.label == label })
		if i < 0 {
			i, rows = len(rows), append(rows, row{label: label})
		}
		rows[i].seconds[n] = f.P50
	}
	return rows
}

func draw(rows []row) {
	longest := 1.0
	for _, r := range rows {
		longest = max(longest, r.seconds[0]+r.seconds[1]+r.seconds[2])
	}
	const ticks = 5
	step, bottom := math.Ceil(longest/ticks), top+rowHeight*len(rows)
	fmt.Printf(`<svg xmlns="http://www.w3.org/2000/svg" width="640" height="%d" font-family="sans-serif" font-size="12">`+"\n", bottom+30)
	fmt.Println(`<rect width="100%" height="100%" fill="#fff"/>`)
	for n, part := range parts {
		x := left + n*width/len(parts)
		fmt.Printf(`<rect x="%d" y="10" width="12" height="12" fill="%s"/><text x="%d" y="20">%s</text>`+"\n", x, part.colour, x+17, part.name)
	}
	for n := range ticks + 1 {
		fmt.Printf(`<path d="M%d %dV%d" stroke="#ddd"/><text x="%[1]d" y="%[4]d" text-anchor="middle">%g s</text>`+"\n",
			left+n*width/ticks, top-4, bottom, bottom+16, step*float64(n))
	}
	for i, r := range rows {
		x, y := float64(left), top+i*rowHeight
		fmt.Printf(`<text x="%d" y="%d" text-anchor="end">%s</text>`+"\n", left-8, y+12, html.EscapeString(r.label))
		for n, part := range parts {
			w := r.seconds[n] / step * width / ticks
			fmt.Printf(`<rect x="%.1f" y="%d" width="%.1f" height="16" fill="%s"/>`+"\n", x, y, w, part.colour)
			x += w
		}
	}
	fmt.Println("</svg>")
}
