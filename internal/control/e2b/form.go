package e2b

import (
	"mime"
	"regexp"
	"strings"
)

// Forms write a file's name in two ways. Those that follow the HTML standard (browsers, Node, curl) leave a backslash as it is.
// Python's httpx and Go double it. Both write some characters with a percent sign, and neither escapes that sign itself.

var (
	plainDisposition = regexp.MustCompile(`^form-data; name="([^"]*)"; filename="([^"]*)"$`)
	standardEscape   = regexp.MustCompile(`%(22|0A|0D)`)
	controlEscape    = regexp.MustCompile(`%(0[0-9A-F]|1[0-9AC-F])`)
)

// followsHTML reports whether a form is of the first kind. Its writers begin a boundary with dashes, and the others use hex digits alone.
func followsHTML(boundary string) bool { return strings.HasPrefix(boundary, "-") }

// parseDisposition returns the field of a form's part, and the name of its file with the directories.
func parseDisposition(header, boundary string) (field, filename string, _ error) {
	if match := plainDisposition.FindStringSubmatch(header); match != nil {
		hasSingle := strings.Contains(strings.ReplaceAll(match[2], `\\`, ""), `\`)
		if followsHTML(boundary) || hasSingle {
			return match[1], match[2], nil
		}
	}
	kind, options, err := mime.ParseMediaType(header)
	if err != nil || kind != "form-data" {
		return "", "", invalid("the form has a part with the invalid Content-Disposition %.200q", header)
	}
	return options["name"], options["filename"], nil
}

// isAmbiguous reports whether a form writes two names of files as this one.
func isAmbiguous(filename, boundary string) bool {
	return standardEscape.MatchString(filename) || !followsHTML(boundary) && controlEscape.MatchString(filename)
}
