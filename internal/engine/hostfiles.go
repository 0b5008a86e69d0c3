package engine

// HostFilesOf returns the paths, by their hashes, of the host files that the state of a cut needs.
func HostFilesOf(state []byte) (map[string]string, error) {
	s, err := decodeState(state)
	if err != nil {
		return nil, err
	}
	paths := map[string]string{}
	for _, f := range s.Files.HostFiles() {
		paths[f.Hash] = f.Path
	}
	return paths, nil
}
