// Agent runs the example agent from Go. Start it in this directory.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func main() {
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) (err error) {
	config, err := client.FromEnv()
	if err != nil {
		return err
	}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()

	name := fmt.Sprint("agent-", os.Getpid())
	spec := &v1.Spec{Name: name, Args: []string{"sleep", "infinity"}, Env: []string{"MODEL_URL=" + os.Getenv("MODEL_URL")}}
	if _, err := c.Run(ctx, spec, "", nil); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Remove(ctx, name)) }()

	files := c.Files(name)
	paths, _ := filepath.Glob("app/*.py") // The pattern is valid.
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			err = files.Write(ctx, filepath.Base(path), bytes.NewReader(data), int64(len(data)))
		}
		if err != nil {
			return err
		}
	}
	agent := &v1.StartCommandRequest{Name: name, Args: []string{"python3", "agent.py"}, Durable: true}
	out, err := c.RunCommand(ctx, agent, func(e *v1.CommandEvent) { fmt.Printf("%s", e.GetStdout()) })
	if err != nil {
		return err
	} else if out.ExitCode != 0 {
		return fmt.Errorf("the agent exited with code %d: %s", out.ExitCode, out.Stderr)
	}
	result, err := files.Read(ctx, "result.txt")
	fmt.Printf("%s", result)
	return err
}
