package e2e

import (
	"context"
	"crypto/rand"
	"net/url"
	"os/exec"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// The program speaks only HTTP/2. One method echoes its messages, and any other is refused in a single frame.
const grpcServer = `
require("http2").createServer().on("stream", (stream, asked) => {
  const head = {"content-type": "application/grpc"};
  if (asked[":method"] == "GET") return stream.respond(), stream.end("page");
  if (asked[":path"] != "/test.Echo/Echo") return stream.respond({...head, "grpc-status": 12}, {endStream: true});
  stream.respond(head, {waitForTrailers: true});
  stream.on("wantTrailers", () => stream.sendTrailers({"grpc-status": 10, farewell: "bye"})).pipe(stream);
}).listen(8000)`

func TestAStreamOfGRPCOutlivesAMoveAndWithDurableConnectionsADeath(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
	defer cancel()
	move := func(c *localtest.Cluster) { c.Run("move", "a") }
	for _, durable := range []string{"false", "true"} {
		c.Run("run", "--name=a", "--port=8000", "--durable-connections="+durable, "--", "node", "-e", grpcServer+`.on("listening", () => console.log("ready"))`)
		awaitOutput(c, "ready")
		var at struct{ URLs, Origins map[int]string }
		c.JSON(&at, "inspect", "a")
		origin, err := url.Parse(at.Origins[8000])
		must(t, err)
		conn, err := grpc.NewClient("127.0.0.1:"+origin.Port(), grpc.WithAuthority(origin.Host), grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		must(t, err)
		defer conn.Close()
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/test.Echo/Echo")
		must(t, err)
		steps := []func(*localtest.Cluster){func(*localtest.Cluster) {}, move}
		if durable == "true" {
			steps = append(steps, killHost)
		}
		for _, step := range steps {
			sent, got := wrapperspb.Bytes(make([]byte, 200_000)), new(wrapperspb.BytesValue)
			_, _ = rand.Read(sent.Value)
			must(t, stream.SendMsg(sent))
			step(c)
			if err := stream.RecvMsg(got); err != nil || !slices.Equal(got.Value, sent.Value) {
				t.Fatalf("the echo differs: %v", err)
			}
			if err := conn.Invoke(ctx, "/test.Echo/Other", new(wrapperspb.BytesValue), got); status.Code(err) != codes.Unimplemented {
				t.Errorf("another method gave %v", err)
			}
		}
		must(t, stream.CloseSend())
		if err := stream.RecvMsg(nil); status.Code(err) != codes.Aborted || !slices.Equal(stream.Trailer()["farewell"], []string{"bye"}) {
			t.Errorf("the stream ended with %v and %v", err, stream.Trailer())
		}
		if page, err := exec.CommandContext(ctx, "curl", "-sS", "--noproxy", "*", at.URLs[8000]).CombinedOutput(); string(page) != "page" {
			t.Errorf("a client of HTTP/1.1 got %q and %v", page, err)
		}
		c.Run("rm", "a")
	}
}
