package engine

import "errors"

// HostFilesOf returns the paths, by their hashes, of the host files that the state of a cut needs.
func HostFilesOf(state []byte) (map[string]string, error) {
	s, err := decodeState(state)
	if err != nil {
		return nil, err
	}
	if s.Files == nil {
		return nil, errors.New("the saved state has no table of files")
	}
	paths := map[string]string{}
	for _, f := range s.Files.HostFiles() {
		paths[f.Hash] = f.Path
	}
	return paths, nil
}
