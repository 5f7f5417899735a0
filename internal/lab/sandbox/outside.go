package sandbox

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// Outside makes sockets in the network namespace that the user started the lab from.
// The launching process stays there, makes them on request and passes them in.
type Outside struct {
	mu   sync.Mutex
	conn *net.UnixConn
	pid  string // this process, as the outside numbers it
}

const brokerFD = 3

// Listen is net.Listen outside the sandbox.
func (o *Outside) Listen(network, address string) (net.Listener, error) {
	f, err := o.socket("listen " + network + " " + address)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return net.FileListener(f)
}

// Dial is net.Dial outside the sandbox.
func (o *Outside) Dial(network, address string) (net.Conn, error) {
	f, err := o.socket("dial " + network + " " + address)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return net.FileConn(f)
}

// Path returns the name by which the user reaches a file in the sandbox while it lasts.
func (o *Outside) Path(inside string) string { return "/proc/" + o.pid + "/root" + inside }

func (o *Outside) socket(request string) (*os.File, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, err := o.conn.Write([]byte(request)); err != nil {
		return nil, err
	}
	text, oob := make([]byte, 1024), make([]byte, unix.CmsgSpace(4))
	n, oobn, _, _, err := o.conn.ReadMsgUnix(text, oob)
	if err != nil {
		return nil, err
	}
	messages, _ := unix.ParseSocketControlMessage(oob[:oobn])
	if len(messages) == 0 {
		return nil, errors.New(string(text[:n]))
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fds[0]), request), nil
}

func openOutside() (*Outside, error) {
	conn, err := unixConn(os.NewFile(brokerFD, "broker"))
	if err != nil {
		return nil, err
	}
	pid := make([]byte, 32)
	n, err := conn.Read(pid)
	return &Outside{conn: conn, pid: string(pid[:n])}, err
}

func brokerPair() (near *net.UnixConn, far *os.File, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	near, err = unixConn(os.NewFile(uintptr(fds[0]), "broker"))
	return near, os.NewFile(uintptr(fds[1]), "broker"), err
}

func unixConn(f *os.File) (*net.UnixConn, error) {
	defer f.Close()
	conn, err := net.FileConn(f)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UnixConn), nil
}

// serveBroker tells the sandbox its process id, then answers Outside until the sandbox ends.
func serveBroker(conn *net.UnixConn, pid int) {
	fmt.Fprint(conn, pid)
	request := make([]byte, 1024)
	for {
		n, err := conn.Read(request)
		if err != nil {
			return
		}
		if err := passSocket(conn, strings.SplitN(string(request[:n]), " ", 3)); err != nil {
			fmt.Fprint(conn, err)
		}
	}
}

func passSocket(conn *net.UnixConn, request []string) (err error) {
	var socket interface{ Close() error }
	if request[0] == "listen" {
		socket, err = net.Listen(request[1], request[2])
	} else {
		socket, err = net.Dial(request[1], request[2])
	}
	if err != nil {
		return err
	}
	defer socket.Close()
	f, err := socket.(interface{ File() (*os.File, error) }).File()
	if err != nil {
		return err
	}
	defer f.Close()
	_, _, err = conn.WriteMsgUnix([]byte("ok"), unix.UnixRights(int(f.Fd())), nil)
	return err
}
