package sandbox

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Usage is what a service's process has used, by the scheduler's exact account.
type Usage struct {
	Started time.Time
	CPU     time.Duration // all threads, kernel time included
	RSS     int64         // bytes, now
}

// Usage returns false while the service is down.
func (s *Service) Usage() (Usage, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process == nil {
		return Usage{}, false
	}
	pid := s.process.Pid
	var cpu unix.Timespec
	const cpuClockSched = 2 // as clock_getcpuclockid(3) builds the id
	if unix.ClockGettime(int32(^pid<<3|cpuClockSched), &cpu) != nil {
		return Usage{}, false
	}
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var size, resident int64
	_, err := fmt.Sscan(string(statm), &size, &resident)
	return Usage{Started: s.started, CPU: time.Duration(cpu.Nano()), RSS: resident * int64(os.Getpagesize())}, err == nil
}

// RingBytes returns the size of the largest packet ring that the service has mapped, or 0.
func (s *Service) RingBytes() (size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process == nil {
		return 0
	}
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", s.process.Pid))
	for line := range bytes.Lines(maps) {
		var from, to int
		if _, err := fmt.Sscanf(string(line), "%x-%x", &from, &to); err == nil && bytes.Contains(line, []byte("socket:[")) {
			size = max(size, to-from)
		}
	}
	return size
}

// ReadLog returns what the service has written so far. Log must be open for reading too.
func (s *Service) ReadLog() ([]byte, error) { return readAll(s.Log) }

func readAll(f *os.File) ([]byte, error) { return io.ReadAll(io.NewSectionReader(f, 0, 1<<62)) }

// tail returns the line of a log that best explains why its writer ended.
func tail(log *os.File) []byte {
	text, _ := readAll(log)
	text = bytes.TrimSpace(text)
	start := bytes.LastIndexByte(text, '\n')
	if panicked := max(bytes.LastIndex(text, []byte("\npanic: ")), bytes.LastIndex(text, []byte("\nfatal error: "))); panicked >= 0 {
		start = panicked
	}
	line, _, _ := bytes.Cut(text[start+1:], []byte("\n"))
	return line
}

// CreateLog makes an empty Log for the service of that name.
func CreateLog(dir *os.Root, name string) (*os.File, error) {
	return dir.OpenFile(name+".log", os.O_RDWR|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o644)
}
