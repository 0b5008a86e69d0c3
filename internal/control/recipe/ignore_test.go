package recipe

import (
	"strings"
	"testing"
)

func TestALineThatIsNoPatternIsRefusedByItsNumber(t *testing.T) {
	for _, line := range []string{`obj\Release`, `secrets\api.key`, `!obj\bin`, "*.sw[a-P]", "!*.sw[a-P]", "a[", `a\`, "!", "caf\xe9"} {
		_, err := ParseIgnore([]byte("# caf\xe9\r\n\r\nlogs\r" + line + "\n.env\n"))
		if err == nil || !strings.Contains(err.Error(), "line 4 of the .dockerignore") {
			t.Errorf("%q gave %v", line, err)
		}
	}
	if _, err := ParseIgnore([]byte(strings.Repeat(strings.Repeat("*?", 500)+"\n", 1000))); err == nil {
		t.Error("a megabyte of patterns was taken")
	}
}

func TestFilesAreHiddenAsBuildKitHidesThem(t *testing.T) {
	ignore := must(ParseIgnore([]byte("**/.env\rapp/keys\n!app\nlogs\n!logs/kept\n\\[x\\]\nIcon[\r]\n*.py[cod]\n")))
	// The order jumps between directories.
	for _, name := range []string{
		"-app/.env", "app", "app/main", "-app/keys/id", "app/keys.txt", "-app/keys", "-logs/a/b", "logs/kept/c", "-logs/old", "-[x]", "-Icon\r", "-a.pyc", "a.py", "-app/a/.env/b",
	} {
		name, want := strings.CutPrefix(name, "-")
		if must(ignore.Hides(name)) != want {
			t.Errorf("%q is hidden: %v", name, !want)
		}
	}
}
