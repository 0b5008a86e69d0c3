package recipe

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// repeated returns n copies of a format, each with its number.
func repeated(format string, n int) string {
	var text strings.Builder
	for i := range n {
		text.WriteString(strings.ReplaceAll(format, "%d", fmt.Sprint(i)))
	}
	return text.String()
}

// allocated returns the bytes that f allocates, whether or not it keeps them.
func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestASmallDockerfileCannotCostMuch(t *testing.T) {
	long := "FROM a\nARG A=????????????????\n" + strings.Repeat("ARG A=$A$A\n", 11) // A has 32 KiB.
	crowded := "FROM a\nENV" + repeated(" V%d=", 8000) + "\n"
	for name, text := range map[string]string{
		"here-documents":      long + repeated("COPY <<END /%d\n"+strings.Repeat("$A", 100)+"\nEND\n", 50),
		"sources":             long + repeated("COPY "+strings.Repeat("$A ", 100)+"/\n", 50),
		"volumes":             long + repeated("VOLUME "+strings.Repeat("$A ", 100)+"\n", 50),
		"mounts":              long + "WORKDIR $A\nRUN " + strings.Repeat("--mount=type=tmpfs,target=x ", 2000) + "true",
		"a foreign name":      long + "ARG é=$A\nVOLUME ${é//?/$A}",
		"a hidden brace":      long + "VOLUME ${A//?/\\}$A}",
		"a long pattern":      long + "VOLUME ${NONE#" + strings.Repeat("$A", 100) + "}",
		"nesting":             "FROM a\nVOLUME " + strings.Repeat("${a:-x", 9000) + strings.Repeat("}", 9000),
		"nesting over lines":  "FROM a\nRUN <<END " + strings.Repeat("$\\\n{a:-x", 9000) + strings.Repeat("}", 9000) + "\nEND",
		"nesting in JSON":     "FROM a\nVOLUME [\"" + strings.Repeat(`\u0024{a:-x`, 5000) + strings.Repeat("}", 5000) + `"]`,
		"many arguments":      crowded + "ARG" + strings.Repeat(" a=", 20_000),
		"many environments":   crowded + strings.Repeat("RUN true\n", 990),
		"a shell of one word": `FROM a` + "\nSHELL [" + strings.Repeat(`"a",`, 15_000) + "\"a\"]\n" + strings.Repeat("RUN true\n", 990),
	} {
		var err error
		cost := allocated(func() { _, err = plan(text) })
		if err == nil || !strings.Contains(err.Error(), "too large") || cost > 2<<30 {
			t.Errorf("%s: %d MiB were allocated, and the error is %.200v", name, cost>>20, err)
		}
	}
}

func TestALongDockerfileOfTheUsualKindIsPlanned(t *testing.T) {
	must(plan("FROM a\nARG V=1.22.3-rc1\nENV" + repeated(" V%d=${V%%-*}", 200) + "\n" + strings.Repeat("WORKDIR /opt/${V//./_}/${V//-/_}\nRUN echo \"${V:-\"none\"}\"\n", 490)))
}

func TestStepsCannotCostMuch(t *testing.T) {
	m := &v1.Steps{FromImage: "a", Steps: []*v1.Steps_Step{{Type: "ENV", Args: []string{"A", strings.Repeat("a", 60_000)}}}}
	for range 400 {
		m.Steps = append(m.Steps, &v1.Steps_Step{Type: "ENV", Args: []string{"B", "$A"}}, &v1.Steps_Step{Type: "RUN", Args: []string{"true"}})
	}
	if _, err := must(Steps(m)).Plan(nil); !errors.Is(err, errTooLarge) {
		t.Errorf("got %v", err)
	}
}

func TestAReplacementBesidePlainUsesIsPlanned(t *testing.T) {
	must(plan("FROM a\nARG B=feature/add-login-page-for-the-admin-area\n" + `ENV INFO="branch=${B} tag=${B//\//-} log=/var/log/${B} cache=/cache/${B}"`))
}

func TestAPatternBesideManyPlainUsesIsPlanned(t *testing.T) {
	must(plan("FROM a\nARG V=1.22.3\nCOPY <<END /c\nminor=${V%.*}\n" + repeated("package-number-%d-of-the-product==${V}  # pinned to the release\n", 120) + "END"))
	must(plan("FROM a\nARG M=\"" + strings.Repeat("module ", 30) + "\"\n" + `ENV NOTE="modules: ${M// /,} (${M}) ${M// /:}"`))
}
