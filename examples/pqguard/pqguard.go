//go:build unix

// Package pqguard keeps lib/pq from running a statement twice.
//
// If a connection ends while a statement outside a transaction awaits its answer, lib/pq has
// database/sql send it again, although it may have committed. A member prevents that by resetting
// the connection, but a load balancer turns the reset into an orderly close. With this driver the
// program gets an error instead, and the outcome is unknown.
//
// Copy this directory into your project, and name its driver in place of "postgres":
//
//	import _ "example.com/yours/pqguard"
//
//	db, err := sql.Open("pqguard", url)
package pqguard

import (
	"database/sql"
	"database/sql/driver"
	"io"
	"net"
	"runtime"
	"syscall"
	"time"

	"github.com/lib/pq"
)

func init() { sql.Register("pqguard", Driver{}) }

// Driver is lib/pq with the Dialer below.
type Driver struct{}

func (Driver) Open(name string) (driver.Conn, error) { return pq.DialOpen(Dialer{}, name) }

// Dialer can also be given to a pq.Connector.
type Dialer struct{}

func (d Dialer) Dial(network, address string) (net.Conn, error) {
	return d.DialTimeout(network, address, 0)
}

func (Dialer) DialTimeout(network, address string, timeout time.Duration) (net.Conn, error) {
	socket, err := net.DialTimeout(network, address, timeout)
	if err != nil {
		return nil, err
	}
	return &connection{socket}, nil
}

type connection struct{ net.Conn }

// Read reports the end of the stream as a failure of the network, after which nothing is sent again.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == io.EOF {
		err = c.failure("read")
	}
	return count, err
}

// Write sends nothing on a connection that has ended. database/sql then takes another, which is safe.
func (c *connection) Write(buffer []byte) (int, error) {
	if c.hasEnded() {
		return 0, c.failure("write")
	}
	return c.Conn.Write(buffer)
}

func (c *connection) hasEnded() (hasEnded bool) {
	if socket, err := c.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			// Go's sockets do not block.
			count, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			hasEnded = count == 0 && err == nil || count > 0 && isClosedByPeer(int(descriptor))
		})
	}
	return hasEnded
}

// isClosedByPeer sees the end of the stream behind an unread message, such as that of a planned stop. Only Linux tells.
func isClosedByPeer(descriptor int) bool {
	const tcpInfo, established = 11, 1
	if runtime.GOOS != "linux" {
		return false
	}
	// The first byte of that structure is the state.
	info, err := syscall.GetsockoptInet4Addr(descriptor, syscall.IPPROTO_TCP, tcpInfo)
	return err == nil && info[0] != established
}

func (c *connection) failure(operation string) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: c.RemoteAddr(), Err: syscall.ECONNRESET}
}
