package lab

import (
	"regexp"
	"strconv"
	"strings"

	"dropsight/internal/api"
)

// reportIDs returns the reports that the agent saw acknowledged, and those that it wrote to the disk it has now.
// Its own log is the source, so that the collectors' word counts for nothing.
func (a *agent) reportIDs() (acked, spooled []api.ReportID, err error) {
	log, err := a.ReadLog()
	a.mu.Lock()
	defer a.mu.Unlock()
	return loggedIDs(log, "acked"), loggedIDs(log[min(a.emptied, len(log)):], "spooled"), err
}

// loggedIDs reads every attribute of the form key=RUN-1..3,RUN-7.
func loggedIDs(log []byte, key string) (ids []api.ReportID) {
	for _, match := range regexp.MustCompile(` `+key+`=([-0-9a-f.,]+)`).FindAllSubmatch(log, -1) {
		for part := range strings.SplitSeq(string(match[1]), ",") {
			first, last, _ := strings.Cut(part, "..")
			var id api.ReportID
			if id.UnmarshalText([]byte(first)) != nil {
				continue
			}
			through, _ := strconv.ParseUint(last, 10, 64)
			for through = max(through, id.N); id.N <= through; id.N++ {
				ids = append(ids, id)
			}
		}
	}
	return ids
}
