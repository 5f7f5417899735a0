package fleet

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"dropsight/internal/api"
	"dropsight/internal/collector/httpapi"
)

func TestLabelsAreLimitedByTheirSizeAsSaved(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		value           string
		devices, status int
	}{
		{strings.Repeat("x", 4000), 3000, 0},
		{strings.Repeat("&", 4000), 3000, http.StatusRequestEntityTooLarge},
		{strings.Repeat("x", 5000), 1, http.StatusBadRequest},
	} {
		values := map[string]string{}
		for i := range c.devices {
			values[fmt.Sprint(i)] = c.value
		}
		_, err := encodeLabels(api.Labels{"room": values})
		if (err == nil) != (c.status == 0) || err != nil && httpapi.StatusOf(err) != c.status {
			t.Errorf("%d values like %.5q: %v", c.devices, c.value, err)
		}
	}
}
