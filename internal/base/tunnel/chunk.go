package tunnel

import "sync"

var payloads = sync.Pool{New: func() any { return new([maxPayload]byte) }}

// newChunk returns room for the bytes of a frame. Only one that is nearly full gets it from the pool, so that a window takes little more memory than its bytes.
func newChunk(length int) []byte {
	if length < maxPayload*3/4 {
		return make([]byte, length)
	}
	return payloads.Get().(*[maxPayload]byte)[:length]
}

func freeChunk(chunk []byte) {
	if cap(chunk) == maxPayload {
		payloads.Put((*[maxPayload]byte)(chunk[:maxPayload]))
	}
}

// appendChunk joins small chunks, so that a window of them takes little more memory than its bytes.
func appendChunk(chunks [][]byte, data []byte) [][]byte {
	const small = 4 << 10
	if last := len(chunks) - 1; last >= 0 && len(chunks[last])+len(data) < small {
		chunks[last] = append(chunks[last], data...)
		return chunks
	}
	return append(chunks, data)
}
