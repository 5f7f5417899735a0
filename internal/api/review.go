package api

import "time"

const (
	// PathReview gives a viewer a Review on GET. Query: since and until (RFC 3339), and by (a column of the Labels).
	PathReview = "/v1/review"
	// PathLabels takes a PUT of Labels from an operator, which replace all earlier ones. A viewer can GET them.
	PathLabels = PathTopology + "/labels"
)

// Labels are a topology file's extra columns: by column, and then by device.
type Labels map[string]map[string]string

// MostLabelColumns is how many extra columns are kept.
const MostLabelColumns = 32

// Review says what failed during a span.
type Review struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
	// By is the column whose values name Groups. Without one, the fleet is one group.
	By      string   `json:"by,omitempty"`
	Columns []string `json:"columns"` // all that By could be
	// Step is the length, in seconds, of each entry of a series. The first begins at Since.
	Step float64 `json:"step_seconds"`

	Groups []GroupReview `json:"groups"`
	// The three lists are cut short, and begin with the worst. Places counts all that were harmed.
	Worst     []PlaceReview `json:"worst"`
	Repeats   []PlaceReview `json:"repeats"`
	Worsening []PlaceReview `json:"worsening"`
	Places    int           `json:"places"`
	// Faint has the links whose loss stands out over hours, outside any finding. Worsening may have them too.
	Faint []PlaceReview `json:"faint"`
}

// GroupReview is about the hosts that share a label. Each minute of the span is in one of its three counts.
type GroupReview struct {
	Name             string `json:"name"`
	Hosts            int    `json:"hosts"`
	BadMinutes       int    `json:"bad_minutes"`
	GoodMinutes      int    `json:"good_minutes"`
	UnwatchedMinutes int    `json:"unwatched_minutes"`
	// Bad and Unwatched are series of those minutes.
	Bad       []int `json:"bad"`
	Unwatched []int `json:"unwatched"`
	// P50MS and P99MS are of round trips from its racks to all others. They are 0 without RoundTrips.
	RoundTrips uint64  `json:"round_trips"`
	P50MS      float64 `json:"p50_ms"`
	P99MS      float64 `json:"p99_ms"`
}

// PlaceReview is about a link, a switch or a shortlist.
type PlaceReview struct {
	Link     *Link    `json:"link,omitempty"`
	Suspects []Link   `json:"suspects,omitempty"`
	Device   string   `json:"device,omitempty"`
	Findings []string `json:"findings"` // the latest few; none for faint loss
	Open     bool     `json:"open,omitempty"`

	Episodes      int     `json:"episodes"`
	HarmedSeconds float64 `json:"harmed_seconds"`
	// LossRate is the mean while it was harmed, and Rates a series of the same.
	LossRate float64   `json:"loss_rate"`
	Rates    []float64 `json:"rates"`
	// Growth is its rate in the later half of the steps with harm, as a multiple of that in the earlier half.
	Growth float64 `json:"growth,omitempty"`
}
