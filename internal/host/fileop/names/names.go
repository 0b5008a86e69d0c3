// Package names has the texts that the program of package fileop shares with its callers, which may run on any system.
// Like that program, it must import neither reflect nor strings.
package names

import "unicode/utf8"

// A file's name is bytes, and a path in a call is UTF-8. So each byte of a name that is no part of a character is shown as the
// character standIns plus that byte, which is in Unicode's last plane for private use.
const standIns = 0x10FE00

func isStandIn(r rune) bool { return r >= standIns+utf8.RuneSelf && r <= standIns+0xFF }

// Escape returns the text that stands for a name or a path. No two have the same: a stand-in in a name is escaped byte by byte.
func Escape(name []byte) string {
	text := make([]byte, 0, len(name))
	for len(name) > 0 {
		r, size := utf8.DecodeRune(name)
		if r == utf8.RuneError && size == 1 || isStandIn(r) {
			r, size = standIns+rune(name[0]), 1
		}
		text, name = utf8.AppendRune(text, r), name[size:]
	}
	return string(text)
}

// Unescape undoes [Escape]. It keeps bytes that are not UTF-8.
func Unescape(text string) string {
	name := make([]byte, 0, len(text))
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if isStandIn(r) {
			name = append(name, byte(r-standIns))
		} else {
			name = append(name, text[:size]...)
		}
		text = text[size:]
	}
	return string(name)
}
