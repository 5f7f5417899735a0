package sandbox

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// Disk is a file system of its own. It is ext4 on a loop device, backed by a file with no name.
// Where the lab may not make one, as in a user namespace, it is memory, and cannot lose power.
type Disk struct {
	Dir string
	// Unreal says why the disk is in memory. It is nil for a real one.
	Unreal error

	loop *os.File // the kernel detaches it when this is closed
}

// NewDisk mounts an empty disk of that size at dir.
func NewDisk(dir string, size int64) (*Disk, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	d := &Disk{Dir: dir}
	if d.Unreal = d.format(size); d.Unreal == nil {
		return d, nil
	}
	return d, unix.Mount("tmpfs", dir, "tmpfs", 0, fmt.Sprintf("size=%d", size))
}

func (d *Disk) format(size int64) error {
	image, err := os.CreateTemp("/var/tmp", "dropsight-disk")
	if err != nil {
		return err
	}
	defer image.Close()
	if err := errors.Join(os.Remove(image.Name()), image.Truncate(size)); err != nil {
		return err
	}
	if d.loop, err = attachLoop(image); err != nil {
		return fmt.Errorf("loop device: %w", err)
	}
	mkfs := exec.Command("/sbin/mkfs.ext4", "-q", "-m0", "-Elazy_itable_init=1,lazy_journal_init=1,nodiscard", d.loop.Name())
	if out, err := mkfs.CombinedOutput(); err != nil {
		return fmt.Errorf("mkfs.ext4: %w %s", err, out)
	}
	return d.mount()
}

func (d *Disk) mount() error { return unix.Mount(d.loop.Name(), d.Dir, "ext4", 0, "noinit_itable") }

func attachLoop(image *os.File) (*os.File, error) {
	control, err := os.Open("/dev/loop-control")
	if err != nil {
		return nil, err
	}
	defer control.Close()
	for {
		n, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return nil, err
		}
		loop, err := os.OpenFile(fmt.Sprintf("/dev/loop%d", n), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		config := unix.LoopConfig{Fd: uint32(image.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
		if err = unix.IoctlLoopConfigure(int(loop.Fd()), &config); err == nil {
			return loop, nil
		}
		loop.Close()
		if !errors.Is(err, unix.EBUSY) { // otherwise someone else took it first
			return nil, err
		}
	}
}

// CanLosePower returns what stands in the way of CutPower.
func (d *Disk) CanLosePower() error {
	if d.Unreal != nil {
		return fmt.Errorf("power loss needs root, a free loop device and mkfs.ext4: %w", d.Unreal)
	}
	return nil
}

// CutPower stops the file system at once. Neither dirty pages nor the journal's open transaction reach the disk.
func (d *Disk) CutPower() error {
	const ext4Shutdown, noLogFlush = 0x8004587d, 2
	if err := d.CanLosePower(); err != nil {
		return err
	}
	dir, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return unix.IoctlSetPointerInt(int(dir.Fd()), ext4Shutdown, noLogFlush)
}

// RestorePower mounts the disk afresh, which replays its journal. Its users must have ended.
func (d *Disk) RestorePower() error {
	if err := retryBusy(func() error { return unix.Unmount(d.Dir, 0) }); err != nil {
		return fmt.Errorf("unmount %s: %w", d.Dir, err)
	}
	return d.mount()
}

// Fill leaves no free space until free is called.
func (d *Disk) Fill() (free func() error, err error) {
	ballast, err := os.CreateTemp(d.Dir, "ballast")
	if err != nil {
		return nil, err
	}
	defer ballast.Close()
	for size, step := int64(0), int64(1<<30); step >= 1024; {
		switch err := unix.Fallocate(int(ballast.Fd()), 0, size, step); err {
		case nil:
			size += step
		case unix.ENOSPC:
			step /= 2
		case unix.EINTR:
		default:
			return nil, fmt.Errorf("fill %s: %w", filepath.Base(d.Dir), err)
		}
	}
	return func() error { return errors.Join(os.RemoveAll(ballast.Name()), d.syncDir()) }, nil
}

// syncDir keeps a power loss from bringing back what has been removed.
func (d *Disk) syncDir() error {
	dir, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// retryBusy repeats f for a while: a process that is being started holds a copy of every open file.
func retryBusy(f func() error) (err error) {
	for range 200 {
		if err = f(); !errors.Is(err, unix.EBUSY) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return err
}
