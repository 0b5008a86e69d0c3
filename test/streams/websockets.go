package main

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/websocket"
	"golang.org/x/sync/errgroup"
)

// webSockets drains an actor while clients send it messages without waiting for the answers.
func (t *trial) webSockets() (string, error) {
	const name = "websockets"
	defer t.remove(name)
	if err := t.start(name, "python/bin/python", "sockets.py"); err != nil {
		return "", err
	}
	a, err := t.inspect(name)
	if err != nil {
		return "", err
	}
	var clients errgroup.Group
	var over atomic.Bool
	var mu sync.Mutex
	var messages int
	var longest time.Duration
	defer over.Store(true)
	for range t.sockets {
		conn, err := websocket.Dial(strings.Replace(a.URLs[8000], "http", "ws", 1)+"/", "", "http://localhost")
		if err != nil {
			return "", err
		}
		defer conn.Close()
		clients.Go(func() error {
			n, gap, err := chat(conn, &over)
			mu.Lock()
			defer mu.Unlock()
			messages, longest = messages+n, max(longest, gap)
			return err
		})
	}
	time.Sleep(time.Second)
	err = t.displace(name, true)
	time.Sleep(time.Second)
	over.Store(true)
	if err := errors.Join(err, clients.Wait()); err != nil {
		return "", err
	}
	return fmt.Sprintf("%d WebSockets lost and repeated none of %d messages, and the longest wait was %v", t.sockets, messages, longest.Round(time.Millisecond)), nil
}

// chat returns the number of messages, and the longest wait for one.
func chat(conn *websocket.Conn, over *atomic.Bool) (n int, longest time.Duration, err error) {
	const last = "last"
	go func() {
		// The reader tells of a failure.
		for i := 0; !over.Load() && websocket.Message.Send(conn, fmt.Sprint(i)) == nil; i++ {
			time.Sleep(50 * time.Millisecond)
		}
		_ = websocket.Message.Send(conn, last)
	}()
	for ; ; n++ {
		var got string
		began := time.Now()
		if err := errors.Join(conn.SetReadDeadline(began.Add(time.Minute)), websocket.Message.Receive(conn, &got)); err != nil {
			return n, longest, err
		}
		if longest = max(longest, time.Since(began)); got == fmt.Sprint(n, " ", last) {
			return n, longest, nil
		} else if got != fmt.Sprint(n, " ", n) {
			return n, longest, fmt.Errorf("message %d was answered with %q", n, got)
		}
	}
}
