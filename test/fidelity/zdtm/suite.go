package main

import (
	"encoding/csv"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

type verdict string

const (
	passed    verdict = "passed"
	refused   verdict = "refused"   // a cut failed, said why, and did the test no harm
	unstarted verdict = "unstarted" // the test cannot run in an actor at all
	differs   verdict = "differs"   // it failed, as the -differ flag foresaw
	wrong     verdict = "wrong"
)

// A test is one line of the list, and then its outcome.
type test struct {
	id, name, program string
	args, under       []string

	actor   string
	verdict verdict
	detail  string
}

func readList(list, dir string, match *regexp.Regexp) ([]*test, error) {
	f, err := os.Open(list)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := csv.NewReader(f)
	r.Comma, r.FieldsPerRecord = '\t', 4
	rows, err := r.ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", list, err)
	}
	var tests []*test
	for i, row := range rows {
		t := &test{id: path.Join(row[1], row[0]), name: row[0], args: strings.Fields(row[3]), actor: fmt.Sprint("zdtm-", i)}
		if i == 0 || !match.MatchString(t.id) { // the first row is the heading
			continue
		}
		t.program = filepath.Join(dir, t.id)
		if _, err := os.Stat(t.program); err != nil {
			return nil, fmt.Errorf("build the suite first: %w", err)
		}
		tests = append(tests, t)
	}
	if len(tests) == 0 {
		return nil, fmt.Errorf("no test in %s matches %q", list, match)
	}
	return tests, nil
}

// launch returns the actor's command. The test's launcher exits once its daemon
// is ready, and the daemon's output goes to files, as under the suite's own runner.
func (t *test) launch() []string {
	const script = `n=$1; shift; "./$n" --pidfile="$n.pid" --outfile="$n.out" "$@" </dev/null >launch.log 2>&1
echo $? >launch.new; mv launch.new launch.status; exec sleep infinity`
	return slices.Concat(t.under, []string{"sh", "-c", script, "sh", t.name}, t.args)
}

// awaitLaunch returns a command that succeeds once the daemon is ready.
func (t *test) awaitLaunch() []string {
	const script = `until [ -e launch.status ]; do sleep 0.05; done
cat launch.log "$1".out* >&2; exit "$(cat launch.status)"`
	return []string{"sh", "-c", script, "sh", t.name}
}

// finish returns a command that ends the test and prints its output. The daemon
// renames that file as it exits, unless it crashes. In a sandbox it has noted its pid in that one's namespace.
func (t *test) finish() []string {
	const script = `p=$(cat "$1.pid")
[ "$2" = 0 ] || p=$(grep -sh "^NSpid:	[0-9]*	$p\$" /proc/[0-9]*/status | cut -f2)
kill -TERM "$p" || echo "FAIL: the test had ended already"
i=0; while [ ! -e "$1.out" ] && kill -0 "$p" 2>/dev/null; do
[ $((i += 1)) -lt 1200 ] || { echo "FAIL: the test hangs"; break; }; sleep 0.05; done
cat "$1".out*; true`
	return []string{"sh", "-c", script, "sh", t.name, strconv.Itoa(len(t.under))}
}

func (t *test) settle(v verdict, detail string) {
	const most = 400
	detail = strings.Join(strings.Fields(detail), " ")
	t.verdict, t.detail = v, detail[max(0, len(detail)-most):]
}

func succeeded(output string) bool {
	return strings.Contains(output, "PASS") && !strings.Contains(output, "FAIL")
}
