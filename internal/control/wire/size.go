package wire

// JSONSize returns the most bytes that text takes inside a string of JSON, which has six for a control character.
func JSONSize(text string) int {
	size := len(text)
	for i := range len(text) {
		if text[i] < ' ' || text[i] == '"' || text[i] == '\\' {
			size += 5
		}
	}
	return size
}
