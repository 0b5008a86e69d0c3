// Package manual reads the examples in Stet's manual. Its tests hold the manual to the product:
// they run its shell examples, follow its links, and check its lists of verbs and layers.
//
// A block marked bash, python or ts is run, and must print what its "prints" comments say.
// One marked sh needs more than a local cluster, and is not run.
package manual

import (
	"os"
	"regexp"
	"testing"
)

// Page returns the text of a page.
func Page(t testing.TB, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// Examples returns the code blocks of a language in a page's text, as one program.
func Examples(text, language string) (program string) {
	for _, block := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(text, -1) {
		program += block[1]
	}
	return program
}

// Printed returns what a program's comments say that it prints.
func Printed(program string) (want string) {
	for _, line := range regexp.MustCompile(`(?m)(?:#|//) prints (.*)$`).FindAllStringSubmatch(program, -1) {
		want += line[1] + "\n"
	}
	return want
}
