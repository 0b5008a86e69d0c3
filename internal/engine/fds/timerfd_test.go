package fds_test

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestAnOverdueTimerfdCountsItsPeriods(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	out := a.StartC("testdata/periods.c")
	out.Expect("<<ready>>")
	a.Away = time.Hour
	a.Move()
	out.Send("\n")
	out.Succeed()
}
