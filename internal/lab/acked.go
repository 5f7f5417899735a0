package lab

import (
	"regexp"
	"strconv"
	"strings"

	"dropsight/internal/api"
)

// reportIDs returns what its agents saw acknowledged, and what the running ones have written to the disks that they
// have now. Their own logs are the source, so that the collectors' word counts for nothing.
func (l *lab) reportIDs() (acked, owed []api.ReportID) {
	for _, host := range l.ownHosts() {
		log, err := l.stage.AgentLog(host)
		if err != nil {
			l.record.problem(err)
		}
		if acked = append(acked, loggedIDs(log.Text, "acked")...); !log.Absent {
			owed = append(owed, loggedIDs(log.Text[min(log.Emptied, len(log.Text)):], "spooled")...)
		}
	}
	return acked, owed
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
