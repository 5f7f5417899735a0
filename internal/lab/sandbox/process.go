package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// restartDelay is how long a service that ended by itself stays down.
const restartDelay = time.Second

// Service is a program that runs in a network namespace, and is restarted if it ends by itself,
// as under an init system. Holds and pauses nest, so that overlapping faults do not undo each other.
type Service struct {
	Binary  string
	Args    []string
	Env     []string
	Netns   Netns
	Caps    []uintptr // the only capabilities that it gets
	Nice    int       // its priority, where the user may set it
	Syncs   *Syncs    // if set, it can slow the service's syncs
	Log     *os.File
	Crashed func(error) // called when it ends by itself

	mu        sync.Mutex
	wanted    int // it runs while this is above 0
	pauses    int
	process   *os.Process   // nil while it is down
	ended     chan struct{} // closed once process has gone
	started   time.Time
	abandoned bool
}

// Start runs the service, once every Stop has had its Start.
func (s *Service) Start() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted++
	return s.spawn()
}

// Stop signals the service and waits for it to end, killing it if that takes long.
func (s *Service) Stop(signal syscall.Signal) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted--
	if s.process == nil {
		return
	}
	s.signal(signal)
	select {
	case <-s.ended:
	case <-time.After(10 * time.Second):
		s.signal(unix.SIGKILL)
		<-s.ended
	}
	s.process = nil
}

// Abandon kills the service for good, and does not wait for it to end.
func (s *Service) Abandon() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.signal(unix.SIGKILL)
	s.process, s.abandoned = nil, true
}

// Pause freezes the service until resume is called.
func (s *Service) Pause() (resume func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pauses++
	s.signal(unix.SIGSTOP)
	if s.process != nil { // wait until every thread has stopped
		_ = unix.Waitid(unix.P_PID, s.process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.pauses--; s.pauses == 0 {
			s.signal(unix.SIGCONT)
		}
	}
}

// signal ignores its one possible error, that the process has just ended.
func (s *Service) signal(signal syscall.Signal) {
	if s.process != nil {
		_ = s.process.Signal(signal)
	}
}

func (s *Service) spawn() error {
	if s.abandoned || s.wanted <= 0 || s.process != nil {
		return nil
	}
	cmd := &exec.Cmd{
		Path: s.Binary, Args: append([]string{"dropsight"}, s.Args...), Env: s.Env,
		Stdout: s.Log, Stderr: s.Log,
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true}, // out of reach of the terminal's Ctrl-C
	}
	err := s.Netns.Do(func() error {
		prefer(s.Nice)
		if err := limitCapabilities(s.Caps); err != nil {
			return err
		}
		if s.Syncs != nil {
			if err := s.Syncs.intercept(); err != nil {
				return err
			}
		}
		return cmd.Start()
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", s.Args[0], err)
	}
	s.process, s.ended, s.started = cmd.Process, make(chan struct{}), time.Now()
	if s.pauses > 0 {
		s.signal(unix.SIGSTOP)
	}
	go s.supervise(cmd, s.ended)
	return nil
}

func (s *Service) supervise(cmd *exec.Cmd, ended chan struct{}) {
	_ = cmd.Wait() // ProcessState says more
	close(ended)
	s.mu.Lock()
	crashed := s.process == cmd.Process
	if crashed {
		s.process = nil
	}
	s.mu.Unlock()
	if !crashed {
		return
	}
	s.Crashed(fmt.Errorf("%s: %s", cmd.ProcessState, tail(s.Log)))
	time.Sleep(restartDelay)
	s.mu.Lock()
	err := s.spawn()
	s.mu.Unlock()
	if err != nil {
		s.Crashed(err)
	}
}

// limitCapabilities bounds what programs started from this thread can hold, even as root.
func limitCapabilities(keep []uintptr) error {
	for c := uintptr(0); ; c++ {
		if slices.Contains(keep, c) {
			continue
		}
		switch err := unix.Prctl(unix.PR_CAPBSET_DROP, c, 0, 0, 0); err {
		case nil:
		case unix.EINVAL: // past the last one
			return unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
		default:
			return fmt.Errorf("drop capabilities: %w", err)
		}
	}
}
