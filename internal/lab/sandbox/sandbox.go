// Package sandbox is the lab's hold on the operating system: private namespaces,
// processes, disks, packet filters and the management network.
//
// Everything lives in namespaces that the kernel tears down with the process that
// Launch started, so nothing is left behind, however that process ends.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// Self is the running binary, even if its file has been replaced.
	Self = "/proc/self/exe"
	// Scratch is a private directory in memory once Enter has returned.
	Scratch = "/dev/shm"

	// The forwarders stand for hardware, so each outweighs all the agents on its core. Collectors would
	// have machines of their own, so they come next. Agents still run ahead of other work.
	labNice, CollectorNice, AgentNice = -20, -15, -3

	insideEnv = "DROPSIGHT_LAB_INSIDE"
	needs     = "The lab needs Linux and /dev/net/tun, and either root or unprivileged user namespaces " +
		"(sysctl user.max_user_namespaces above 0; on Ubuntu, kernel.apparmor_restrict_unprivileged_userns=0). " +
		"In a container it needs --privileged"
)

// Inside reports whether Launch started this process.
func Inside() bool { return os.Getenv(insideEnv) != "" && os.Getpid() == 1 }

// Launch runs this program again, with the same arguments, in private network, mount and
// process namespaces, and returns its exit code. The end of ctx asks it to stop.
func Launch(ctx context.Context) (int, error) {
	near, far, err := brokerPair()
	if err != nil {
		return 0, err
	}
	defer near.Close()
	cmd := exec.CommandContext(ctx, Self, os.Args[1:]...)
	cmd.Args[0] = os.Args[0]
	cmd.Env = append(os.Environ(), insideEnv+"=1")
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	cmd.ExtraFiles = []*os.File{far}
	cmd.Cancel = func() error { return cmd.Process.Signal(unix.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS | unix.CLONE_NEWPID,
		Pdeathsig:  unix.SIGKILL,
	}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	runtime.LockOSThread() // for good: Pdeathsig follows the thread that forked, and so does its priority
	prefer(labNice)
	err = cmd.Start()
	far.Close()
	if err != nil {
		return 0, fmt.Errorf("cannot make namespaces: %w. %s", err, needs)
	}
	go serveBroker(near, cmd.Process.Pid)
	err = cmd.Wait()
	if cmd.ProcessState != nil && cmd.ProcessState.Exited() {
		return cmd.ProcessState.ExitCode(), nil
	}
	return 0, fmt.Errorf("the lab ended: %w", err)
}

// prefer sets the priority of this thread and of what it starts, where the user may.
func prefer(nice int) { _ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nice) }

// Enter prepares the namespaces that Launch made. It hides what Scratch held.
func Enter() (*Outside, error) {
	if !Inside() {
		return nil, errors.New("not inside a sandbox")
	}
	os.Unsetenv(insideEnv)
	for _, m := range []struct {
		dir, fs string
		flags   uintptr
	}{
		{"/", "", unix.MS_REC | unix.MS_PRIVATE},
		{"/proc", "proc", unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC},
		{Scratch, "tmpfs", unix.MS_NOSUID | unix.MS_NODEV},
	} {
		if err := unix.Mount(m.fs, m.dir, m.fs, m.flags, ""); err != nil {
			return nil, fmt.Errorf("cannot mount a private %s: %w. %s", m.dir, err, needs)
		}
	}
	if err := os.Chmod(Scratch, 0o700); err != nil {
		return nil, err
	}
	// Like real hosts, the namespaces made from here on get UDP socket tables of their own. Kernels before 6.2 share one.
	_ = os.WriteFile("/proc/sys/net/ipv4/udp_child_hash_entries", []byte("512"), 0)
	return openOutside()
}
