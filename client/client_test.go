package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/rpc"
)

func TestAStreamThatIsServedNeverRunsOutOfPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controllers, err := rpc.NewControllers(anonymous{}, []string{"127.0.0.1:1"})
		if err != nil {
			t.Fatal(err)
		}
		c := &Client{controllers: transport{Controllers: controllers}}
		for _, heard := range []bool{true, false} {
			began := time.Now()
			err := c.retryStream(t.Context(), func(served *bool) error {
				time.Sleep(time.Second)
				if *served = heard; time.Since(began) < 10*patience {
					return errors.New("broken")
				}
				return nil
			})
			if (err == nil) != heard {
				t.Errorf("served: %v, and it gave %v", heard, err)
			}
		}
	})
}
