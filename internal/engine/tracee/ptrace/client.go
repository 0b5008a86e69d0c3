package ptrace

import (
	"golang.org/x/sys/unix"
)

// A Client is the ptrace server's end of a [Relay].
type Client struct {
	conn          int
	message, room *[LargestMessage]byte
	list          []Operation
}

// Accept takes over a connection that [Dial] has sent.
func Accept(conn int) *Client {
	return &Client{conn: conn, message: Messages.Get().(*[LargestMessage]byte), room: Messages.Get().(*[LargestMessage]byte)}
}

// Next waits for a message and returns its operations, which last until the next call. It returns nil at the end of the connection.
func (c *Client) Next() []Operation {
	got := receive(c.conn, c.message[:])
	if got == nil {
		return nil
	}
	c.list = parseRequests(c.list[:0], got, c.room[:])
	return c.list
}

// Reply sends the outcomes of those operations. If the other end has died, Next tells.
func (c *Client) Reply() { _ = send(c.conn, appendReplies(c.message[:0], c.list)) }

// Close ends the connection.
func (c *Client) Close() {
	unix.Close(c.conn)
	Messages.Put(c.message)
	Messages.Put(c.room)
}
