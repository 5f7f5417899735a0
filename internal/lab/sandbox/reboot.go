package sandbox

import "time"

// Reboot sets the monotonic clock back, as a new boot does. Its process must not be running.
func (c *Clock) Reboot() {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.file.Load()
	s.Mono -= max(s.Mono/8, time.Hour)
	c.file.Store(s)
}
